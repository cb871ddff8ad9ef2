#include "history/monitors.h"

#include <fcntl.h>
#include <netinet/in.h>
#include <sys/socket.h>
#include <unistd.h>

#include <fstream>
#include <set>
#include <thread>

#include "base/check.h"
#include "base/file.h"

namespace capsule::history {
namespace {

constexpr Micros kListingInterval = 100 * kMillisecond;
constexpr uint32_t kListingsPerLayout = 5;
constexpr Micros kSampleInterval = 10 * kMillisecond;
constexpr Micros kMinStall = 20 * kMillisecond;

void RecordIfStalled(Recording& recording, StallKind kind, Micros started) {
  const Micros now = recording.GetTime();
  if (now - started >= kMinStall) recording.Append(&History::stalls, {kind, started, now});
}

// The total time that the main thread of `pid` has waited for a CPU. Absent without that process.
std::optional<Micros> ReadRunQueueWait(pid_t pid) {
  std::ifstream file(fmt::format("/proc/{}/schedstat", pid));
  int64_t run_ns = 0;
  int64_t wait_ns = 0;
  if (!(file >> run_ns >> wait_ns)) return std::nullopt;
  return wait_ns / 1000;
}

// Two loopback sockets that are connected to each other.
std::array<FileDescriptor, 2> OpenUdpSocketPair() {
  std::array<FileDescriptor, 2> sockets;
  std::array<sockaddr_in, 2> addresses{};
  addresses.fill(Address{INADDR_LOOPBACK, 0}.ToSockaddr());
  const auto get_address = [&](size_t index) {
    return reinterpret_cast<sockaddr*>(&addresses[index]);
  };
  socklen_t size = sizeof(sockaddr_in);
  for (size_t index = 0; index < sockets.size(); ++index) {
    sockets[index] = FileDescriptor(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
    CAPSULE_CHECK(bind(sockets[index].get(), get_address(index), size) == 0 &&
                      getsockname(sockets[index].get(), get_address(index), &size) == 0,
                  "cannot bind a UDP socket: errno {}", errno);
  }
  for (size_t index = 0; index < sockets.size(); ++index) {
    CAPSULE_CHECK(connect(sockets[index].get(), get_address(1 - index), size) == 0,
                  "cannot connect a UDP socket: errno {}", errno);
  }
  return sockets;
}

}  // namespace

void RecordListings(const std::stop_token& stop, Recording& recording, uint32_t replica) {
  ClientOptions options = recording.operator_options();
  options.allocator_addresses = {options.allocator_addresses[replica]};
  options.discover_allocators = false;
  options.timeout = std::chrono::seconds(2);
  const std::unique_ptr<Client> client = ConnectClient(options);
  for (uint32_t index = 0; !stop.stop_requested(); ++index) {
    const Micros invoked = recording.GetTime();
    const auto infos = client->ListAllocations({.include_layout = index % kListingsPerLayout == 0});
    if (infos.ok()) {
      Listing listing = {replica + 1, invoked, recording.GetTime()};
      std::set<std::pair<std::string, uint32_t>> group_racks;
      for (const AllocationInfo& info : *infos) {
        if (!info.tenant.starts_with(recording.tenant_prefix())) continue;
        const std::string& group = info.spec.anti_affinity_group;
        if (!group.empty() && info.switch_id != 0 && !group_racks.emplace(group, info.rack).second)
          recording.AddProblem("two members of " + group + " are listed in one rack");
        listing.records.push_back(recording.MakeRecord(info));
      }
      recording.Append(&History::listings, std::move(listing));
    }
    recording.SleepUntil(invoked + kListingInterval);
  }
}

void RecordSchedulerStalls(const std::stop_token& stop, Recording& recording) {
  while (!stop.stop_requested()) {
    const Micros wake_time = recording.GetTime() + kSampleInterval;
    recording.SleepUntil(wake_time);
    RecordIfStalled(recording, StallKind::kScheduler, wake_time);
  }
}

void RecordDiskStalls(const std::stop_token& stop, Recording& recording,
                      const std::filesystem::path& path) {
  const int file = open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600);
  CAPSULE_CHECK(file >= 0, "cannot create {}: errno {}", path.string(), errno);
  unlink(path.c_str());
  while (!stop.stop_requested()) {
    const Micros started = recording.GetTime();
    if (pwrite(file, &started, sizeof(started), 0) < 0 || fdatasync(file) != 0) break;
    RecordIfStalled(recording, StallKind::kDisk, started);
    recording.SleepUntil(recording.GetTime() + kSampleInterval);
  }
  close(file);
}

void RecordAllocatorStalls(const std::stop_token& stop, Recording& recording,
                           const LocalCluster* cluster, uint32_t replica) {
  // Shorter waits are normal on an idle machine.
  constexpr Micros kMinWait = 2 * kMillisecond;
  pid_t pid = 0;
  std::optional<Micros> total_wait;
  while (!stop.stop_requested()) {
    if (!total_wait) pid = cluster->ListNodes().at(replica).pid;
    const std::optional<Micros> previous_wait = std::exchange(total_wait, ReadRunQueueWait(pid));
    const Micros now = recording.GetTime();
    const Micros wait = previous_wait && total_wait ? *total_wait - *previous_wait : 0;
    if (wait >= kMinWait)
      recording.Append(&History::stalls, {StallKind::kAllocator, now - wait, now});
    recording.SleepUntil(now + (total_wait ? kSampleInterval : kListingInterval));
  }
}

void RecordEchoes(const std::stop_token& stop, Recording& recording) {
  const auto sockets = OpenUdpSocketPair();
  // An empty datagram ends the thread.
  const std::jthread server([&] {
    char byte = 0;
    while (recv(sockets[1].get(), &byte, 1, 0) > 0) send(sockets[1].get(), &byte, 1, 0);
  });
  char byte = 0;
  while (!stop.stop_requested()) {
    const Micros invoked = recording.GetTime();
    if (send(sockets[0].get(), &byte, 1, 0) < 0 || recv(sockets[0].get(), &byte, 1, 0) < 0) break;
    recording.Append(&History::echoes, {invoked, recording.GetTime()});
    recording.SleepUntil(invoked + kMillisecond);
  }
  send(sockets[0].get(), &byte, 0, 0);
}

}  // namespace capsule::history
