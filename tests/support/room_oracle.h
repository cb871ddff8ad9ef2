// Small random fleets, and an exhaustive search for room in them that shares no code with the
// planner. Each allocation has an array in every stage, so one number is its size.
#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <optional>
#include <random>
#include <set>
#include <vector>

namespace capsule::oracle {

inline constexpr uint32_t kUnitsPerSwitch = 16;

struct Allocation {
  uint32_t switch_index = 0;
  uint32_t size = 0;
  // Below `size` for an elastic allocation.
  uint32_t min_size = 0;
  std::optional<uint32_t> required_rack = std::nullopt;
  // In the one shard set of the fleet.
  bool is_shard = false;
};

struct Fleet {
  uint32_t switch_count = 0;
  uint32_t switches_per_rack = 1;
  // It is down or draining.
  std::optional<uint32_t> closed_index = std::nullopt;
  std::vector<Allocation> allocations = {};

  uint32_t GetRack(uint32_t switch_index) const { return switch_index / switches_per_rack; }
};

struct Request {
  // `switch_index` is unused.
  Allocation allocation;
  // The index of the allocation that grows or leaves, which keeps its memory until it has moved.
  std::optional<size_t> requester_index = std::nullopt;
  bool may_stay = false;
  uint32_t shard_count = 1;
  bool shares_rack = false;
  bool needs_distinct_racks = false;
  uint32_t max_move_count = UINT32_MAX;
  bool may_shrink = true;
};

// Tries every set of switches for the request, and every destination for their allocations. No
// switch both loses and receives one.
class Search {
 public:
  Search(const Fleet& fleet, const Request& request) : fleet_(fleet), request_(request) {}

  bool FindRoom() {
    for (target_mask_ = 1; target_mask_ < 1U << fleet_.switch_count; ++target_mask_) {
      if (AreTargetsAllowed() && ChooseDestinations(0)) return true;
    }
    return false;
  }

 private:
  bool IsTarget(uint32_t index) const { return (target_mask_ >> index) % 2 == 1; }
  uint32_t GetSize(const Allocation& allocation) const {
    return request_.may_shrink ? allocation.min_size : allocation.size;
  }
  bool IsOwnSwitch(uint32_t index) const {
    return request_.requester_index &&
           fleet_.allocations[*request_.requester_index].switch_index == index;
  }
  bool IsAllowed(const Allocation& allocation, uint32_t index) const {
    return index != fleet_.closed_index &&
           allocation.required_rack.value_or(fleet_.GetRack(index)) == fleet_.GetRack(index);
  }

  bool AreTargetsAllowed() const {
    std::set<uint32_t> racks;
    for (uint32_t index = 0; index < fleet_.switch_count; ++index) {
      if (!IsTarget(index)) continue;
      if (IsOwnSwitch(index) ? !request_.may_stay : !IsAllowed(request_.allocation, index))
        return false;
      racks.insert(fleet_.GetRack(index));
    }
    return std::cmp_equal(std::popcount(target_mask_), request_.shard_count) &&
           (!request_.shares_rack || racks.size() == 1) &&
           (!request_.needs_distinct_racks || racks.size() == request_.shard_count);
  }

  bool ChooseDestinations(uint32_t move_count) {
    const size_t index = destinations_.size();
    if (index == fleet_.allocations.size()) return DoesEverythingFit();
    const Allocation& allocation = fleet_.allocations[index];
    const bool may_move = IsTarget(allocation.switch_index) && index != request_.requester_index &&
                          move_count < request_.max_move_count;
    for (uint32_t destination = 0; destination < fleet_.switch_count; ++destination) {
      const bool moves = destination != allocation.switch_index;
      if (moves && !(may_move && IsAllowed(allocation, destination))) continue;
      destinations_.push_back(destination);
      const bool fits = ChooseDestinations(move_count + (moves ? 1 : 0));
      destinations_.pop_back();
      if (fits) return true;
    }
    return false;
  }

  bool DoesEverythingFit() const {
    for (uint32_t host = 0; host < fleet_.switch_count; ++host) {
      const bool has_request = IsTarget(host);
      uint32_t size = has_request ? GetSize(request_.allocation) : 0;
      uint32_t shard_count = has_request && request_.allocation.is_shard ? 1 : 0;
      bool loses = false;
      bool receives = false;
      for (size_t index = 0; index < destinations_.size(); ++index) {
        const Allocation& allocation = fleet_.allocations[index];
        loses |= allocation.switch_index == host && destinations_[index] != host;
        if (destinations_[index] != host || (has_request && index == request_.requester_index))
          continue;
        receives |= allocation.switch_index != host;
        size += GetSize(allocation);
        shard_count += allocation.is_shard ? 1 : 0;
      }
      if (size > kUnitsPerSwitch || shard_count > 1 || (loses && receives)) return false;
    }
    return true;
  }

  const Fleet& fleet_;
  const Request& request_;
  uint32_t target_mask_ = 0;
  std::vector<uint32_t> destinations_;
};

inline bool HasRoom(const Fleet& fleet, const Request& request) {
  return Search(fleet, request).FindRoom();
}

// The distributions of the standard library differ between its versions.
inline uint32_t DrawBetween(std::mt19937& random, uint32_t low, uint32_t high) {
  return low + random() % (high - low + 1);
}

// Two to five switches with up to four allocations each.
inline Fleet DrawFleet(std::mt19937& random, bool has_shards) {
  Fleet fleet{DrawBetween(random, 2, 5), DrawBetween(random, 1, 2)};
  for (uint32_t index = 0; index < fleet.switch_count; ++index) {
    uint32_t free_size = kUnitsPerSwitch;
    for (uint32_t count = DrawBetween(random, 1, 4); count > 0 && free_size > 0; --count) {
      const uint32_t size = DrawBetween(random, 1, std::min(free_size, 6U));
      Allocation allocation{index, size, size};
      if (random() % 4 == 0) allocation.size = DrawBetween(random, size, free_size);
      if (random() % 5 == 0) allocation.required_rack = fleet.GetRack(index);
      allocation.is_shard = has_shards && count == 1 && random() % 2 == 0;
      free_size -= allocation.size;
      fleet.allocations.push_back(allocation);
    }
  }
  return fleet;
}

inline Request DrawCreate(std::mt19937& random, const Fleet& fleet) {
  const uint32_t size = DrawBetween(random, 6, kUnitsPerSwitch);
  Request request{{.size = size, .min_size = size}};
  if (random() % 4 == 0)
    request.allocation.required_rack = fleet.GetRack(random() % fleet.switch_count);
  if (random() % 3 == 0) {
    request.shard_count = DrawBetween(random, 2, 3);
    request.shares_rack = random() % 4 == 0;
    request.needs_distinct_racks = random() % 4 == 0;
  }
  return request;
}

// For allocation `index`, which must leave its switch or, with `grows`, may stay.
inline Request DrawChange(std::mt19937& random, const Fleet& fleet, size_t index, bool grows) {
  Request request{fleet.allocations[index], index, grows};
  if (grows) {
    request.allocation.min_size = request.allocation.size =
        DrawBetween(random, request.allocation.size, kUnitsPerSwitch);
  }
  return request;
}

}  // namespace capsule::oracle
