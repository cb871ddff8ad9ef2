// Loads what the Poll or Receive calls of a poller's ready members will read into the CPU cache.
//
// One such call has a chain of about six dependent misses, and is too long for the processor to
// reach the next member's. So each step here takes one link of the chain for a whole group.
#pragma once

#include <algorithm>
#include <array>
#include <span>

#include "client/member_scanner.h"

namespace capsule::client {

inline constexpr size_t kPrefetchGroupSize = 64;

// Member is the class of all members in `group`, and has these methods, which only prefetch:
//
//   PrefetchFields()          reads nothing
//   PrefetchPollState(lane)   reads only the fields, and the port::Lane
//   PrefetchForFrame(frame)   reads only those, that state and the first line of the frame
template <typename Member>
void PrefetchGroupInput(std::span<const ReadyMember> group) {
  // The processor's own prefetcher follows a longer run of frames.
  constexpr uint32_t kMaxFrameCount = 16;
  struct Walk {
    const Member* member;
    const lane::RingReader* reader;
    const Word* frame;
    uint32_t frame_number;
  };
  for (const auto& [member, socket, lane] : group) {
    static_cast<const Member*>(member)->PrefetchFields();
    PrefetchBytes(socket, port::Socket::kLanePollBytes);
    PrefetchBytes(lane, sizeof(port::Lane));
  }
  std::array<Walk, kPrefetchGroupSize> walks;
  Walk* end = walks.data();
  for (const auto& [base, socket, lane] : group) {
    const auto* const member = static_cast<const Member*>(base);
    member->PrefetchPollState(*lane);
    *end = {member, &lane->reader, lane->reader.frame(), lane->reader.read_count()};
    end += lane->reader.HasFrame() ? 1 : 0;
  }
  for (uint32_t count = 0; count < kMaxFrameCount && end != walks.data(); ++count) {
    for (Walk& walk : std::span(walks.data(), end)) {
      const Word* const next = walk.reader->GetNextFrame(lane::LoadHeader(walk.frame));
      lane::PrefetchFrames(walk.frame, next);
      walk.member->PrefetchForFrame(std::exchange(walk.frame, next));
    }
    // Without a branch, so that the cache misses overlap.
    const std::span previous_walks(walks.data(), std::exchange(end, walks.data()));
    for (const Walk& walk : previous_walks) {
      const uint32_t number = walk.frame_number + 1;
      const bool is_frame =
          lane::LoadHeader(walk.frame).stamp() == lane::FrameHeader::GetStamp(number);
      *end = {walk.member, walk.reader, walk.frame, number};
      end += is_frame ? 1 : 0;
    }
  }
}

template <typename Member>
[[gnu::flatten]] void PrefetchInput(std::span<const ReadyMember> members) {
  for (size_t first = 0; first < members.size(); first += kPrefetchGroupSize) {
    PrefetchGroupInput<Member>(
        members.subspan(first, std::min(kPrefetchGroupSize, members.size() - first)));
  }
}

}  // namespace capsule::client
