#include "services/cache_read_queue.h"

#include "client_limits/limits.h"

namespace capsule::services {

ReadQueue::ReadKey ReadQueue::MakeKey(const Forward& forward) {
  const ReplyTarget& target = forward.target;
  return {target.client.ip, target.client.port, target.GetCapsuleId(), forward.bypassed};
}

void ReadQueue::AddRead(const Forward& forward, const RequestTiming& timing, Endpoint& endpoint) {
  if (keys_.contains(MakeKey(forward))) return;
  if (reads_.size() == kMaxQueuedReadCount)
    return SendError(endpoint, forward.target, kOriginFailed, OverloadPolicy::MakeOverdueError());
  keys_.insert(MakeKey(forward));
  reads_.emplace_back(forward, timing);
}

void ReadQueue::AnswerNextRead(absl::FunctionRef<void(const Forward&)> answer_read,
                               Endpoint& endpoint) {
  while (!reads_.empty()) {
    const QueuedRead read = std::move(reads_.front());
    reads_.pop_front();
    const Forward forward = read.GetForward();
    keys_.erase(MakeKey(forward));
    const TimePoint now = Clock::now();
    if (policy_.AdmitRequest(read.timing(), now)) {
      answer_read(forward);
      return policy_.RecordService(Clock::now() - now);
    }
    SendError(endpoint, forward.target, kOriginFailed, OverloadPolicy::MakeOverdueError());
  }
}

}  // namespace capsule::services
