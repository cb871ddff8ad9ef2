#include "dataplane/shared_pipeline.h"

#include <random>
#include <thread>

namespace capsule::dataplane {
namespace {

constexpr Duration kMaxSpinTime = std::chrono::microseconds(100);

uint64_t GetWallTimeUs() {
  const auto since_epoch = std::chrono::system_clock::now().time_since_epoch();
  return std::chrono::duration_cast<std::chrono::microseconds>(since_epoch).count();
}

uint64_t GenerateNonceSeed() {
  std::random_device device;
  return std::uniform_int_distribution<uint64_t>()(device);
}

}  // namespace

void SpinningMutex::lock() {
  if (mutex_.try_lock()) return;
  for (const TimePoint deadline = Clock::now() + kMaxSpinTime; Clock::now() < deadline;) {
    std::this_thread::yield();
    if (mutex_.try_lock()) return;
  }
  mutex_.lock();
}

SharedPipeline::SharedPipeline(std::unique_ptr<wire::UdpSocket> bound_socket)
    : socket(std::move(bound_socket)), pipeline(*socket, {.nonce_seed = GenerateNonceSeed()}) {
  pipeline.memory().MakeResident();
}

size_t BatchProcessor::ProcessBatch() {
  const std::span<const wire::Datagram> datagrams = shared_.socket->Receive(receive_buffer_);
  if (datagrams.empty()) return 0;
  {
    const std::scoped_lock lock(shared_.mutex);
    const TimePoint now = Clock::now();
    shared_.pipeline.set_holds_lease(gate_.BeginBatch(now));
    shared_.pipeline.SetTime(now, GetWallTimeUs());
    shared_.pipeline.ProcessInto(datagrams, outbox_);
  }
  outbox_.Flush();
  return datagrams.size();
}

}  // namespace capsule::dataplane
