#include "services/cache_read_queue.h"

#include "services/cache_protocol.h"

namespace capsule::services {

void ReadQueue::AddRead(const Forward& forward, TimePoint now, Endpoint& endpoint) {
  if (reads_.size() == kMaxQueuedReadCount) DropOldestRead(endpoint);
  reads_.emplace_back(forward, now);
}

std::optional<QueuedRead> ReadQueue::TakeRead(TimePoint now, Endpoint& endpoint) {
  while (!reads_.empty() && reads_.front().deadline() < now) DropOldestRead(endpoint);
  if (reads_.empty()) return std::nullopt;
  std::optional<QueuedRead> read = std::move(reads_.front());
  reads_.pop_front();
  return read;
}

void ReadQueue::DropOldestRead(Endpoint& endpoint) {
  if (const Forward forward = reads_.front().GetForward(); forward.bypassed)
    SendError(endpoint, forward.target, kOriginFailed, MakeOriginOverloadError());
  reads_.pop_front();
}

}  // namespace capsule::services
