// The datagram format, version 2. docs/wire-format.md describes it by the byte.
//
// A datagram is a DatagramHeader, records, then optional padding. Integers are little-endian, and
// each record is padded with zeros to a multiple of 8 bytes.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstddef>
#include <cstdint>
#include <span>

#include "capsule/address.h"
#include "capsule/limits.h"
#include "capsule/outcome.h"
#include "isa/encoding.h"

namespace capsule::wire {

static_assert(std::endian::native == std::endian::little, "records are read in place");

inline constexpr uint32_t kMagic = 0x53504143;  // "CAPS"
inline constexpr uint8_t kVersion = 2;
// Its requests are answered with ReplyStatus::kUnsupportedVersion.
inline constexpr uint8_t kRetiredVersion = 1;
inline constexpr size_t kRecordAlignment = 8;
inline constexpr uint32_t kMaxProgramsPerDatagram = 32;

using Token = std::array<uint8_t, kTokenBytes>;

enum class RecordType : uint8_t {
  kProgram = isa::kProgramFormat,
  kCapsule = 2,
  kProbe = 3,
  kReply = 4,
  kForward = 5,
  // A capsule without a Target: it has that of the previous request in its datagram.
  kShortCapsule = 6,
  kSender = 7,
  // An endpoint's reply, for the switch to pass to the client.
  kRelay = 8,
  // An endpoint asks for the clock that the forwards of a stream refer to.
  kClockQuery = 9,
};

// In a request: answer with a per-stage trace. In a reply: the payload is an array of TraceStep.
inline constexpr uint8_t kTraceFlag = 1;
// The request is a retransmission, or the forward or the reply results from one.
inline constexpr uint8_t kResentFlag = 2;
// In a request and its forward: the endpoint replies through the switch, and with kRelayOnlyFlag
// not also directly. A NAT admits only the switch's datagrams.
inline constexpr uint8_t kRelayFlag = 4;
inline constexpr uint8_t kRelayOnlyFlag = 8;
inline constexpr uint8_t kForwardFlags = kResentFlag | kRelayFlag | kRelayOnlyFlag;
inline constexpr uint8_t kCapsuleFlags = kTraceFlag | kForwardFlags;
// The reply is an endpoint's.
inline constexpr uint8_t kEndpointFlag = 16;
// The endpoint received other forwards before it replied, so the delay is no sign of a queue.
inline constexpr uint8_t kDeferredFlag = 32;
// The forward comes from the client, at the datagram's source address, or the reply answers one
// that did.
inline constexpr uint8_t kBypassFlag = 64;
// The probe asks for a lane::Offer instead of a reply. In a clock query: the arguments are a
// lane::AddressProof, or else the signature of lane::Statement::kEndpointStart.
inline constexpr uint8_t kLaneRequestFlag = 128;

enum class DatagramPart : uint8_t { kWhole, kFirstFragment, kSecondFragment };

struct DatagramHeader {
  uint32_t magic = kMagic;
  uint8_t version = kVersion;
  DatagramPart part = DatagramPart::kWhole;
  // Of this header and the records, without the padding.
  uint16_t size = 0;
};

// Followed by one of the two parts of the records of a datagram that exceeds kMaxDatagramBytes.
struct FragmentHeader {
  DatagramHeader datagram;
  // Random, and equal in both fragments.
  uint64_t id = 0;
};
inline constexpr size_t kMaxFragmentBodyBytes = kMaxDatagramBytes - sizeof(FragmentHeader);
inline constexpr size_t kMaxReassembledBytes = sizeof(DatagramHeader) + 2 * kMaxFragmentBodyBytes;

// The first record of a datagram with capsules. A switch executes each sequence number of a sender
// at most once.
struct SenderRecord {
  RecordType type = RecordType::kSender;
  std::array<uint8_t, 3> reserved = {};
  // The sender awaits no reply to a datagram that is more than this many before this one.
  uint32_t unacknowledged_count = 0;
  // Issued by the switch. 0 asks for one, and executes nothing.
  uint64_t sender_id = 0;
  // From 1 to kMaxSequence.
  uint64_t sequence = 0;

  uint64_t GetFirstUnacknowledged() const {
    return sequence - std::min<uint64_t>(sequence, unacknowledged_count);
  }
};

// A forward's number is the sequence number of its datagram, then its position there in these bits.
inline constexpr int kForwardPositionBits = 8;
inline constexpr uint64_t kMaxSequence = UINT64_MAX >> kForwardPositionBits;
// A relay's arguments are the client's packed address, the layout version, and then the results.
inline constexpr size_t kRelayPrefixWords = 2;

// The allocation that a request addresses, and the sender's proof of access.
struct Target {
  AllocationId allocation_id = 0;
  uint32_t tenant_id = 0;
  uint32_t epoch = 0;
  Token token = {};

