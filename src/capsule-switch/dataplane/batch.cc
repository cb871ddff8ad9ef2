#include "dataplane/batch.h"

#include <algorithm>

namespace capsule::dataplane {
namespace {

constexpr size_t kSendsPerChunk = 8;
// A typical batch has a reply and two forwards, which need no receive between them.
constexpr size_t kSendsPerPart = 3;

}  // namespace

Batch::Batch(const std::atomic<TimePoint>& lease_deadline, wire::DatagramSink& sink,
             size_t max_message_count, size_t min_destination_count)
    : input_(max_message_count),
      gate_(lease_deadline, sink),
      outbox_(*this, std::max(max_message_count, min_destination_count)) {}

void Batch::PrefaultForBatchedTraffic() {
  // 64 typical capsules, and the answers to a full receive of such messages from one client.
  input_.Prefault(/*byte_count=*/12 << 10);
  outbox_.Prefault(kSendsPerPart, wire::kMaxDatagramsPerSend * kMaxDatagramBytes);
}

void Batch::PrefaultForUnbatchedTraffic() {
  constexpr size_t kTypicalDatagramBytes = 256;
  input_.Prefault(kTypicalDatagramBytes);
  outbox_.Prefault(kDefaultMessageCount, kTypicalDatagramBytes);
}

void Batch::PrefetchInput() const {
  constexpr size_t kCacheLineBytes = 64;
  // A typical program and its first request.
  constexpr size_t kMaxBytesPerDatagram = 8 * kCacheLineBytes;
  for (const wire::Datagram& datagram : input_.datagrams().first(input_.message_count())) {
    const size_t size = std::min(datagram.bytes.size(), kMaxBytesPerDatagram);
    for (size_t offset = 0; offset < size; offset += kCacheLineBytes) {
      __builtin_prefetch(&datagram.bytes[offset]);
    }
  }
}

TimePoint Batch::Execute(pipeline::Pipeline& pipeline, absl::FunctionRef<void()> submit_frames) {
  const TimePoint now = Clock::now();
  const bool holds_lease = gate_.HoldsLease(now);
  // The gate treats all of the outbox alike, so answers and refusals must not meet in it.
  if (holds_lease != gate_.batch_holds_lease()) SendOutput();
  gate_.set_batch_holds_lease(holds_lease);
  pipeline.set_holds_lease(holds_lease);
  pipeline.SetTime(now);
  const uint64_t previous_count = pipeline.counters().throttled;
  pipeline.ProcessInto(input_.datagrams(), outbox_, submit_frames);
  throttled_count_ = pipeline.counters().throttled - previous_count;
  return now;
}

void Batch::SendPartOfOutput() { outbox_.FlushNext(kSendsPerPart); }

void Batch::SendOutputInterleaved(absl::FunctionRef<void()> function) {
  interleaved_function_ = &function;
  outbox_.Flush();
  interleaved_function_ = nullptr;
}

void Batch::Send(std::span<const wire::SendBuffer> buffers) {
  while (interleaved_function_ != nullptr && buffers.size() > kSendsPerChunk) {
    gate_.Send(buffers.first(kSendsPerChunk));
    buffers = buffers.subspan(kSendsPerChunk);
    (*interleaved_function_)();
  }
  gate_.Send(buffers);
}

}  // namespace capsule::dataplane
