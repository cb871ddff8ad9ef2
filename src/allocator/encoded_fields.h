// Reads and writes single fields of serialized protobuf messages. The leader keeps layouts,
// placements and request results serialized, because each would be dozens of heap objects when
// parsed. See journal/cell-core-cost.md.
#pragma once

#include <google/protobuf/io/coded_stream.h>

#include <cstdint>
#include <string>
#include <string_view>

namespace capsule::allocator {

class FieldReader {
 public:
  // `message` must outlive the reader and the views that it returns.
  explicit FieldReader(std::string_view message)
      : message_(message),
        stream_(reinterpret_cast<const uint8_t*>(message.data()),
                static_cast<int>(message.size())) {}

  // Advances to the next field. Returns false at the end of the message, or at damaged bytes.
  bool ReadField();
  // After ReadField has returned false.
  bool is_damaged() const { return is_damaged_; }

  int number() const { return number_; }
  // 0 for a length-delimited field.
  uint64_t integer() const { return integer_; }
  // Empty for a field that is not length-delimited.
  std::string_view bytes() const { return bytes_; }

 private:
  bool ReadValue(uint32_t wire_type);

  std::string_view message_;
  google::protobuf::io::CodedInputStream stream_;
  bool is_damaged_ = false;
  int number_ = 0;
  uint64_t integer_ = 0;
  std::string_view bytes_;
};

void AppendVarint(uint64_t value, std::string& output);
// Appends the tag and length of a length-delimited field. The caller appends `size` bytes.
void AppendFieldHeader(int number, size_t size, std::string& output);
void AppendBytesField(int number, std::string_view value, std::string& output);

}  // namespace capsule::allocator