  bool operator==(const Target&) const = default;
  // Of a result of MakeEndpointToken.
  Word GetEndpointSecret() const { return std::bit_cast<std::array<Word, 2>>(token)[1]; }
};
inline constexpr size_t kTargetWords = sizeof(Target) / sizeof(Word);

// Only in a switch's copy of a lane's frame. A datagram's is ignored.
inline constexpr uint8_t kOneWayHint = 1;
// See Request::retry_on_throttle.
inline constexpr uint8_t kPriorityHint = 2;
// In a probe: an Endpoint of the sender accepts the allocation, and needs token notices.
inline constexpr uint8_t kEndpointHint = 4;

// Followed by the Target, the arguments and the payload. A probe has only the Target.
struct RequestHeader {
  RecordType type = RecordType::kCapsule;
  uint8_t flags = 0;
  uint8_t argument_count = 0;
  // Counts the program records that precede this one in the datagram, from 0.
  uint8_t program_index = 0;
  uint16_t payload_size = 0;
  // See Request::is_background. It is no flag, because release 0.2.0 refuses unknown flags.
  uint8_t is_background = 0;
  // Bits that a switch ignores unless it knows them.
  uint8_t hints = 0;
  uint64_t request_id = 0;

  constexpr bool IsCapsule() const {
    return type == RecordType::kCapsule || type == RecordType::kShortCapsule;
  }
  constexpr bool IsFromEndpoint() const {
    return type == RecordType::kRelay || type == RecordType::kClockQuery;
  }
  constexpr bool HasTarget() const { return type != RecordType::kShortCapsule; }
  constexpr size_t GetTargetWordCount() const { return HasTarget() ? kTargetWords : 0; }
  // These require HasTarget() and the rest of the record after the header.
  Target& target() { return *reinterpret_cast<Target*>(this + 1); }
  const Target& target() const { return *reinterpret_cast<const Target*>(this + 1); }
};

// Followed by the results and the payload.
struct ReplyHeader {
  RecordType type = RecordType::kReply;
  uint8_t flags = 0;
  uint8_t result_count = 0;
  ReplyStatus status = ReplyStatus::kOk;
  uint16_t payload_size = 0;
  // Where an executed program stopped.
  uint16_t instruction_index = 0;
  uint64_t request_id = 0;
  // Both are 0 if the sender was not authenticated. With kUnknownSender, `version` is the number of
  // microseconds for which the switch has certainly executed nothing under that sender ID.
  uint32_t epoch = 0;
  uint32_t version = 0;
};

// Followed by the arguments as the client sent them, the results and the payload.
struct ForwardHeader {
  RecordType type = RecordType::kForward;
  uint8_t flags = 0;
  uint8_t argument_count = 0;
  uint8_t result_count = 0;
  uint16_t payload_size = 0;
  uint16_t client_port = 0;
  uint64_t request_id = 0;
  uint32_t epoch = 0;
  uint32_t version = 0;
  AllocationId allocation_id = 0;
  // As in the SenderRecord of the request.
  uint32_t unacknowledged_count = 0;
  uint32_t client_ip = 0;
  // DeriveForwardSecret of the allocation's token, and of its previous token or the same again.
  std::array<uint64_t, 2> secrets = {};
  // Stands for the request's sender. kNoStreamId only in a token notice, which is not delivered.
  uint64_t stream_id = 0;
  // Unique in the stream. A repeated forward has the number and the time of the first.
  uint64_t number = 0;
  // On the switch's monotonic clock.
  uint64_t execution_time_ns = 0;

