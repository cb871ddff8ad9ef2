// The shared memory between a tenant's socket and the host agent: a ring in each direction.
#pragma once

#include <memory>

#include "base/file.h"
#include "base/timing.h"
#include "capsule/address.h"
#include "port/event_doorbell.h"
#include "port/local_socket.h"
#include "port/ring.h"

namespace capsule::port {

// The contents of the memfd. Ring 0 leads from the side that offered the link to the acceptor.
struct alignas(4096) LinkMemory {
  std::byte data[2][kRingBytes];
  // The acceptor stores the cookie of the offer here, which never crossed the Unix socket.
  std::atomic<uint64_t> cookie;
};

static_assert(alignof(LinkMemory) % kChunkBytes == 0, "see RingReader::IsFrameIntact");
static_assert(sizeof(LinkMemory) >= 2 * kRingBytes + kMaxFrameBytes);

struct LinkMemoryDeleter {
  void operator()(LinkMemory* memory) const;
};
using LinkMapping = std::unique_ptr<LinkMemory, LinkMemoryDeleter>;

// Returns a memfd that nobody can resize, or a closed descriptor.
FileDescriptor CreateLinkMemory();
// Returns null unless `file` is such a memfd. An access to any other file could fault or block.
LinkMapping MapLinkMemory(const FileDescriptor& file);

// One side's private state. The fields that each datagram needs come first.
struct alignas(kCacheLineBytes) Link {
  enum class Side : uint8_t { kOfferer, kAcceptor };
  // Of the writer. Datagrams go by UDP unless it is kOpen.
  enum class State : uint8_t { kOpen, kUnattached, kStalled, kClosed };

  Link(Side side, Address peer, const LinkDescription& description, LinkMapping mapping,
       TimePoint now);

  bool CanWrite() {
    if (state != State::kOpen) [[unlikely]] {
      UpdateState();
    }
    return state == State::kOpen;
  }
  // For the offerer.
  bool IsAttached() const { return memory->cookie == cookie; }
  // Opens a link whose reader has attached or caught up.
  void UpdateState();
  // Tells the peer.
  void Close();
  // Frees all but the first page of each ring, even if the peer keeps its mapping. Pages are
  // charged to the process that wrote them.
  void DiscardFrames();

  RingReader reader;
  const Address peer;
  const uint32_t tenant_id;
  State state = State::kOpen;
  // In LinkTable::polled_links().
  bool is_polled = false;
  bool is_readable = true;
  RingWriter writer;

  const LinkMapping memory;
  // Open only for the offerer.
  EventDoorbell doorbell;
  // Of the peer, for when `doorbell` fails. Without one, doorbells go by UDP.
  LocalAddress doorbell_address;
  // For kUnattached.
  uint64_t cookie = 0;
  // The socket that sent the memfd, until the peer has received it.
  LocalSocket delivery_socket;
  const TimePoint creation_time;
  // As of the last LinkTable::CheckLinks.
  TimePoint activity_time;
  TimePoint reader_progress_time;
  uint64_t checked_read_count = 0;
  uint64_t checked_write_count = 0;
  uint32_t checked_unread_count = 0;
};

}  // namespace capsule::port
