// Queues that pass jobs between threads. They link JobNodes, and allocate nothing for a job.
#pragma once

#include <algorithm>
#include <atomic>
#include <memory>
#include <utility>
#include <vector>

#include "pipeline/job.h"

namespace capsule::dataplane {

struct JobNode {
  std::unique_ptr<pipeline::Job> job;
  JobNode* next = nullptr;
};

// An intrusive FIFO list that owns its nodes. Not thread-safe.
class JobList {
 public:
  JobList() = default;
  JobList(JobList&& other) noexcept { *this = std::move(other); }
  JobList& operator=(JobList&& other) noexcept {
    std::swap(head_, other.head_);
    std::swap(tail_, other.tail_);
    return *this;
  }
  ~JobList() {
    while (!empty()) PopFront();
  }

  bool empty() const { return head_ == nullptr; }

  void PushBack(std::unique_ptr<JobNode> node) {
    node->next = nullptr;
    JobNode*& link = empty() ? head_ : tail_->next;
    link = tail_ = node.release();
  }
  // Requires !empty().
  std::unique_ptr<JobNode> PopFront() {
    return std::unique_ptr<JobNode>(std::exchange(head_, head_->next));
  }

 private:
  JobNode* head_ = nullptr;
  JobNode* tail_ = nullptr;
};

// A FIFO list for each tenant, served in round robin. Allocates only when more tenants have jobs
// than ever before, and more than `reserved_tenant_count`. Not thread-safe.
class FairJobList {
 public:
  explicit FairJobList(size_t reserved_tenant_count) { tenants_.reserve(reserved_tenant_count); }

  bool empty() const { return tenants_.empty(); }

  void PushBack(std::unique_ptr<JobNode> node) {
    const uint32_t tenant_id = node->job->tenant_id();
    auto tenant = std::ranges::find(tenants_, tenant_id, &TenantJobs::tenant_id);
    if (tenant == tenants_.end()) tenant = tenants_.insert(tenant, {tenant_id, {}});
    tenant->jobs.PushBack(std::move(node));
  }
  // Requires !empty().
  std::unique_ptr<JobNode> PopFront() {
    TenantJobs tenant = std::move(tenants_.front());
    tenants_.erase(tenants_.begin());
    std::unique_ptr<JobNode> node = tenant.jobs.PopFront();
    if (!tenant.jobs.empty()) tenants_.push_back(std::move(tenant));
    return node;
  }

 private:
  struct TenantJobs {
    uint32_t tenant_id;
    // Not empty.
    JobList jobs;
  };

  // In the order of their turns.
  std::vector<TenantJobs> tenants_;
};

// An unbounded lock-free queue with one consumer. Owns its nodes.
class JobQueue {
 public:
  ~JobQueue() {
    JobList remaining;
    MoveAllTo(remaining);
  }

  void Push(std::unique_ptr<JobNode> owned_node) {
    JobNode* node = owned_node.release();
    node->next = newest_.load(std::memory_order_relaxed);
    while (!newest_.compare_exchange_weak(node->next, node)) {
    }
  }

  // Appends every queued node to `list`, oldest first.
  template <typename List>
  void MoveAllTo(List& list) {
    if (newest_.load() == nullptr) return;
    JobNode* oldest = nullptr;
    for (JobNode* node = newest_.exchange(nullptr); node != nullptr;) {
      JobNode* older = std::exchange(node->next, oldest);
      oldest = std::exchange(node, older);
    }
    while (oldest != nullptr) {
      list.PushBack(std::unique_ptr<JobNode>(std::exchange(oldest, oldest->next)));
    }
  }

 private:
  std::atomic<JobNode*> newest_ = nullptr;
};

}  // namespace capsule::dataplane
