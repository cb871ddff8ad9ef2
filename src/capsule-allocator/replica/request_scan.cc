#include "replica/request_scan.h"

#include <absl/container/flat_hash_map.h>
#include <google/protobuf/wire_format.h>

#include "allocator_limits/limits.h"
#include "base/status.h"
#include "ledger/validation.h"

namespace capsule::replica {
namespace {

using google::protobuf::Descriptor;
using google::protobuf::FieldDescriptor;
using Wire = google::protobuf::internal::WireFormatLite;

size_t GetMaxEntryCount(const FieldDescriptor& field) {
  const std::string& name = field.name();
  if (name == "words") return size_t{kStageCount} * kStageWords;
  if (name == "tables" || name == "row_counts" || name == "load") return kMaxArrays;
  if (name == "endpoints" || name == "addresses") return kMaxEndpoints;
  return allocator::kMaxAllowedRacks;
}

size_t GetMaxValueBytes(const FieldDescriptor& field) {
  return field.type() == FieldDescriptor::TYPE_STRING ? kMaxNameBytes : kMaxBytesWithoutWords;
}

class RequestScanner {
 public:
  explicit RequestScanner(std::string_view serialized)
      : input_(reinterpret_cast<const uint8_t*>(serialized.data()),
               static_cast<int>(serialized.size())) {}

  // No request type contains itself, which bounds the recursion.
  absl::Status ScanMessage(const Descriptor& type) {  // NOLINT(misc-no-recursion)
    while (input_.BytesUntilLimit() > 0) {
      if (++field_count_ > kMaxFieldCount) {
        return MakeInvalidArgument("the request has too many fields; the limit is {}",
                                   kMaxFieldCount);
      }
      const uint32_t tag = input_.ReadTag();
      const FieldDescriptor* field = type.FindFieldByNumber(Wire::GetTagFieldNumber(tag));
      int byte_count = 0;
      if (Wire::GetTagWireType(tag) != Wire::WIRETYPE_LENGTH_DELIMITED) {
        // A group would hide any number of fields.
        if (Wire::GetTagWireType(tag) == Wire::WIRETYPE_START_GROUP ||
            !Wire::SkipField(&input_, tag)) {
          return MakeMalformedError(type);
        }
        CAPSULE_RETURN_IF_ERROR(CountEntries(field, 1));
      } else if (!input_.ReadVarintSizeAsInt(&byte_count) ||
                 byte_count > input_.BytesUntilLimit()) {
        return MakeMalformedError(type);
      } else {
        const auto outer_limit = input_.PushLimit(byte_count);
        CAPSULE_RETURN_IF_ERROR(CheckValue(field, byte_count));
        if (field != nullptr && field->message_type() != nullptr) {
          CAPSULE_RETURN_IF_ERROR(ScanMessage(*field->message_type()));
        }
        input_.Skip(input_.BytesUntilLimit());
        input_.PopLimit(outer_limit);
      }
    }
    return absl::OkStatus();
  }

 private:
  static absl::Status MakeMalformedError(const Descriptor& type) {
    return absl::InternalError("the message is not a valid " + type.full_name());
  }

  // For a length-delimited value at the position of input_. `field` is null if it is unknown.
  absl::Status CheckValue(const FieldDescriptor* field, size_t byte_count) {
    if (field != nullptr && field->is_packable()) return CountPackedEntries(*field, byte_count);
    CAPSULE_RETURN_IF_ERROR(CountEntries(field, 1));
    if (field != nullptr && field->message_type() != nullptr) return absl::OkStatus();
    if (field != nullptr && byte_count > GetMaxValueBytes(*field)) {
      return MakeInvalidArgument("{} has {} bytes; the limit is {}", field->name(), byte_count,
                                 GetMaxValueBytes(*field));
    }
    value_byte_count_ += byte_count;
    if (value_byte_count_ <= kMaxBytesWithoutWords) return absl::OkStatus();
    return MakeInvalidArgument(
        "the request is too large; the limit is {} bytes without memory words",
        kMaxBytesWithoutWords);
  }

  absl::Status CountPackedEntries(const FieldDescriptor& field, size_t byte_count) {
    if (field.type() == FieldDescriptor::TYPE_FIXED64) {
      return CountEntries(&field, byte_count / sizeof(Word));
    }
    for (uint64_t value = 0; input_.ReadVarint64(&value);) {
      CAPSULE_RETURN_IF_ERROR(CountEntries(&field, 1));
    }
    return absl::OkStatus();
  }

  absl::Status CountEntries(const FieldDescriptor* field, size_t count) {
    if (field == nullptr || !field->is_repeated()) return absl::OkStatus();
    const size_t max_count = GetMaxEntryCount(*field);
    const size_t total_count = entry_counts_[field] += count;
    if (total_count <= max_count) return absl::OkStatus();
    return MakeInvalidArgument("{} has too many entries; the limit is {}", field->name(),
                               max_count);
  }

  google::protobuf::io::CodedInputStream input_;
  size_t field_count_ = 0;
  size_t value_byte_count_ = 0;
  // Over the whole request, because the parser concatenates the occurrences of a message field.
  absl::flat_hash_map<const FieldDescriptor*, size_t> entry_counts_;
};

}  // namespace

absl::Status ScanRequest(std::string_view serialized, const Descriptor& type) {
  return RequestScanner(serialized).ScanMessage(type);
}

}  // namespace capsule::replica
