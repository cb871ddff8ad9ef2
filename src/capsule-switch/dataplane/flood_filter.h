// Selects a datagram's receive queue in the kernel, by the token of its first request.
//
// The token is the key, and not the tenant ID, because a sender that lacks an allocation's token
// cannot make its datagrams count as that allocation's.
#pragma once

#include <absl/container/inlined_vector.h>
#include <linux/filter.h>

#include <cstdint>
#include <span>

#include "wire/format.h"

namespace capsule::dataplane {

inline constexpr size_t kMaxFloodClassCount = 8;
inline constexpr size_t kMaxTokensPerClass = 16;
// The sender of all the datagrams whose token no allocation of the switch has.
inline constexpr uint64_t kUnknownTokensSenderId = uint64_t{1} << 33;
// The sender of all the messages that start with neither a datagram's nor a handover's magic.
inline constexpr uint64_t kMalformedSenderId = kUnknownTokensSenderId + 1;
// The filter compares an unknown token with every known one, and the kernel limits its length.
inline constexpr size_t kMaxKnownTokenCount = 256;

// The prefixes of the tokens of a switch. Allocates nothing for up to kMaxKnownTokenCount.
using KnownTokens = absl::InlinedVector<uint32_t, kMaxKnownTokenCount>;

// The datagrams of one heavy sender. Allocates nothing.
struct FloodClass {
  // Ignores a prefix that is present, or beyond kMaxTokensPerClass.
  void AddTokenPrefix(uint32_t prefix);
  void Clear();
  bool IsEmpty() const { return max_message_bytes == 0; }
  bool IsAggregate() const { return sender_id >= kUnknownTokensSenderId; }
  bool operator==(const FloodClass&) const = default;

  // A tenant ID, 2^32 plus the prefix of an invalid token, kUnknownTokensSenderId or
  // kMalformedSenderId.
  uint64_t sender_id = 0;
  // Empty for the last two.
  absl::InlinedVector<uint32_t, kMaxTokensPerClass> token_prefixes;
  // Longer messages stay in the shared queue, because they may be batches of several tenants.
  uint32_t max_message_bytes = 0;
};

// The first 4 bytes, as a filter loads them.
uint32_t GetTokenPrefix(const wire::Token& token);

// The target that the filter reads: that of the first request. Null if the datagram is malformed or
// several programs precede the request.
const wire::Target* FindFirstTarget(std::span<const std::byte> datagram);

// Allocates nothing for up to kMaxFloodClassCount classes.
using FloodFilter =
    absl::InlinedVector<sock_filter, 32 + kMaxFloodClassCount*(kMaxTokensPerClass + 5) +
                                         2 * kMaxKnownTokenCount>;

// A classic BPF program for SO_ATTACH_REUSEPORT_CBPF. It returns i + 1 for a message of classes[i],
// and otherwise 0.
FloodFilter BuildFloodFilter(std::span<const FloodClass> classes,
                             std::span<const uint32_t> known_tokens);

}  // namespace capsule::dataplane
