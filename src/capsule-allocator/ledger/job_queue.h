// Runs work that touches many records a step at a time, so that it delays no renewal, probe or
// notice, and other changes wait for at most two slices of its writes.
//
// Jobs end with the term. Each is derived from committed records, or from a request that is
// repeated until it is answered, so the next leader starts it again and finds its earlier steps
// done.
#pragma once

#include <functional>
#include <list>

#include "ledger/ledger.h"

namespace capsule::allocator {

class JobQueue {
 public:
  enum class Step {
    kContinue,
    // Continues after the next event.
    kWait,
    kDone,
  };
  // Takes one step, which reads a few dozen records or writes one.
  using Job = std::function<Step()>;

  JobQueue(Context& context, Ledger& ledger) : context_(context), ledger_(ledger) {}

  // The job also runs while the ledger is halted.
  void Start(Job job) { entries_.push_back({std::move(job), true}); }
  // For a job that stores nothing, and so need not wait for the writes of others to commit.
  void StartWithoutWrites(Job job) { entries_.push_back({std::move(job), false}); }

  // Takes steps of all jobs in turn, until each waits or the slice is over.
  void Run();

 private:
  struct Entry {
    Job job;
    bool writes = true;
  };

  Context& context_;
  Ledger& ledger_;
  WorkSlice slice_{context_.options, context_.work};
  std::list<Entry> entries_;
  // The WorkMeter::write_count() of the jobs' writes that are not committed.
  uint64_t uncommitted_work_ = 0;
};

}  // namespace capsule::allocator
