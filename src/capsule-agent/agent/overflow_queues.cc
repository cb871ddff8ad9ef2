#include "agent/overflow_queues.h"

#include <algorithm>

namespace capsule::agent {
namespace {

// Further sockets with a full ring lose their frames.
constexpr size_t kMaxQueueCount = 64;
// About one quantum of the scheduler.
constexpr size_t kMaxFramesPerCall = 256;

}  // namespace

void OverflowQueues::WriteOrEnqueueFrame(port::Link& link, std::span<const std::byte> frame,
                                         TimePoint now) {
  auto queue = std::ranges::find_if(queues_, [&](const Queue& candidate) {
    return candidate.link_creation_time == link.creation_time && candidate.address == link.peer;
  });
  if (queue == queues_.end()) [[likely]] {
    if (links_.WriteFrame(link, frame, now) || queues_.size() == kMaxQueueCount) return;
    queue = queues_.insert(queue, {link.peer, link.creation_time, now});
  }
  while (!pool_.HasRoom(queue->frames, frame.size())) {
    const auto longest = std::ranges::max_element(
        queues_, {}, [](const Queue& candidate) { return candidate.frames.block_count; });
    pool_.PopFront(longest->frames);
  }
  pool_.PushBack(queue->frames, {link.peer, frame});
}

void OverflowQueues::WriteQueuedFrames(TimePoint now) {
  if (queues_.empty()) return;
  const auto queue = queues_.begin() + next_index_++ % queues_.size();
  if (ServeQueue(*queue, now)) queues_.erase(queue);
}

bool OverflowQueues::ServeQueue(Queue& queue, TimePoint now) {
  port::Link* link = sockets_.FindLink(queue.address);
  const bool has_link = link != nullptr && link->creation_time == queue.link_creation_time;
  for (size_t count = has_link ? std::min<size_t>(queue.frames.size, kMaxFramesPerCall) : 0;
       count > 0 && links_.WriteFrame(*link, pool_.GetFront(queue.frames).bytes, now); --count) {
    pool_.PopFront(queue.frames);
    queue.progress_time = now;
  }
  if (!has_link || now >= queue.progress_time + kStallTimeout) {
    while (queue.frames.size > 0) pool_.PopFront(queue.frames);
  }
  return queue.frames.size == 0;
}

}  // namespace capsule::agent
