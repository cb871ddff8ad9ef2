#include "client/bypass_transport.h"

#include <algorithm>

#include "client/allocation_tracker.h"
#include "client/forward_filter.h"
#include "client/staged_send.h"
#include "client_limits/limits.h"
#include "wire/id_generator.h"

namespace capsule::client {
namespace {

uint64_t ToNanoseconds(TimePoint time) {
  return std::chrono::nanoseconds(time.time_since_epoch()).count();
}

}  // namespace

bool BypassTransport::HasCompleted(const Entry& entry) const {
  const CapsuleSlot& slot = capsules_[entry.slot_index];
  return slot.generation != entry.slot_generation ||
         slot.progress.stage != CapsuleSlot::Stage::kBypassing;
}

bool BypassTransport::AwaitsReply() const {
  return queue_ != nullptr && std::ranges::any_of(queue_->entries, [this](const Entry& entry) {
           return !HasCompleted(entry) && capsules_[entry.slot_index].options.expect_reply;
         });
}

uint64_t BypassTransport::GetStreamId(Address endpoint) {
  const auto [entry, is_new] = queue_->stream_ids.try_emplace(endpoint);
  if (is_new) entry->second = wire::IdGenerator().GenerateId();
  return entry->second;
}

void BypassTransport::StartBypass(uint32_t slot_index) {
  CapsuleSlot& slot = capsules_[slot_index];
  const RouteState route = slot.flow->route.Load();
  const auto tracker = slot.flow->route.FindTracker(route.allocation_id);
  const bool is_released = route.generation != slot.flow->generation || !tracker;
  const SlotExtension* extension = capsules_.FindExtension(slot);
  const std::optional<Address> endpoint =
      is_released ? std::nullopt
                  : tracker->FindEndpoint(extension ? extension->bypass_endpoint_index : 0);
  if (!endpoint || route.deleted) {
    capsules_.CompleteWithoutReply(slot_index, is_released     ? Outcome::kCancelled
                                               : route.deleted ? Outcome::kRejected
                                                               : Outcome::kUnavailable);
    return;
  }
  if (queue_ == nullptr) queue_ = std::make_unique<Queue>();
  const TimePoint now = Clock::now();
  slot.RecordStartTime(now);
  slot.progress.stage = CapsuleSlot::Stage::kBypassing;
  // A caller without a capsule in flight may not poll again.
  if (queue_->unsent_count == 0) {
    const bool is_paced = !queue_->entries.empty() && !HasCompleted(queue_->entries.back());
    const Duration interval = slot.flow->route.GetPathDelay().GetSendInterval();
    queue_->first_send_time =
        is_paced && interval > Duration::zero() ? queue_->last_send_time + interval : TimePoint();
  }
  queue_->entries.push_back({slot_index, slot.generation, *endpoint, queue_->next_sequence++,
                             queue_->windows[*endpoint].added_count++, now,
                             slot.start_time.Expand(now) + capsules_.options().timeout});
  if (++queue_->unsent_count >= capsules_.options().max_batch || !slot.options.expect_reply)
    queue_->first_send_time = {};
  capsules_.ScheduleWork(queue_->first_send_time);
}

void BypassTransport::RemoveCompletedEntries(bool visits_all, TimePoint now) {
  const auto remove = [&](const Entry& entry) {
    if (!HasCompleted(entry)) return false;
    Window& window = queue_->windows.at(entry.endpoint);
    if (entry.last_send_time != TimePoint() && now < entry.deadline) {
      TimePoint& time = queue_->silences[entry.endpoint].answered_send_time;
      time = std::max(time, entry.last_send_time);
      if (window.size < 2 * (window.added_count - window.removed_count)) ++window.size;
    }
    if (++window.removed_count == window.added_count) queue_->windows.erase(entry.endpoint);
    return true;
  };
  std::deque<Entry>& entries = queue_->entries;
  while (!entries.empty() && remove(entries.front())) entries.pop_front();
  if (visits_all) std::erase_if(entries, remove);
}

bool BypassTransport::ScheduleSend(Entry& entry, PathDelay delay, TimePoint now) {
  const Duration interval =
      std::max<Duration>(capsules_.options().retry_interval, delay.GetMinRetransmissionTimeout());
  if (entry.last_send_time != TimePoint()) {
    Silence& silence = queue_->silences[entry.endpoint];
    if (silence.answered_send_time < entry.last_send_time) {
      if (now < silence.next_probe_time) return false;
      silence.next_probe_time = now + interval;
    }
  }
  entry.last_send_time = now;
  entry.next_send_time = now + std::max(interval, now - entry.first_send_time);
  return true;
}

void BypassTransport::RunTimers(TimePoint now) {
  if (now < GetNextDeadline()) return;
  std::deque<Entry>& entries = queue_->entries;
  const bool is_check_due = queue_->check_time <= now;
  const bool is_send_due = queue_->first_send_time <= now;
  const size_t unsent_count = is_send_due ? std::exchange(queue_->unsent_count, 0) : 0;
  if (unsent_count > 0) queue_->last_send_time = now;
  RemoveCompletedEntries(/*visits_all=*/is_check_due, now);
  StagedSend send(socket_);
  wire::SendBuffer* buffer = nullptr;
  const size_t visit_count = is_check_due ? entries.size() : std::min(unsent_count, entries.size());
  for (size_t index = entries.size() - visit_count; index < entries.size(); ++index) {
    Entry& entry = entries[index];
    if (HasCompleted(entry)) continue;
    const bool has_expired = now >= entry.deadline;
    CapsuleSlot& slot = capsules_[entry.slot_index];
    // The endpoint holds it until the channel has answered, so it stays pending until then.
    const bool awaits_query = !slot.options.expect_reply && !slot.options.idempotent &&
                              !queue_->known_endpoints.contains(entry.endpoint);
    const PathDelay delay = slot.flow->route.GetPathDelay();
    const bool is_beyond_window = delay.IsRemote() && slot.options.idempotent &&
                                  slot.options.expect_reply &&
                                  !queue_->windows.at(entry.endpoint).Contains(entry);
    if (entry.last_send_time == TimePoint() && !has_expired && (!is_send_due || is_beyond_window))
      continue;
    if (!has_expired && now >= entry.next_send_time && ScheduleSend(entry, delay, now)) {
      if (awaits_query && queue_->awaited_endpoints.insert(entry.endpoint).second) {
        queue_->query_deadline = now + kMaxSenderIdWait;
      }
      while (buffer == nullptr || buffer->destination() != entry.endpoint ||
             !AppendForward(entry, *buffer)) {
        buffer = &send.OpenBuffer(entry.endpoint);
      }
    }
    if (awaits_query && has_expired) {
      queue_->known_endpoints.insert(entry.endpoint);
      queue_->awaited_endpoints.erase(entry.endpoint);
    }
    if (has_expired || (!slot.options.expect_reply && !awaits_query)) {
      slot.progress.stage = CapsuleSlot::Stage::kNotWaiting;
      // Its completion is no answer.
      entry.last_send_time = {};
      if (has_expired) {
        capsules_.CompleteWithoutReply(entry.slot_index, Outcome::kTimeout);
      } else {
        dispatcher_.CompleteOneWay(entry.slot_index, now).bypassed = true;
      }
    }
  }
  if (is_check_due) queue_->check_time = TimePoint::max();
  if (!entries.empty())
    queue_->check_time = std::min<TimePoint>(queue_->check_time, now + kBypassCheckInterval);
}

bool BypassTransport::AppendForward(const Entry& entry, wire::SendBuffer& buffer) {
  const CapsuleSlot& slot = capsules_[entry.slot_index];
  const RouteState route = slot.flow->route.Load();
  // The route now has the token of another allocation.
  if (route.generation != slot.flow->generation) return true;
  const auto [arguments, payload] = capsules_.GetContents(slot);
  std::span<const Word> words;
  if (const SlotExtension* extension = capsules_.FindExtension(slot))
    words = extension->bypass_words;
  const uint64_t secret = wire::DeriveForwardSecret(route.GetToken());
  // An endpoint refuses a forward that might predate its start. That need not stop an idempotent
  // one.
  const TimePoint execution_time = slot.options.idempotent ? Clock::now() : entry.first_send_time;
  return buffer.AppendForward(
      {.flags = wire::kBypassFlag,
       .request_id = capsules_.MaskRequestId(slot.GetRequestId(entry.slot_index, 0)),
       .epoch = route.latest_epoch,
       .allocation_id = route.allocation_id,
       .unacknowledged_count =
           static_cast<uint32_t>(entry.sequence - queue_->entries.front().sequence),
       .secrets = {secret, secret},
       .stream_id = GetStreamId(entry.endpoint),
       .number = entry.sequence << wire::kForwardPositionBits,
       .execution_time_ns = slot.options.idempotent && !slot.options.expect_reply
                                ? kAnyExecutionTime
                                : ToNanoseconds(execution_time)},
      arguments, words, payload);
}

bool BypassTransport::AnswerClockQuery(wire::RecordReader& reader, Address source) {
  const auto query = queue_ == nullptr ? std::nullopt : reader.ReadRequest();
  if (!query) return false;
  const auto stream = std::ranges::find_if(queue_->stream_ids, [&](const auto& entry) {
    return std::ranges::equal(query->arguments, std::array{entry.second});
  });
  if (query->header->type == wire::RecordType::kClockQuery && stream != queue_->stream_ids.end()) {
    const auto [endpoint, stream_id] = *stream;
    const TimePoint now = Clock::now();
    queue_->known_endpoints.insert(endpoint);
    queue_->awaited_endpoints.erase(endpoint);
    if (queue_->awaited_endpoints.empty()) queue_->query_deadline = {};
    StagedSend(socket_).OpenBuffer(source).AppendReply({.request_id = query->header->request_id},
                                                       std::array{stream_id, ToNanoseconds(now)});
  }
  return true;
}

}  // namespace capsule::client
