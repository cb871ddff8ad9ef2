// A blocking TCP connection with a read buffer and a write buffer.
#pragma once

#include <absl/status/statusor.h>

#include <memory>
#include <string>
#include <string_view>

#include "base/file.h"
#include "capsule/address.h"

namespace capsule::memcached {

// Only Shutdown is thread-safe. Views into the input are valid until the next call that receives.
class TcpStream {
 public:
  explicit TcpStream(FileDescriptor socket);
  // Gives up after a few seconds.
  static absl::StatusOr<std::unique_ptr<TcpStream>> Connect(Address address);

  // The bytes that were received and not consumed.
  std::string_view GetInput() const { return {input_.data() + begin_, end_ - begin_}; }
  void Consume(size_t byte_count) { begin_ += byte_count; }
  // Waits for at least one more byte. End of stream is kUnavailable.
  absl::Status Receive();
  // Consumes one line and returns it without its CRLF.
  absl::StatusOr<std::string_view> ReadLine();
  absl::StatusOr<std::string_view> ReadBytes(size_t byte_count);

  // Flush sends and clears it.
  std::string& output() { return output_; }
  absl::Status Flush();

  // Fails every pending and later transfer.
  void Shutdown() const;

 private:
  FileDescriptor socket_;
  // [begin_, end_) is unconsumed.
  std::string input_;
  size_t begin_ = 0;
  size_t end_ = 0;
  std::string output_;
};

}  // namespace capsule::memcached
