#include "switch/move_source.h"

#include <netinet/in.h>

#include <algorithm>
#include <utility>

#include "switch_limits/limits.h"

namespace capsule::control {
namespace {

using Status = proto::PlacementStatus;

constexpr size_t kWindowChunks = 4;
// The rates of two clocks that NTP disciplines differ by at most one part in this many.
constexpr int kClockDriftDivisor = 1000;

}  // namespace

MoveSource::MoveSource(SwitchContext& context, const ValidPlacement& placement,
                       const proto::RequestHistory& command_history,
                       const FormerSwitches& former_switches, int64_t time_offset_us,
                       TimePoint arrival_time, bool was_used)
    : context_(context),
      destination_(placement.peer_node_address),
      time_offset_us_(time_offset_us),
      arrival_time_(arrival_time),
      must_await_group_(placement.message.move_group().move_count() > 0),
      query_timeout_(kMinQueryTimeout) {
  const proto::Placement& message = placement.message;
  header_.set_allocation_id(message.allocation_id());
  header_.set_epoch(message.epoch());
  header_.set_move_version(message.move_version());
  header_.set_incarnation(message.peer().incarnation());
  header_.set_max_time_offset_us(INT64_MAX);
  header_.set_was_used(was_used);
  if (message.cancel_move()) {
    Cancel();
    return;
  }
  job_ = std::make_unique<memory::CollectJob>(placement.peer_data_address);
  share_.emplace(context.transfer_shares, message.tenant_id(), message.peer().switch_id());
  proto::Transfer chunk = header_;
  for (const proto::Table& table : message.layout().tables()) {
    chunk.add_row_counts(table.row_count());
  }
  *chunk.mutable_memory_commands() = command_history;
  former_switches.Export(chunk);
  chunk.set_time_us(GetAllocationTimeUs());
  SendChunk(std::move(chunk));
  proto::Transfer snapshots;
  *snapshots.mutable_snapshots() = context.snapshots.Export(message.allocation_id(), context.now);
  snapshot_bytes_ = snapshots.SerializeAsString();
}

void MoveSource::SendSnapshotPart() {
  proto::Transfer chunk = header_;
  chunk.set_snapshot_part(
      snapshot_bytes_.substr(sent_snapshot_bytes_, share_->GetChunkWords() * sizeof(Word)));
  sent_snapshot_bytes_ += chunk.snapshot_part().size();
  chunk.set_ends_snapshots(sent_snapshot_bytes_ == snapshot_bytes_.size());
  if (chunk.ends_snapshots()) std::string().swap(snapshot_bytes_);
  SendChunk(std::move(chunk));
}

bool MoveSource::SendChunkBeforeSeal() {
  proto::Transfer chunk = header_;
  if (!clock_.IsAccurate()) {
    clock_.RaiseTolerance();
  } else if (context_.now - clock_.GetMinStay() >= arrival_time_) {
    if (!std::exchange(must_await_group_, false)) return false;
    chunk.set_awaits_group(true);
  }
  SendChunk(std::move(chunk));
  return true;
}

void MoveSource::Cancel() {
  if (IsSealed()) return;
  phase_ = Status::PHASE_CANCELLED;
  share_.reset();
  job_.reset();
  unacknowledged_chunks_.clear();
}

std::unique_ptr<memory::CollectJob> MoveSource::TakeJob(pipeline::Bounds bounds) {
  while (job_ != nullptr && !job_->IsComplete() &&
         unacknowledged_chunks_.size() <
             (job_->IsBetweenPasses() && snapshot_bytes_.empty() ? 1 : kWindowChunks)) {
    if (!snapshot_bytes_.empty()) {
      SendSnapshotPart();
      continue;
    }
    if (job_->finished_pass_count() > 0 && SendChunkBeforeSeal()) return nullptr;
    if (handover_key_) job_->EnableHandover(*handover_key_);
    // The job may seal. Its end can be handled after the destination has begun to serve.
    if (!IsSealed()) {
      redirect_expiry_ = context_.now + kRedirectDuration;
      bounds.forwarding_expiry = context_.now + kForwardingLeaseDuration;
    }
    job_->Prepare(bounds, next_chunk_index_);
    if (job_->finished_pass_count() > 0) return std::move(job_);
    job_->CollectFirstPassChunk(context_.memory, context_.yield, share_->GetChunkWords());
    if (job_->finished_pass_count() > 0) share_.reset();
    HandleFinishedJob(std::move(job_));
  }
  return nullptr;
}

void MoveSource::HandleFinishedJob(std::unique_ptr<memory::CollectJob> job) {
  if (job->IsSealed()) {
    phase_ = Status::PHASE_SEALED;
    seal_time_ = job->seal_time();
    if (job->executed_count() > 0) header_.set_was_used(true);
  }
  const std::span<const Word> delta = job->GetDelta();
  if (!delta.empty() || job->IsComplete()) {
    proto::Transfer chunk = header_;
    chunk.mutable_delta()->Add(delta.begin(), delta.end());
    chunk.set_last(job->IsComplete());
    SendChunk(std::move(chunk));
  }
  // Also when complete: freeing its buffer now would delay the last chunk.
  job_ = std::move(job);
}

void MoveSource::HandleAck(const proto::TransferAck& ack) {
  if (ack.epoch() != header_.epoch() || ack.move_version() != header_.move_version() ||
      unacknowledged_chunks_.empty()) {
    return;
  }
  handover_key_ = ParseCipherKey(ack.handover_key());
  UpdateClockSample(ack);
  const TimePoint remote_time(std::chrono::nanoseconds(ack.sent_at_ns()));
  clock_.AddAck(remote_time, context_.now);
  while (!unacknowledged_chunks_.empty() &&
         unacknowledged_chunks_.front().message.chunk_index() < ack.next_chunk_index()) {
    const SentChunk& chunk = unacknowledged_chunks_.front();
    clock_.AddAcknowledgedChunk(remote_time, chunk.send_time, chunk.max_clock_offset);
    if (chunk.message.last()) FinishMove(ack);
    unacknowledged_chunks_.pop_front();
    last_activity_time_ = context_.now;
    query_timeout_ = kMinQueryTimeout;
  }
  if (ack.clock_id() != 0 && ack.clock_id() == context_.clock_id) clock_.ShareClock();
  header_.set_max_time_offset_us(
      time_offset_us_ + std::chrono::ceil<std::chrono::microseconds>(clock_.max_offset()).count());
  if (!ack.chunks_missing()) return;
  last_activity_time_ = context_.now;
  for (SentChunk& chunk : unacknowledged_chunks_) {
    chunk.message.set_max_time_offset_us(header_.max_time_offset_us());
    *context_.effects.AddMessage(destination_).mutable_transfer() = chunk.message;
  }
}

TimePoint MoveSource::QueryIfDue() {
  if (unacknowledged_chunks_.empty()) return TimePoint::max();
  if (context_.now >= last_activity_time_ + query_timeout_) {
    query_timeout_ = std::min(2 * query_timeout_, kMaxQueryTimeout);
    last_activity_time_ = context_.now;
    proto::Transfer& query = *context_.effects.AddMessage(destination_).mutable_transfer();
    query = header_;
    query.set_chunk_index(next_chunk_index_);
    query.set_query(true);
  }
  return last_activity_time_ + query_timeout_;
}

int64_t MoveSource::GetAllocationTimeUs() const {
  return context_.now.time_since_epoch() / std::chrono::microseconds(1) + time_offset_us_;
}

TimePoint MoveSource::ClockSample::ConvertTime(Duration time) const {
  const Duration elapsed = time - remote_time;
  return local_time + elapsed + std::chrono::abs(elapsed) / kClockDriftDivisor;
}

void MoveSource::UpdateClockSample(const proto::TransferAck& ack) {
  const ClockSample sample{std::chrono::nanoseconds(ack.sent_at_ns()), context_.now};
  const std::chrono::nanoseconds time(ack.has_activated_at_ns() ? ack.activated_at_ns()
                                                                : ack.sent_at_ns());
  if (!clock_sample_ || sample.ConvertTime(time) < clock_sample_->ConvertTime(time)) {
    clock_sample_ = sample;
  }
}

void MoveSource::FinishMove(const proto::TransferAck& ack) {
  phase_ = Status::PHASE_HANDED_OVER;
  TimePoint activation_time = context_.now;
  if (clock_sample_ && ack.has_activated_at_ns()) {
    const Duration remote_time = std::chrono::nanoseconds(ack.activated_at_ns());
    // A destination on this machine reads the same clock.
    const TimePoint local_time = destination_.ip >> 24 == IN_LOOPBACKNET
                                     ? TimePoint(remote_time)
                                     : clock_sample_->ConvertTime(remote_time);
    activation_time = std::clamp(local_time, seal_time_, context_.now);
  }
  pause_ = activation_time - seal_time_;
}

void MoveSource::SendChunk(proto::Transfer chunk) {
  if (unacknowledged_chunks_.empty()) last_activity_time_ = context_.now;
  chunk.set_chunk_index(next_chunk_index_++);
  *context_.effects.AddMessage(destination_).mutable_transfer() = chunk;
  unacknowledged_chunks_.push_back({std::move(chunk), context_.now, clock_.max_offset()});
}

}  // namespace capsule::control
