// The messages between a tenant and its relay, and the records between a relay and a switch.
// docs/agent.md describes the protocol.
#pragma once

#include <cstdint>

#include "lane/connection.h"

namespace capsule::relay {

enum class Side : uint8_t { kTenant, kSwitch };

// What a tenant asks of its relay. It is also the body of RecordType::kOpen.
struct LaneRequest {
  // A result of wire::PackAddress.
  Word switch_address = 0;
  // The first request for a lane redeems it. Later ones name the lane by it.
  lane::Ticket ticket{};
  // Counts the requests for the lane, from 1. The switch follows the relay with the highest.
  uint64_t generation = 1;
  // Of lane::Statement::kClaim and the generation.
  uint64_t signature = 0;
};

// See reach_proof.h.
using ReachSecret = std::array<unsigned char, 16>;

// From a tenant to the agent.
struct AgentRequest {
  LaneRequest lane;
  ReachSecret secret = {};
};

// The agent's answer to a request without a valid secret. It has no descriptors.
enum class Challenge : uint64_t {};

// The relay's answer, once the switch has accepted. It has the descriptors of the memory file, the
// doorbell and the watchdog timer.
struct LaneGrant {
  static constexpr size_t kDescriptorCount = 3;
  uint64_t generation = 0;
  // That of the Acceptance.
  uint64_t signature = 0;
};

// The relay's last message, without descriptors: why it no longer carries the lane.
enum class EndReason : uint8_t {
  // By the switch, or by the tenant itself.
  kStreamEnded,
  kLinkClosed,
  // The switch answers by UDP, and the link delivers nothing.
  kLinkBroken,
  // Neither does.
  kLinkSilent,
  kNoGreeting,
  // The greeting has another version than kGreetingWord.
  kOtherVersion,
  // The relay lacks descriptors or memory.
  kNoResources,
  // The switch has refused an endpoint's lane, whose IP the relay cannot send from.
  kOtherSource,
};

// Every memory file of a lane has the same layout, so that one can replace another.
inline uint32_t GetOffsetIndex(const lane::Ticket& ticket) { return ticket.secret[0] % 256; }

// The value of RingControl::relay_start: the tenant's position in its input ring.
struct RelayStart {
  static constexpr uint64_t kGenerationMask = (1 << 19) - 1;
  uint64_t frame_number : 32;
  uint64_t line : 13;
  uint64_t generation : 19;
};
static_assert(lane::kRingLines <= 1 << 13);

enum class RecordType : uint8_t {
  // From the switch, before the relay sends anything: kGreetingWord.
  kGreeting = 1,
  // From the relay: a LaneRequest.
  kOpen = 2,
  // From the switch: an Acceptance. The lane's earlier relay is cut off.
  kAccept = 3,
  // From the relay: the lane::RingPosition of the first frame that the tenant lacks.
  kStart = 4,
  // The next frames of the sender's ring. See frame_codec.h.
  kFrame = 5,
  // From the relay, before the first frame that uses it: a program.
  kSegment = 6,
  // The released count of the ring that the receiver reads frames from.
  kRelease = 7,
  // From the switch, without a body: RingControl::is_closing is set.
  kClosing = 8,
  // Without a body: the sender has forgotten the stream.
  kEnd = 9,
  // From the agent, and from the switch in answer to kChallenge: a ReachSecret.
  kSecret = 10,
  // From a tenant, on a connection of its own: a Challenge.
  kChallenge = 11,
  // The last record of a send: a Heartbeat.
  kHeartbeat = 12,
};

struct RecordHeader {
  RecordType type;
  // Of kSegment.
  uint8_t segment_index;
  // Of the body that follows.
  uint16_t word_count;
  // The relay numbers the streams of a link, one for each LaneRequest.
  uint32_t stream_id;
};

struct Acceptance {
  // Of the first frame that the switch lacks.
  lane::RingPosition position;
  uint64_t tenant_id;
  // Of lane::Statement::kGrant and the generation.
  uint64_t signature;
};

// See link_pacer.h.
struct Heartbeat {
  static constexpr uint32_t kMaxHoldUs = (1U << 31) - 1;
  // Counts the sender's heartbeats, from 1.
  uint16_t number;
  // Of the last one that the sender has received, and the time since then.
  uint16_t echoed_number;
  uint32_t hold_us : 31;
  // The receiver answers even if it has no other output.
  uint32_t requests_echo : 1;
};
static_assert(sizeof(Heartbeat) == sizeof(Word));

// "CAPL", the version 2, and 3 bytes that are 0 while the stream is not encrypted.
inline constexpr Word kGreetingWord = 0x02'4c'50'41'43;
inline constexpr size_t kMaxRecordWords = 1 + 2 * lane::kMaxFrameWords;

static_assert(sizeof(LaneRequest) == 64 && sizeof(RecordHeader) == 8 && sizeof(Acceptance) == 24);

}  // namespace capsule::relay
