#include "history/monitors.h"

#include <fcntl.h>
#include <unistd.h>

#include "base/check.h"

namespace capsule::history {
namespace {

constexpr Micros kListingInterval = 100 * kMillisecond;
constexpr uint32_t kListingsPerLayout = 5;
constexpr Micros kSampleInterval = 10 * kMillisecond;
constexpr Micros kMinStall = 20 * kMillisecond;

void RecordIfStalled(Recording& recording, bool is_disk, Micros started) {
  const Micros now = recording.GetTime();
  if (now - started >= kMinStall) recording.Append(&History::stalls, {is_disk, started, now});
}

}  // namespace

void RecordListings(const std::stop_token& stop, Recording& recording, uint32_t replica) {
  ClientOptions options = recording.operator_options();
  options.allocator_addresses = {options.allocator_addresses[replica]};
  options.timeout = std::chrono::seconds(2);
  const std::unique_ptr<Client> client = ConnectClient(options);
  for (uint32_t index = 0; !stop.stop_requested(); ++index) {
    const Micros invoked = recording.GetTime();
    const auto infos = client->ListAllocations({.include_layout = index % kListingsPerLayout == 0});
    if (infos.ok()) {
      Listing listing = {replica + 1, invoked, recording.GetTime()};
      for (const AllocationInfo& info : *infos) {
        if (!info.tenant.starts_with(recording.tenant_prefix())) continue;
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
    RecordIfStalled(recording, false, wake_time);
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
    RecordIfStalled(recording, true, started);
    recording.SleepUntil(recording.GetTime() + kSampleInterval);
  }
  close(file);
}

}  // namespace capsule::history
