#include "allocator/encoded_fields.h"

#include <array>

namespace capsule::allocator {
namespace {

enum WireType : uint8_t { kVarint = 0, kFixed64 = 1, kLengthDelimited = 2, kFixed32 = 5 };

constexpr int kWireTypeBits = 3;
constexpr size_t kMaxVarintBytes = 10;

}  // namespace

bool FieldReader::ReadField() {
  if (static_cast<size_t>(stream_.CurrentPosition()) == message_.size()) return false;
  const uint32_t tag = stream_.ReadTag();
  number_ = static_cast<int>(tag >> kWireTypeBits);
  integer_ = 0;
  bytes_ = {};
  is_damaged_ = number_ == 0 || !ReadValue(tag % (1 << kWireTypeBits));
  return !is_damaged_;
}

bool FieldReader::ReadValue(uint32_t wire_type) {
  if (wire_type == kVarint) return stream_.ReadVarint64(&integer_);
  if (wire_type == kFixed64) return stream_.ReadLittleEndian64(&integer_);
  if (wire_type == kFixed32) return stream_.Skip(sizeof(uint32_t));
  int size = 0;
  if (wire_type != kLengthDelimited || !stream_.ReadVarintSizeAsInt(&size)) return false;
  bytes_ = message_.substr(stream_.CurrentPosition(), size);
  return stream_.Skip(size);
}

void AppendVarint(uint64_t value, std::string& output) {
  std::array<uint8_t, kMaxVarintBytes> buffer;
  const uint8_t* end =
      google::protobuf::io::CodedOutputStream::WriteVarint64ToArray(value, buffer.data());
  for (const uint8_t* next = buffer.data(); next != end; ++next) output += static_cast<char>(*next);
}

void AppendFieldHeader(int number, size_t size, std::string& output) {
  AppendVarint(number << kWireTypeBits | kLengthDelimited, output);
  AppendVarint(size, output);
}

void AppendBytesField(int number, std::string_view value, std::string& output) {
  AppendFieldHeader(number, value.size(), output);
  output += value;
}

}  // namespace capsule::allocator
