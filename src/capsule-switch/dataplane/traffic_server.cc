#include "dataplane/traffic_server.h"

#include <optional>

#include "switch_limits/limits.h"

namespace capsule::dataplane {
namespace {

// Below the capacity of an outbox, because a full one makes all its sends at once.
constexpr int64_t kDestinationsPerSlice = wire::Outbox::kMaxDestinations * 3 / 4;
// All the senders without a valid token share one account.
constexpr uint32_t kUnauthenticatedTenantId = 0;

}  // namespace

TrafficServer::TrafficServer(pipeline::Pipeline& pipeline, wire::UdpSocket& socket,
                             LaneServer& lane_server, const std::atomic<TimePoint>& lease_deadline,
                             DevicePort* device)
    : pipeline_(pipeline),
      socket_(socket),
      device_(device),
      // A device passes few frames to the kernel, so other hosts must send by UDP instead of TCP.
      gateway_(pipeline, socket, lane_server,
               device == nullptr ? LinkListener(socket.local_address()) : LinkListener()),
      lanes_(pipeline, lane_server, scheduler_, lease_deadline, residence_histogram_),
      shared_batch_(lease_deadline, sink_),
      slice_batch_(lease_deadline, sink_, /*max_message_count=*/1),
      fanout_batch_(lease_deadline, sink_, /*max_message_count=*/1,
                    wire::Outbox::kMaxDestinations) {
  shared_batch_.PrefaultForBatchedTraffic();
}

const wire::ReceiveBuffer& TrafficServer::ReceiveFromSocket() {
  socket_.Receive(shared_batch_.input());
  if (device_ != nullptr) device_->Receive(shared_batch_.input());
  return shared_batch_.input();
}

TimePoint TrafficServer::ServeTurn(absl::FunctionRef<void()> interleaved_function) {
  wire::ReceiveBuffer& input = shared_batch_.input();
  FilterSocketInput(input);
  gateway_.Receive();
  const Duration shared_cost =
      lanes_.Scan() || !input.datagrams().empty()
          ? MeasureExecution(shared_batch_, [this] { lanes_.SubmitSharedBatch(); })
          : Duration::zero();
  if (IsUnbatched(input)) {
    shared_batch_.SendOutputInterleaved(interleaved_function);
  } else if (device_ != nullptr) {
    shared_batch_.SendOutput();
  } else {
    // Requests that arrive meanwhile share the remaining sends; see journal/send-scheduling.md.
    shared_batch_.SendPartOfOutput();
  }
  TimePoint now = Clock::now();
  residence_histogram_.Record(input.datagrams(), now);
  scheduler_.EndTurn(shared_cost);

  // The kernel drops any tenant's datagrams from a full socket, so emptying it comes first.
  if (!input.IsFull() || now >= slice_time_ + kMaxSliceDelay) {
    // Slices get as much time as the shared batch took, and at least one runs.
    for (const TimePoint end = now + shared_cost;
         scheduler_.HasBacklog(!fanout_batch_.HasOutput()) &&
         now <= (slice_batch_.HasOutput() ? end + kSliceTimePerSend : end);) {
      now = ServeSlice();
    }
    slice_batch_.SendPartOfOutput();
    fanout_batch_.SendPartOfOutput();
    slice_time_ = now;
  }
  for (const Batch* batch : {&shared_batch_, &slice_batch_, &fanout_batch_}) {
    RecordPendingSends(*batch);
  }

  lanes_.CheckLanes(now);
  gateway_.Send(now);
  if (now >= next_account_removal_time_) {
    next_account_removal_time_ = now + kAccountRemovalInterval;
    scheduler_.RemoveIdleAccounts();
  }
  drop_count_.store(scheduler_.drop_count(), std::memory_order_relaxed);
  lane_count_.store(lanes_.lane_count(), std::memory_order_relaxed);
  return now;
}

TimePoint TrafficServer::ServeSlice() {
  const FairScheduler::Slice slice = scheduler_.StartSlice(!fanout_batch_.HasOutput());
  Batch& batch = slice.has_fanout ? fanout_batch_ : slice_batch_;
  wire::ReceiveBuffer& input = batch.input();
  input.Clear();
  const size_t queued_bytes = scheduler_.DequeueDatagrams(slice, input);
  size_t lane_bytes = 0;
  const Duration earlier_send_time = GetChargedSendTime();
  const Duration cost = MeasureExecution(batch, [&] { lane_bytes = lanes_.SubmitSlice(slice); });
  if (device_ != nullptr) batch.SendOutput();
  // Limits the tenant's next slice to about kDestinationsPerSlice.
  const Duration min_cost = kQuantum * std::ssize(batch.open_buffers()) / kDestinationsPerSlice;
  scheduler_.ChargeTenant(slice.tenant_id, cost);
  scheduler_.EndSlice(slice, queued_bytes + lane_bytes,
                      std::max(cost + GetChargedSendTime() - earlier_send_time, min_cost));
  const TimePoint now = Clock::now();
  residence_histogram_.Record(input.datagrams(), now);
  return now;
}

// Only forwards count: replies to many clients share no send, however long they wait.
void TrafficServer::RecordPendingSends(const Batch& batch) {
  if (batch.open_buffers().size() <= FairScheduler::kMaxPendingSendCount) return;
  for (const wire::SendBuffer& buffer : batch.open_buffers()) {
    if (!buffer.empty() && !buffer.has_several_tenants() &&
        wire::RecordReader(buffer.GetDatagram(0)).ReadForward()) {
      scheduler_.RecordPendingSend(buffer.tenant_id());
    }
  }
}

void TrafficServer::ExecuteBatch(Batch& batch) {
  FilterSocketInput(batch.input());
  batch.Execute(pipeline_);
  residence_histogram_.Record(batch.input().datagrams(), Clock::now());
}

Duration TrafficServer::MeasureExecution(Batch& batch, absl::FunctionRef<void()> submit_frames) {
  const Duration earlier_send_time = GetChargedSendTime();
  const TimePoint start = batch.Execute(pipeline_, submit_frames);
  return Clock::now() - start - (GetChargedSendTime() - earlier_send_time);
}

void TrafficServer::FilterSocketInput(wire::ReceiveBuffer& input) {
  if (input.datagrams().empty()) return;
  const bool has_device_input = input.datagrams().size() > input.datagram_count();
  const Admission admission = !has_device_input && HasMostlySingleDatagrams(input)
                                  ? Admission::kAlwaysIfOneRequest
                                  : Admission::kByScheduler;
  input.RemoveDatagrams(
      [&](const wire::Datagram& datagram) { return !AdmitDatagram(datagram, admission); });
}

// The tenant that got the sender ID pays for a datagram, or else that of its first request. So the
// datagrams of a channel with several tenants keep their order.
bool TrafficServer::AdmitDatagram(const wire::Datagram& datagram, Admission admission) {
  // A handover, or else the pipeline counts it as malformed.
  if (datagram.bytes.size() > kMaxDatagramBytes) return true;
  wire::RecordReader reader(datagram.bytes);
  while (reader.ReadProgram() != nullptr) {
  }
  const std::optional<wire::RequestView> request = reader.ReadRequest();
  const wire::RequestHeader* header = request ? request->header : nullptr;
  const bool is_fragment = !request && wire::IsFragment(datagram.bytes);
  if (is_fragment) header = wire::FindRequestInFragment(datagram.bytes);
  if (header == nullptr)
    return is_fragment ? AdmitSecondFragment(datagram) : !PassToGateway(datagram);
  uint32_t tenant_id = kUnauthenticatedTenantId;
  if (pipeline_.IsAuthentic(*header)) {
    tenant_id = header->target().tenant_id;
    if (header->type == wire::RecordType::kCapsule) {
      tenant_id = pipeline_.senders().FindTenantId(reader.sender().sender_id).value_or(tenant_id);
    }
  }
  // A lone request costs little more than its receive did. The flood queues deal with those.
  if ((admission == Admission::kAlwaysIfOneRequest && reader.IsComplete() &&
       !scheduler_.ShouldQueueLoneRequest(tenant_id)) ||
      scheduler_.AdmitToSharedBatch(tenant_id, datagram.bytes.size())) {
    return true;
  }
  scheduler_.EnqueueDatagram(tenant_id, datagram, /*is_lone_request=*/reader.IsComplete());
  if (is_fragment) {
    const uint64_t id = wire::GetFragmentId(datagram.bytes);
    queued_fragments_[id % queued_fragments_.size()] = {id, tenant_id};
  }
  return false;
}

bool TrafficServer::PassToGateway(const wire::Datagram& datagram) {
  const std::optional<relay::TunnelDatagram> parsed = relay::ParseTunnelDatagram(datagram.bytes);
  if (!parsed) return false;
  gateway_.ReceiveTunnelDatagram(*parsed, datagram.peer, [this] {
    return pipeline_.TryAcquireUnauthenticatedReply(Clock::now());
  });
  return true;
}

// Ahead of a queued first fragment it would wait in the reassembler, and displace those of others.
bool TrafficServer::AdmitSecondFragment(const wire::Datagram& fragment) {
  const uint64_t id = wire::GetFragmentId(fragment.bytes);
  QueuedFragment& first = queued_fragments_[id % queued_fragments_.size()];
  if (first.id != id) return true;
  scheduler_.EnqueueDatagram(std::exchange(first, {}).tenant_id, fragment);
  return false;
}

void TrafficServer::SendAllOutput() {
  shared_batch_.SendOutput();
  slice_batch_.SendOutput();
  fanout_batch_.SendOutput();
}

}  // namespace capsule::dataplane
