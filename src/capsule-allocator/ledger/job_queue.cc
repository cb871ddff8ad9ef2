#include "ledger/job_queue.h"

namespace capsule::allocator {

void JobQueue::Run() {
  // One slice commits while the next is prepared.
  const uint64_t max_uncommitted_work = 2 * context_.options.max_slice_work;
  const uint64_t start_count = context_.work.write_count();
  const auto count_written_work = [&] { return context_.work.write_count() - start_count; };
  std::list<Entry> waiting;
  while (!entries_.empty()) {
    if (entries_.front().writes &&
        uncommitted_work_ + count_written_work() >= max_uncommitted_work) {
      waiting.splice(waiting.end(), entries_, entries_.begin());
    } else if (slice_.IsOver()) {
      context_.work.RequestTurn();
      break;
    } else if (const Step step = entries_.front().job(); step == Step::kDone) {
      entries_.pop_front();
    } else {
      std::list<Entry>& next = step == Step::kWait ? waiting : entries_;
      next.splice(next.end(), entries_, entries_.begin());
    }
  }
  entries_.splice(entries_.end(), waiting);
  if (const uint64_t work = count_written_work(); work > 0) {
    uncommitted_work_ += work;
    ledger_.RunAfterCommit([this, work] { uncommitted_work_ -= work; });
  }
}

}  // namespace capsule::allocator
