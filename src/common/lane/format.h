// The layout of a lane's shared memory and of its frames. docs/lanes.md describes the protocol.
#pragma once

#include <array>
#include <atomic>
#include <cstddef>
#include <cstdint>

#include "capsule/program.h"
#include "wire/format.h"

namespace capsule::lane {

inline constexpr uint32_t kLineBytes = 64;
inline constexpr uint32_t kLineWords = kLineBytes / sizeof(Word);
inline constexpr uint32_t kChunkLines = 64;
inline constexpr uint32_t kChunkCount = 128;
inline constexpr uint32_t kRingLines = kChunkCount * kChunkLines;

constexpr uint32_t CountWords(size_t byte_count) {
  return (byte_count + sizeof(Word) - 1) / sizeof(Word);
}
constexpr uint32_t CountLines(uint32_t word_count) {
  return (word_count + kLineWords - 1) / kLineWords;
}

enum class Role : uint8_t { kChannel, kEndpoint };

enum class FrameType : uint8_t {
  // Channel to switch: a CapsuleFrame.
  kCapsule = 1,
  // Switch to channel: a ReplyFrame.
  kReply = 2,
  // The next three are EndpointFrames. Switch to endpoint:
  kForward = 3,
  // Endpoint to switch, which passes it to the channel as a kReply with wire::kEndpointFlag.
  kEndpointReply = 4,
  // Switch to endpoint: a kEndpointReply that the switch could not deliver.
  kReturnedReply = 5,
  // Switch to either: a CloseFrame. No frame follows.
  kClose = 6,
  // Endpoint to switch: an EndpointFrame of zeros, whose results are an AddressProof.
  kAddressProof = 7,
};

// In a kCapsule, besides wire::kTraceFlag: nobody waits for its reply, so its forward may be lost.
inline constexpr uint8_t kOneWayFlag = 128;
// In a kCapsule: see Request::is_background.
inline constexpr uint8_t kBackgroundFlag = 64;
// In a kCapsule: see wire::kPriorityHint.
inline constexpr uint8_t kPriorityFlag = 32;
// In a kReturnedReply: the channel's lane is full, so send the reply again later. Without this flag
// the lane is closed, so send it by UDP.
inline constexpr uint8_t kRetryFlag = 128;

// A program segment starts at a multiple of this many words in LaneMemory::programs.
inline constexpr uint32_t kSegmentWords = 16;
// As a segment index: the program follows the payload in the frame.
inline constexpr uint8_t kInlineProgram = UINT8_MAX;
inline constexpr uint32_t kMaxProgramWords = 1 + isa::kMaxInstructions + isa::kMaxConstants;

// The first word of a frame. The writer stores it last, and the reader loads it once.
class FrameHeader {
 public:
  static constexpr int kPayloadShift = 40;
  static constexpr int kNextLineShift = 51;

  constexpr explicit FrameHeader(Word word) : word_(word) {}
  // RingWriter::Publish adds the stamp and the next line. Requires payload_size below 2,048.
  constexpr explicit FrameHeader(FrameType type, uint8_t flags = 0, uint8_t argument_count = 0,
                                 uint8_t segment_or_result_count = 0, Word payload_size = 0)
      : word_(static_cast<Word>(type) << 8 | Word{flags} << 16 | Word{argument_count} << 24 |
              Word{segment_or_result_count} << 32 | payload_size << kPayloadShift) {}

  // Odd, so that a zeroed page holds no frame.
  static constexpr uint8_t GetStamp(uint32_t frame_number) { return 2 * frame_number + 1; }

  constexpr Word word() const { return word_; }
  constexpr uint8_t stamp() const { return word_; }
  constexpr FrameType type() const { return static_cast<FrameType>(word_ >> 8); }
  constexpr uint8_t flags() const { return word_ >> 16; }
  constexpr uint8_t argument_count() const { return word_ >> 24; }
  // Of a kCapsule.
  constexpr uint8_t segment_index() const { return word_ >> 32; }
  // Of an EndpointFrame.
  constexpr uint8_t result_count() const { return word_ >> 32; }
  constexpr uint32_t payload_size() const {
    return (word_ >> kPayloadShift) % (1U << (kNextLineShift - kPayloadShift));
  }
  // Where the next frame starts. Always below kRingLines.
  constexpr uint32_t next_line() const { return word_ >> kNextLineShift; }

