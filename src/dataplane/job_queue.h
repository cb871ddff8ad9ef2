// Queues that pass jobs between threads. Only creating a JobNode allocates.
#pragma once

#include <atomic>
#include <memory>
#include <utility>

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
  JobList(const JobList&) = delete;
  JobList& operator=(const JobList&) = delete;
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
  void MoveAllTo(JobList& list) {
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
