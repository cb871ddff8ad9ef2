#include "lane/tenant_lane.h"

#include <poll.h>
#include <sys/socket.h>

#include <cstring>

#include "base/host_addresses.h"
#include "lane/socket_directory.h"
#include "lane/unix_socket.h"

namespace capsule::lane {

std::unique_ptr<TenantLane> TenantLane::Connect(const VerifiedOffer& offer) {
  // Any user can bind the abstract name outside the switch's network namespace, and would pass the
  // claim on to the switch. The socket directory is not writable for them.
  FileDescriptor connection;
  if (IsLocalIp(offer.switch_address.ip) && IsLocalIp(offer.bound_ip))
    connection = lane::Connect(offer.socket_name, offer.MakeClaim());
  if (!connection.is_open())
    connection = ConnectAndSend(GetSwitchSocketPath(offer.switch_address), offer.MakeClaim());
  if (!connection.is_open()) return nullptr;
  return std::unique_ptr<TenantLane>(new TenantLane(std::move(connection), offer));
}

TenantLane::AttachResult TenantLane::Attach() {
  std::optional<ReceivedGrant> received = ReceiveGrant(connection_);
  if (!received) return errno == EAGAIN ? AttachResult::kPending : AttachResult::kFailed;
  if (received->grant.signature != SignStatement(key_, Statement::kGrant))
    return AttachResult::kFailed;
  mapping_ = Mapping(received->file, received->grant.offset_index);
  if (!mapping_.is_mapped()) return AttachResult::kFailed;
  doorbell_ = std::move(received->doorbell);
  mapping_.memory().to_tenant_control.is_attached = 1;
  return AttachResult::kAttached;
}

bool TenantLane::IsInterrupted() const {
  pollfd request{connection_.get(), POLLIN, 0};
  return poll(&request, 1, /*timeout=*/0) > 0;
}

void TenantLane::Disconnect() {
  has_disconnected_ = true;
  ShutDownConnection(connection_);
}

uint8_t TenantLane::AddProgram(std::span<const std::byte> program) {
  const uint32_t index = next_segment_index_;
  if (index >= kInlineProgram || program.size() > kMaxProgramWords * sizeof(Word)) {
    return kInlineProgram;
  }
  std::memcpy(&mapping_.memory().programs[index * kSegmentWords], program.data(), program.size());
  next_segment_index_ += (CountWords(program.size()) + kSegmentWords - 1) / kSegmentWords;
  return index;
}

}  // namespace capsule::lane
