#include "base/send_admission.h"

#include <linux/sock_diag.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>

#include "capsule/address.h"

namespace capsule {
namespace {

// The kernel caps it at net.core.wmem_max.
constexpr int kSendBufferBytes = 16 << 20;
// Fractions of the buffer: for any host, and for a host in NeighborState::kAbsent.
constexpr int kUncheckedDivisor = 4;
constexpr int kAbsentDivisor = 2;
// Verdicts expire after this time, or when the usage has grown by this fraction of the buffer.
constexpr Duration kVerdictLifetime = std::chrono::milliseconds(20);
constexpr int kGrowthDivisor = 16;

}  // namespace

SendAdmission::SendAdmission(int descriptor) : descriptor_(descriptor) {
  setsockopt(descriptor, SOL_SOCKET, SO_SNDBUF, &kSendBufferBytes, sizeof(int));
  sockaddr_in name{};
  socklen_t size = sizeof(name);
  getsockname(descriptor, reinterpret_cast<sockaddr*>(&name), &size);
  source_ip_ = Address::FromSockaddr(name).ip;
}

bool SendAdmission::CheckKernel(uint32_t destination_ip, size_t byte_count) {
  std::array<uint32_t, SK_MEMINFO_VARS> statistics = {};
  socklen_t size = sizeof(statistics);
  getsockopt(descriptor_, SOL_SOCKET, SO_MEMINFO, statistics.data(), &size);
  const int64_t used_bytes = statistics[SK_MEMINFO_WMEM_ALLOC];
  const int64_t capacity_bytes = statistics[SK_MEMINFO_SNDBUF];
  const int64_t free_bytes = capacity_bytes / kUncheckedDivisor - used_bytes;
  budget_bytes_.store(free_bytes - EstimateKernelBytes(byte_count), std::memory_order_relaxed);
  return free_bytes >= 0 || AdmitDestination(destination_ip, used_bytes, capacity_bytes);
}

bool SendAdmission::AdmitDestination(uint32_t destination_ip, int64_t used_bytes,
                                     int64_t capacity_bytes) {
  const std::lock_guard lock(mutex_);
  min_used_bytes_ = std::min(min_used_bytes_, used_bytes);
  if (const TimePoint now = Clock::now();
      now >= verdict_expiry_time_ ||
      used_bytes > min_used_bytes_ + capacity_bytes / kGrowthDivisor) {
    verdicts_.clear();
    verdict_expiry_time_ = now + kVerdictLifetime;
    min_used_bytes_ = used_bytes;
  }
  const auto [verdict, is_new] = verdicts_.try_emplace(destination_ip);
  if (!is_new) return verdict->second;
  if (!neighbors_ || !neighbors_->is_open()) neighbors_.emplace();
  const NeighborState state = neighbors_->GetState(source_ip_, destination_ip);
  verdict->second =
      state == NeighborState::kResolved ||
      (state == NeighborState::kAbsent && used_bytes < capacity_bytes / kAbsentDivisor);
  if (!verdict->second && state != NeighborState::kIncomplete) {
    NeighborTable::StartResolution(source_ip_, destination_ip);
  }
  return verdict->second;
}

}  // namespace capsule
