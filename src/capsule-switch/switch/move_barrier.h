// Makes the moves of one proto::MoveGroup to this switch take a step together, or not at all.
#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <utility>

#include "capsule/node.pb.h"

namespace capsule::control {

// One move's share of the barrier. That of a move without a group is always open.
class MoveBarrier {
 public:
  // By the group's ID: how many of its moves have not arrived.
  using Registry = std::map<std::pair<uint64_t, uint32_t>, std::weak_ptr<uint32_t>>;

  MoveBarrier(Registry& registry, const proto::MoveGroup& group) {
    if (group.move_count() == 0) return;
    std::erase_if(registry, [](const auto& entry) { return entry.second.expired(); });
    std::weak_ptr<uint32_t>& entry = registry[{group.allocation_id(), group.move_version()}];
    missing_count_ = entry.lock();
    if (!missing_count_) entry = missing_count_ = std::make_shared<uint32_t>(group.move_count());
  }
  ~MoveBarrier() { Withdraw(); }
  MoveBarrier(const MoveBarrier&) = delete;
  MoveBarrier& operator=(const MoveBarrier&) = delete;

  bool HasGroup() const { return missing_count_ != nullptr; }
  // Once true, it stays so.
  bool IsOpen() const { return !HasGroup() || *missing_count_ == 0; }

  void Arrive() {
    if (!IsOpen() && !std::exchange(has_arrived_, true)) --*missing_count_;
  }
  void Withdraw() {
    if (!IsOpen() && std::exchange(has_arrived_, false)) ++*missing_count_;
  }

 private:
  std::shared_ptr<uint32_t> missing_count_;
  bool has_arrived_ = false;
};

}  // namespace capsule::control
