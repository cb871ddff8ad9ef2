// Selects a datagram's receive queue in the kernel, by the token of its first request.
//
// The token is the key because it needs no check: a sender that lacks an allocation's token cannot
// make its datagrams count as that allocation's.
#pragma once

#include <absl/container/inlined_vector.h>
#include <linux/filter.h>

#include <cstdint>
#include <optional>
#include <span>

namespace capsule::dataplane {

inline constexpr size_t kMaxFloodClassCount = 8;

// The datagrams of one heavy sender.
struct FloodClass {
  // The first 4 bytes of the token, in network byte order.
  uint32_t token_prefix = 0;
  // Longer messages stay in the shared queue, because they may be batches of several tenants.
  // 0 matches nothing.
  uint32_t max_message_bytes = 0;

  bool operator==(const FloodClass&) const = default;
};

// Allocates nothing for up to kMaxFloodClassCount classes.
using FloodFilter = absl::InlinedVector<sock_filter, 16 + 5 * kMaxFloodClassCount>;

// Returns the token prefix of the first request, unless several programs precede it.
std::optional<uint32_t> ReadTokenPrefix(std::span<const std::byte> datagram);

// A classic BPF program for SO_ATTACH_REUSEPORT_CBPF. It returns i + 1 for a message of classes[i],
// and otherwise 0.
FloodFilter BuildFloodFilter(std::span<const FloodClass> classes);

}  // namespace capsule::dataplane