 private:
  Word word_;
};
static_assert(kRingLines == 1U << (64 - FrameHeader::kNextLineShift));

// Followed by the arguments, the payload padded to words, and the program if that is inline.
struct CapsuleFrame {
  Word header;
  uint64_t request_id;
  wire::Target target;
};

// Followed by the results and the payload. Only the type of `header` is set.
struct ReplyFrame {
  Word header;
  wire::ReplyHeader reply;
};

// Followed by the arguments, which only a kForward has, the results and the payload. A reply
// repeats the fields of its forward. Its flags become those of the wire::ReplyHeader.
struct EndpointFrame {
  Word header;
  uint64_t request_id;
  uint32_t epoch;
  uint32_t version;
  // A result of MakeClientWord.
  Word client;
};

// The channel's UDP address, under the index of its lane in the switch. wire::UnpackAddress returns
// the address.
inline constexpr int kClientLaneShift = 48;
constexpr Word MakeClientWord(Address address, uint16_t lane_index) {
  return wire::PackAddress(address) | Word{lane_index} << kClientLaneShift;
}

// The reader's position in a ring.
struct RingPosition {
  // The frames before this one, modulo 2^32.
  uint32_t frame_number = 0;
  uint32_t line = 0;
};

struct CloseFrame {
  Word header;
  // In the tenant's ring. The switch has handled every earlier frame, and will read no other.
  RingPosition first_unread;
};

template <typename Frame>
inline constexpr uint32_t kFrameWords = sizeof(Frame) / sizeof(Word);
inline constexpr uint32_t kMaxFrameWords = kFrameWords<CapsuleFrame> + CountWords(kMaxCapsuleBytes);

// The fields of a ring that its reader writes. Two lines, which the processor fetches together.
struct alignas(2 * kLineBytes) RingControl {
  // The writer may overwrite this many frames.
  std::atomic<uint32_t> released_count;
  // The frame with this number needs a doorbell.
  std::atomic<uint32_t> doorbell_number;
  // Set by the switch. It reads the frames that were written before the tenant saw this.
  std::atomic<uint32_t> is_closing;
  // Set by the tenant once it has mapped the memory.
  std::atomic<uint32_t> is_attached;
  // Set by the tenant in place of `is_attached` if the switch is on another host.
  std::atomic<uint64_t> relay_start;
  // Set by the switch's gateway, in the ring to the switch: the source of the lane's latest link.
  // It is 0 while an endpoint's lane has none.
  std::atomic<uint32_t> link_ip;
  // The host agent raises it while it runs.
  std::atomic<uint32_t> relay_heartbeat_count;
  // Set by a tenant's relay while the switch's echo on the lane's link is overdue.
  std::atomic<uint32_t> is_link_overdue;
  // Exchanged by a tenant's relay before it sends: no frame from there on has left the host. The
  // tenant exchanges it for kRevokedPosition, after which the relay sends no further frame.
  alignas(kLineBytes) std::atomic<RingPosition> unsent_position;
};
inline constexpr RingPosition kRevokedPosition{0, kRingLines};

struct LaneMemory {
  using Ring = std::array<Word, kRingLines * kLineWords>;

  RingControl to_switch_control;
  RingControl to_tenant_control;
  std::array<Word, kInlineProgram * kSegmentWords + 128> programs;
  Ring to_switch;
  Ring to_tenant;
  // The sizes in a header never lead beyond this, whichever line it is in.
  std::array<Word, 2 * kChunkLines * kLineWords> padding;
};

static_assert(sizeof(CapsuleFrame) == 48 && sizeof(ReplyFrame) == 32 &&
              sizeof(EndpointFrame) == 32 && sizeof(CloseFrame) == 16);
static_assert(offsetof(LaneMemory, programs) == 256 && offsetof(LaneMemory, to_switch) == 33920);
static_assert(kFrameWords<EndpointFrame> + kMaxArgumentWords + kMaxResultWords +
                  CountWords(kMaxPayloadBytes) <=
              kMaxFrameWords);

}  // namespace capsule::lane
