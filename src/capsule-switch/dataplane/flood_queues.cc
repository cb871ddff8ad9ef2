#include "dataplane/flood_queues.h"

#include <algorithm>

namespace capsule::dataplane {

bool FloodQueues::AssignQueue(const FloodClass& flood_class, TimePoint now) {
  if (flood_class.sender_id == kUnknownTokensSenderId && !known_tokens_) return false;
  Classes classes = classes_;
  auto* entry = std::ranges::find_if(classes, [&](const FloodClass& other) {
    return !other.IsEmpty() && other.sender_id == flood_class.sender_id;
  });
  if (entry == classes.end()) entry = std::ranges::find_if(classes, &FloodClass::IsEmpty);
  if (entry == classes.end()) return false;
  entry->sender_id = flood_class.sender_id;
  entry->max_message_bytes = std::max(entry->max_message_bytes, flood_class.max_message_bytes);
  for (const uint32_t prefix : flood_class.token_prefixes) entry->AddTokenPrefix(prefix);
  if (classes == classes_) return false;
  const uint32_t index = entry - classes.begin();
  if (index == open_count_) {
    // Until the first filter is attached, any datagram may reach the new queue, which serves it.
    if (!queues_[index].socket.JoinPort(shared_socket_)) return false;
    queues_[index].socket.EnableArrivalTimes();
    ++open_count_;
  }
  // Every class gets a whole interval before it may be released.
  release_check_time_ = now;
  for (Queue& queue : queues_) queue.message_count = queue.datagram_count = 0;
  return SetClasses(classes);
}

void FloodQueues::SetKnownTokens(const std::optional<KnownTokens>& known_tokens) {
  if (known_tokens == known_tokens_) return;
  known_tokens_ = known_tokens;
  Classes classes = classes_;
  auto* entry = std::ranges::find(classes, kUnknownTokensSenderId, &FloodClass::sender_id);
  if (entry == classes.end() || (known_tokens && SetClasses(classes))) return;
  entry->Clear();
  SetClasses(classes);
}

void FloodQueues::ReleaseIdleClasses(TimePoint now) {
  const std::chrono::duration<double> elapsed = now - std::exchange(release_check_time_, now);
  Classes classes = classes_;
  for (uint32_t index = 0; index < classes.size(); ++index) {
    const uint64_t message_count = queues_[index].message_count.exchange(0);
    const uint64_t datagram_count = queues_[index].datagram_count.exchange(0);
    // No tenant gains from the release of an aggregate class, so that needs no backlog to stay.
    const uint64_t count = classes[index].IsAggregate() ? datagram_count : message_count;
    if (count < kMinMessagesPerS * elapsed.count()) classes[index].Clear();
  }
  if (classes != classes_) SetClasses(classes);
}

bool FloodQueues::SetClasses(const Classes& classes) {
  const auto known_tokens =
      known_tokens_ ? std::span<const uint32_t>(*known_tokens_) : std::span<const uint32_t>();
  if (!shared_socket_.SetPortFilter(BuildFloodFilter(classes, known_tokens))) return false;
  classes_ = classes;
  class_count_ = classes.size() - std::ranges::count_if(classes, &FloodClass::IsEmpty);
  return true;
}

void FloodQueues::Receive(wire::ReceiveBuffer& buffer) {
  const uint32_t open_count = open_count_;
  const uint32_t first_index = next_index_++;
  for (uint32_t offset = 0; offset < open_count; ++offset) {
    Queue& queue = queues_[(first_index + offset) % open_count];
    if (queue.socket.Receive(buffer).empty()) continue;
    queue.datagram_count += buffer.datagram_count();
    if (buffer.message_count() >= kMinBacklogMessageCount)
      queue.message_count += buffer.message_count();
    return;
  }
}

void FloodQueues::Wait(Notifier& notifier) {
  std::array<pollfd, 1 + kMaxFloodClassCount> requests = {};
  const uint32_t open_count = open_count_;
  for (uint32_t index = 0; index < open_count; ++index) {
    requests[1 + index] = {queues_[index].socket.descriptor(), POLLIN, 0};
  }
  notifier.Wait(std::span(requests).first(1 + open_count));
}

}  // namespace capsule::dataplane
