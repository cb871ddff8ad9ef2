// Bounds in the form that the packet path reads: flat, so that a capsule follows few pointers.
#pragma once

#include <array>
#include <bitset>
#include <cstdint>
#include <span>

#include "base/prefetch.h"
#include "pipeline/bounds.h"

namespace capsule::pipeline {

struct ArrayBounds {
  uint32_t row_count = 0;
  // A bit mask of the arrays of the same table.
  uint32_t table_arrays = 0;
};

// Everything beyond the base class is derived from it.
struct PublishedBounds : Bounds {
  PublishedBounds() = default;
  // Aborts unless `bounds` meets the requirements on its fields.
  explicit PublishedBounds(const Bounds& bounds);

  // As BlockTable::GetRowBlocks.
  const BlockNumber* GetRowBlocks(uint32_t row) const {
    return block_map + row / kBlockWords * row_stride;
  }
  // Prefetches the shape of `row` and its blocks up to that of `last_array`.
  void PrefetchRowBlocks(uint32_t row, size_t last_array) const {
    Prefetch(reinterpret_cast<const std::byte*>(GetRowBlocks(row)) - sizeof(RowShape));
    Prefetch(GetRowBlocks(row) + last_array);
  }

  bool IsAllowedAddress(Address address) const {
    if (first_network.Contains(address.ip)) [[likely]] {
      return true;
    }
    return std::ranges::any_of(access->allowed_networks, [&](const Network& network) {
      return network.Contains(address.ip);
    });
  }

  // A forward has room for the secret of one replaced token. That is the newest, but the forwards
  // of retransmissions vary it, and so reach an endpoint that has missed several rotations.
  uint64_t ChooseReplacedSecret(TimePoint now, bool is_resent) const;
  // Returns the current token, which never expires, or a replaced one, by its forward secret.
  std::optional<ReplacedToken> FindToken(uint64_t secret) const;
  // An endpoint has authenticated itself with `secret`.
  void RecordEndpointSecret(uint64_t secret);
  // One of the recorded secrets of replaced tokens, which varies with `now`, or 0.
  uint64_t ChooseEndpointSecret(TimePoint now) const;

  wire::Token token = {};
  // Contains no address if there are no allowed networks.
  Network first_network = {1, 0};
  uint32_t max_packets_per_s = 0;
  uint64_t forward_secret = 0;
  bool has_replaced_tokens = false;
  // These four are empty unless capsules can execute.
  uint32_t array_count = 0;
  uint32_t row_stride = 0;
  const BlockNumber* block_map = nullptr;
  std::array<ArrayBounds, kMaxArrays> arrays = {};
  // Address{} is an unused index.
  std::array<Address, kMaxEndpoints> endpoints = {};
  // By index in Access::replaced_tokens, which the allocator limits to this many.
  std::bitset<256> is_endpoint_token;
};

}  // namespace capsule::pipeline
