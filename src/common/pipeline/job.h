// Control work that runs on the packet thread, in slices between batches of capsules.
#pragma once

#include <absl/functional/function_ref.h>

#include <optional>

#include "pipeline/pipeline.h"

namespace capsule::pipeline {

class Job {
 public:
  // kUrgent: unfinished, and an allocation is paused until the job finishes, which takes little
  // more work. The next slice should follow at once.
  enum class Progress { kUnfinished, kUrgent, kFinished };

  virtual ~Job() = default;

  // Does at most a few tens of microseconds of work, without allocating, locking or blocking. It
  // is called until it returns kFinished.
  //
  // A slice that reads or writes an allocation's words first calls pipeline.Drain().
  virtual Progress RunSlice(Pipeline& pipeline) = 0;

  // What the packet thread sends from the data socket as soon as the job has finished.
  virtual std::optional<wire::Datagram> GetDatagram() const { return std::nullopt; }

  // Returns the time that the tenant's capsules have taken since the last call for that tenant.
  using UsedTimeSource = absl::FunctionRef<Duration(uint32_t tenant_id)>;
  // The packet thread calls it as soon as the job has finished.
  virtual void TakeUsedTimes(UsedTimeSource /*take_used_time*/) {}

  // Tenants take turns, however many jobs each has. The switch's own jobs have 0.
  uint32_t tenant_id() const { return tenant_id_; }
  void set_tenant_id(uint32_t tenant_id) { tenant_id_ = tenant_id; }

 private:
  uint32_t tenant_id_ = 0;
};

}  // namespace capsule::pipeline
