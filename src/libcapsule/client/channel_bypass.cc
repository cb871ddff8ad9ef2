// How a Channel reaches an endpoint without the switch.
#include <algorithm>

#include "client/allocation_tracker.h"
#include "client/capsule_encoder.h"
#include "client/channel_impl.h"
#include "client/forward_filter.h"
#include "client_limits/limits.h"

namespace capsule {
namespace {

uint64_t ToNanoseconds(TimePoint time) {
  return std::chrono::nanoseconds(time.time_since_epoch()).count();
}

}  // namespace

bool Channel::Impl::ShouldBypass(const CapsuleSlot& slot) {
  return slot.progress.may_bypass && GetBypassTime(slot) <= Clock::now();
}

Channel::TimePoint Channel::Impl::GetBypassTime(const CapsuleSlot& slot) {
  const CapsuleSlot::Progress& progress = slot.progress;
  if (!progress.may_bypass) return TimePoint::max();
  if (!slot.route->IsSwitchAvailable() ||
      !slot.route->IsCurrent(slot.route_generation, slot.epoch)) {
    return {};
  }
  const TimePoint now = Clock::now();
  TimePoint wait_start_time = progress.has_start_time ? slot.start_time.Expand(now) : now;
  // The wait for an endpoint does not count, because a bypass would only add to its queue.
  const bool has_waited_for_endpoint =
      progress.unanswered_count > 0 && progress.GetStatus() == ReplyStatus::kOk;
  if (slot.datagram_index < CapsuleSlot::kBypassing) {
    const SentDatagram& datagram = sent_[slot.datagram_index];
    if (!datagram.is_in_flight) return TimePoint::max();
    if (has_waited_for_endpoint) wait_start_time = datagram.first_send_time;
  } else if (has_waited_for_endpoint) {
    return TimePoint::max();
  }
  return wait_start_time + kBypassDelay;
}

bool Channel::Impl::AwaitsBypassReply() {
  return bypass_ != nullptr && std::ranges::any_of(bypass_->entries, [this](const auto& entry) {
           const CapsuleSlot& slot = slots_[entry.slot_index];
           return slot.datagram_index == CapsuleSlot::kBypassing && slot.progress.expect_reply;
         });
}

void Channel::Impl::StartBypass(uint32_t slot_index) {
  CapsuleSlot& slot = slots_[slot_index];
  const client::RouteState route = slot.route->Load();
  const auto tracker = slot.route->FindTracker(route.allocation_id);
  if (route.generation != slot.route_generation || !tracker)
    return CompleteWithoutReply(slot_index, Outcome::kCancelled);
  if (route.deleted) return CompleteWithoutReply(slot_index, Outcome::kRejected);
  const std::optional<Address> endpoint = tracker->FindEndpoint(
      slot.progress.has_extension ? extensions_[slot.arguments[0]].bypass_endpoint_index : 0);
  if (!endpoint) return CompleteWithoutReply(slot_index, Outcome::kUnavailable);
  if (bypass_ == nullptr) bypass_ = std::make_unique<client::BypassQueue>();
  const TimePoint now = Clock::now();
  slot.RecordStartTime(now);
  slot.datagram_index = CapsuleSlot::kBypassing;
  bypass_->entries.push_back({slot_index, slot.generation, *endpoint, bypass_->next_sequence++, now,
                              slot.start_time.Expand(now) + options_.timeout});
  ++bypass_->unsent_count;
  ScheduleTimers(TimePoint());
}

void Channel::Impl::SendBypasses(TimePoint now) {
  using Entry = client::BypassQueue::Entry;
  std::deque<Entry>& entries = bypass_->entries;
  const auto has_completed = [this](const Entry& entry) {
    const CapsuleSlot& slot = slots_[entry.slot_index];
    return slot.generation != entry.slot_generation ||
           slot.datagram_index != CapsuleSlot::kBypassing;
  };
  const bool is_check_due = bypass_->check_time <= now;
  const size_t unsent_count = std::exchange(bypass_->unsent_count, 0);
  while (!entries.empty() && has_completed(entries.front())) entries.pop_front();
  client::StagedSend send(*socket_);
  wire::SendBuffer* buffer = nullptr;
  const size_t visit_count = is_check_due ? entries.size() : std::min(unsent_count, entries.size());
  for (size_t index = entries.size() - visit_count; index < entries.size(); ++index) {
    Entry& entry = entries[index];
    if (has_completed(entry)) continue;
    const bool has_expired = now >= entry.deadline;
    CapsuleSlot& slot = slots_[entry.slot_index];
    // The endpoint holds it until the channel has answered, so it stays pending until then.
    const bool awaits_query = !slot.progress.expect_reply && !slot.progress.idempotent &&
                              !bypass_->known_endpoints.contains(entry.endpoint);
    if (!has_expired && now >= entry.next_send_time) {
      if (awaits_query && bypass_->awaited_endpoints.insert(entry.endpoint).second) {
        bypass_->query_deadline = now + kMaxSenderIdWait;
      }
      while (buffer == nullptr || buffer->destination() != entry.endpoint ||
             !AppendBypass(entry, *buffer)) {
        buffer = &send.OpenBuffer(entry.endpoint);
      }
      entry.next_send_time =
          now + std::max<Duration>(options_.retry_interval, now - entry.first_send_time);
    }
    if (awaits_query && has_expired) {
      bypass_->known_endpoints.insert(entry.endpoint);
      bypass_->awaited_endpoints.erase(entry.endpoint);
    }
    if (has_expired || (!slot.progress.expect_reply && !awaits_query)) {
      AbandonAttempt(slot);
      if (has_expired) {
        CompleteWithoutReply(entry.slot_index, Outcome::kTimeout);
      } else {
        CompleteOneWay(entry.slot_index, now);
        completions_[completed_count_ - 1].bypassed = true;
      }
    }
  }
  if (is_check_due) {
    std::erase_if(entries, has_completed);
    bypass_->check_time = TimePoint::max();
  }
  if (!entries.empty())
    bypass_->check_time = std::min<TimePoint>(bypass_->check_time, now + kBypassCheckInterval);
}

bool Channel::Impl::AppendBypass(const client::BypassQueue::Entry& entry,
                                 wire::SendBuffer& buffer) {
  const CapsuleSlot& slot = slots_[entry.slot_index];
  const client::RouteState route = slot.route->Load();
  // The route now has the token of another allocation.
  if (route.generation != slot.route_generation) return true;
  const auto [arguments, payload] = client::GetCapsuleContents(slot, extensions_);
  std::span<const Word> words;
  if (slot.progress.has_extension) words = extensions_[slot.arguments[0]].bypass_words;
  const uint64_t secret = wire::DeriveForwardSecret(route.GetToken());
  // An endpoint refuses a forward that might predate its start. That need not stop an idempotent
  // one.
  const TimePoint execution_time = slot.progress.idempotent ? Clock::now() : entry.first_send_time;
  return buffer.AppendForward(
      {.flags = wire::kBypassFlag,
       .request_id = slot.GetRequestId(entry.slot_index, 0) ^ request_id_mask_,
       .epoch = route.latest_epoch,
       .allocation_id = route.allocation_id,
       .unacknowledged_count =
           static_cast<uint32_t>(entry.sequence - bypass_->entries.front().sequence),
       .secrets = {secret, secret},
       .stream_id = bypass_->GetStreamId(entry.endpoint),
       .number = entry.sequence << wire::kForwardPositionBits,
       .execution_time_ns = slot.progress.idempotent && !slot.progress.expect_reply
                                ? client::kAnyExecutionTime
                                : ToNanoseconds(execution_time)},
      arguments, words, payload);
}

bool Channel::Impl::AnswerClockQuery(wire::RecordReader& reader, Address source) {
  const auto query = bypass_ == nullptr ? std::nullopt : reader.ReadRequest();
  if (!query) return false;
  const auto stream = std::ranges::find_if(bypass_->stream_ids, [&](const auto& entry) {
    return std::ranges::equal(query->arguments, std::array{entry.second});
  });
  if (query->header->type == wire::RecordType::kClockQuery && stream != bypass_->stream_ids.end()) {
    const auto [endpoint, stream_id] = *stream;
    const TimePoint now = Clock::now();
    bypass_->known_endpoints.insert(endpoint);
    bypass_->awaited_endpoints.erase(endpoint);
    if (bypass_->awaited_endpoints.empty()) bypass_->query_deadline = {};
    client::StagedSend(*socket_).OpenBuffer(source).AppendReply(
        {.request_id = query->header->request_id}, std::array{stream_id, ToNanoseconds(now)});
  }
  return true;
}

}  // namespace capsule