  // The client awaits no reply to a forward with a lower number.
  uint64_t GetFirstUnacknowledged() const {
    const SenderRecord sender{.unacknowledged_count = unacknowledged_count,
                              .sequence = number >> kForwardPositionBits};
    return sender.GetFirstUnacknowledged() << kForwardPositionBits;
  }
  bool IsBypass() const { return (flags & kBypassFlag) != 0; }
  Address client() const { return {client_ip, client_port}; }
  // True if the sender knows the token that `secret` was derived from.
  bool HasSecret(uint64_t secret) const { return secrets[0] == secret || secrets[1] == secret; }
};

// Lets an endpoint tell a switch's forwards from forgeries. It does not reveal the token.
uint64_t DeriveForwardSecret(const Token& token);
// Names a token to a switch that has it. It reveals neither the token nor its forward secret.
uint64_t DeriveTokenId(const Token& token);

inline constexpr uint64_t kNoStreamId = 0;

// What an endpoint's requests carry instead of the token. It sends them to the source of a forward,
// which has only shown that it knows the secret. The first 4 bytes of the token stay, because a
// switch's flood filter goes by them.
inline Token MakeEndpointToken(const Token& token, uint64_t forward_secret) {
  const Word prefix = std::bit_cast<std::array<Word, 2>>(token)[0] & UINT32_MAX;
  return std::bit_cast<Token>(std::array{prefix, forward_secret});
}

// A refusal is never longer than its request, so a switch does not amplify forged traffic.
inline constexpr size_t kMinRequestBytes = sizeof(ReplyHeader);
inline constexpr size_t kMaxRecordBytes = 2 * kMaxFragmentBodyBytes - sizeof(SenderRecord);

template <typename Header>
constexpr size_t GetRecordBytes(size_t word_count, size_t payload_size) {
  return sizeof(Header) + word_count * sizeof(Word) +
         (payload_size + kRecordAlignment - 1) / kRecordAlignment * kRecordAlignment;
}

// Returns `header` and the `word_count` words after it.
template <typename Header>
std::span<const Word> GetRecordWords(const Header& header, size_t word_count) {
  // Keeps the compiler from assuming that the stores to the header's fields do not affect the
  // words.
  asm("" : : "r"(&header) : "memory");
  return {reinterpret_cast<const Word*>(&header), sizeof(Header) / sizeof(Word) + word_count};
}

// The one result word of a kMoved reply.
constexpr Word PackAddress(Address address) { return Word{address.ip} << 16 | address.port; }
constexpr Address UnpackAddress(Word word) {
  return {static_cast<uint32_t>(word >> 16), static_cast<uint16_t>(word)};
}

static_assert(kMaxDatagramBytes % kRecordAlignment == 0);
static_assert(sizeof(DatagramHeader) == 8 && offsetof(DatagramHeader, version) == 4 &&
              offsetof(DatagramHeader, size) == 6);
static_assert(offsetof(DatagramHeader, part) == 5 && sizeof(FragmentHeader) == 16);
static_assert(sizeof(SenderRecord) == 24 && offsetof(SenderRecord, unacknowledged_count) == 4 &&
              offsetof(SenderRecord, sender_id) == 8 && offsetof(SenderRecord, sequence) == 16);
static_assert(kMaxCapsuleBytes == kMaxRecordBytes - sizeof(RequestHeader) - sizeof(Target));
static_assert(GetRecordBytes<ForwardHeader>(kMaxArgumentWords + kMaxResultWords,
                                            kMaxPayloadBytes) <= kMaxRecordBytes);
static_assert(sizeof(Target) == 32 && offsetof(Target, tenant_id) == 8 &&
              offsetof(Target, epoch) == 12 && offsetof(Target, token) == 16);
static_assert(sizeof(RequestHeader) == 16 && offsetof(RequestHeader, flags) == 1 &&
              offsetof(RequestHeader, argument_count) == 2 &&
              offsetof(RequestHeader, program_index) == 3 &&
              offsetof(RequestHeader, payload_size) == 4 &&
              offsetof(RequestHeader, is_background) == 6 &&
              offsetof(RequestHeader, request_id) == 8);
static_assert(sizeof(ReplyHeader) == 24 && offsetof(ReplyHeader, flags) == 1 &&
              offsetof(ReplyHeader, result_count) == 2 && offsetof(ReplyHeader, status) == 3 &&
              offsetof(ReplyHeader, payload_size) == 4 &&
              offsetof(ReplyHeader, instruction_index) == 6 &&
              offsetof(ReplyHeader, request_id) == 8 && offsetof(ReplyHeader, epoch) == 16 &&
              offsetof(ReplyHeader, version) == 20);
static_assert(
    sizeof(ForwardHeader) == 80 && offsetof(ForwardHeader, stream_id) == 56 &&
    offsetof(ForwardHeader, number) == 64 && offsetof(ForwardHeader, execution_time_ns) == 72 &&
    offsetof(ForwardHeader, secrets) == 40 && offsetof(ForwardHeader, argument_count) == 2 &&
    offsetof(ForwardHeader, result_count) == 3 && offsetof(ForwardHeader, payload_size) == 4 &&
    offsetof(ForwardHeader, client_port) == 6 && offsetof(ForwardHeader, request_id) == 8 &&
    offsetof(ForwardHeader, epoch) == 16 && offsetof(ForwardHeader, version) == 20 &&
    offsetof(ForwardHeader, allocation_id) == 24 &&
    offsetof(ForwardHeader, unacknowledged_count) == 32 &&
    offsetof(ForwardHeader, client_ip) == 36);
static_assert(sizeof(TraceStep) == 24 && offsetof(TraceStep, instruction_index) == 1 &&
              offsetof(TraceStep, array) == 2 && offsetof(TraceStep, row) == 4 &&
              offsetof(TraceStep, old_value) == 8 && offsetof(TraceStep, new_value) == 16);

}  // namespace capsule::wire
