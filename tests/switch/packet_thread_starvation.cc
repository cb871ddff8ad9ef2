#include "switch/packet_thread_starvation.h"

#include <poll.h>
#include <pthread.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <string_view>

namespace capsule::control {
namespace {

std::atomic<bool> stops_threads = false;
std::atomic<bool> reports_runnable = false;
std::atomic<int> stopped_thread_count = 0;

bool IsPacketThread() {
  std::array<char, 16> name{};
  pthread_getname_np(pthread_self(), name.data(), name.size());
  return std::string_view(name.data()) == "packet";
}

}  // namespace

PacketThreadStarvation::PacketThreadStarvation() {
  reports_runnable = true;
  stops_threads = true;
}

PacketThreadStarvation::~PacketThreadStarvation() {
  stops_threads = false;
  stops_threads.notify_all();
  reports_runnable = false;
}

int PacketThreadStarvation::CountStoppedThreads() const { return stopped_thread_count; }

void PacketThreadStarvation::ReportThreadsAsBlocked() { reports_runnable = false; }

// NOLINTBEGIN(bugprone-reserved-identifier,readability-identifier-naming): the linker's names.
extern "C" {

decltype(poll) __real_poll;
decltype(pread) __real_pread;

int __wrap_poll(pollfd* requests, nfds_t count, int timeout_ms) {
  if (stops_threads && IsPacketThread()) {
    ++stopped_thread_count;
    stops_threads.wait(true);
    --stopped_thread_count;
  }
  return __real_poll(requests, count, timeout_ms);
}

ssize_t __wrap_pread(int descriptor, void* buffer, size_t capacity, off_t offset) {
  const ssize_t size = __real_pread(descriptor, buffer, capacity, offset);
  if (size <= 0 || !reports_runnable) return size;
  constexpr std::string_view kSleeping = "(packet) S";
  char* const text = static_cast<char*>(buffer);
  const size_t index = std::string_view(text, size).find(kSleeping);
  if (index != std::string_view::npos) text[index + kSleeping.size() - 1] = 'R';
  return size;
}
}
// NOLINTEND(bugprone-reserved-identifier,readability-identifier-naming)

}  // namespace capsule::control
