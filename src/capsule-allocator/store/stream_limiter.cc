#include "store/stream_limiter.h"

#include <netinet/tcp.h>
#include <spdlog/spdlog.h>
#include <sys/socket.h>
#include <sys/stat.h>

#include <array>
#include <condition_variable>

#include "store/etcd_process.h"
#include "store/raft_log.h"

namespace capsule::store {
namespace {

constexpr Duration kStreamCheckInterval = std::chrono::milliseconds(100);

// Returns 0 unless `descriptor` is a TCP socket.
uint64_t ReadReceivedByteCount(int descriptor) {
  // The kernel's tcp_info up to tcpi_bytes_received, which glibc 2.36 does not declare.
  std::array<uint64_t, 17> words{};
  socklen_t size = sizeof(words);
  return getsockopt(descriptor, IPPROTO_TCP, TCP_INFO, words.data(), &size) == 0 ? words.back() : 0;
}

}  // namespace

void StreamLimiter::RunChecks(const std::stop_token& stop_token) {
  std::mutex mutex;
  std::condition_variable_any stop_condition;
  for (std::unique_lock lock(mutex); !stop_token.stop_requested();) {
    if (CloseRedundantStreams() > 0) {
      spdlog::info("store: closed a Raft stream after {} MiB that the etcd member has not appended",
                   kMaxUnappendedBytes >> 20);
    }
    stop_condition.wait_for(lock, stop_token, kStreamCheckInterval, [] { return false; });
  }
}

size_t StreamLimiter::CloseRedundantStreams() {
  const auto write_time = ReadLogWriteTime();
  const auto earlier_counts = std::exchange(initial_byte_counts_, {});
  if (std::exchange(log_write_time_, write_time) != write_time || !write_time) return 0;
  size_t closed_count = 0;
  for (const FileDescriptor& socket : DuplicateSockets(pid_)) {
    struct stat status = {};
    if (!IsOutgoingConnection(socket.get()) || fstat(socket.get(), &status) != 0) continue;
    const uint64_t byte_count = ReadReceivedByteCount(socket.get());
    const auto earlier = earlier_counts.find(status.st_ino);
    const uint64_t initial_count = earlier == earlier_counts.end() ? byte_count : earlier->second;
    if (byte_count <= initial_count + kMaxUnappendedBytes) {
      initial_byte_counts_.emplace(status.st_ino, initial_count);
    } else if (shutdown(socket.get(), SHUT_RDWR) == 0) {
      ++closed_count;
    }
  }
  return closed_count;
}

std::optional<std::filesystem::file_time_type> StreamLimiter::ReadLogWriteTime() const {
  const std::vector<std::filesystem::path> segments = ListSegments(member_directory_);
  if (segments.empty()) return std::nullopt;
  std::error_code error;
  const auto write_time = std::filesystem::last_write_time(segments.back(), error);
  return error ? std::nullopt : std::optional(write_time);
}

bool StreamLimiter::IsOutgoingConnection(int descriptor) const {
  sockaddr_in name{};
  socklen_t size = sizeof(name);
  if (getsockname(descriptor, reinterpret_cast<sockaddr*>(&name), &size) != 0) return false;
  const uint16_t port = ntohs(name.sin_port);
  return name.sin_family == AF_INET && port != config_.etcd_client_address.port &&
         port != config_.etcd_peer_address.port;
}

}  // namespace capsule::store
