// One UDP socket of the message bus. A datagram is a MAC followed by the payload. The MAC also
// covers the recipient's address, so only that socket accepts it.
#pragma once

#include <absl/functional/function_ref.h>
#include <absl/status/statusor.h>

#include <cstddef>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <utility>

#include "base/file.h"
#include "base/send_admission.h"
#include "capsule/address.h"
#include "capsule/limits.h"
#include "security/crypto.h"

namespace capsule::net {

inline constexpr size_t kMaxDatagramPayloadBytes = kMaxDatagramBytes - kMacBytes;

// No method blocks.
class DatagramSocket {
 public:
  // Gets no payload for a datagram that fails authentication.
  using Handler = absl::FunctionRef<void(std::optional<std::string_view> payload)>;

  // Port 0 picks a free port. Fails while another socket holds `address`.
  static absl::StatusOr<DatagramSocket> Bind(Address address, std::string key);

  // Returns false if the datagram was dropped on this host.
  bool Send(Address recipient, std::string_view payload) const;
  // Handles the queued datagrams, up to about `max_count`.
  void Receive(size_t max_count, Handler handler) const;
  void Close() { descriptor_ = FileDescriptor(); }

  int descriptor() const { return descriptor_.get(); }
  Address address() const { return address_; }

 private:
  DatagramSocket(FileDescriptor descriptor, Address address, std::string key)
      : descriptor_(std::move(descriptor)), address_(address), key_(std::move(key)) {}

  std::string ComputeDatagramMac(Address recipient, std::string_view payload) const;

  FileDescriptor descriptor_;
  std::unique_ptr<SendAdmission> admission_ = std::make_unique<SendAdmission>(descriptor_.get());
  Address address_;
  std::string key_;
};

}  // namespace capsule::net
