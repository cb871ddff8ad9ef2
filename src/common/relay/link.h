// The TCP connection between a relay and a switch, which carries the lanes of many tenants.
//
// The receiver has room for every frame, so a stalled lane never delays another. While the
// connection is congested, frames wait in their rings, and the tenants share it equally.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <cstring>
#include <functional>
#include <memory>
#include <vector>

#include "base/timing.h"
#include "relay/link_pacer.h"
#include "relay/mirrored_lane.h"

namespace capsule::relay {

// Returns a nonblocking TCP socket with the options of a link. Accepted sockets inherit them.
FileDescriptor OpenLinkSocket();
// With kSmall, the packets of both directions pass a path with an MTU of 1,280 bytes.
enum class SegmentSize : uint8_t { kInterface, kSmall };
// Starts to connect `socket` to `address`, a result of wire::PackAddress. With a `source_ip` of 0,
// or one that the host no longer has, the route decides the source.
void ConnectFrom(const FileDescriptor& socket, uint32_t source_ip, Word address);
// The same for a new link socket. A failure to connect makes it readable.
FileDescriptor ConnectLinkSocket(Word address, uint32_t source_ip = 0,
                                 SegmentSize segment_size = SegmentSize::kInterface);

// Returns nothing unless `body` has the size of a `Value`.
template <typename Value>
std::optional<Value> ParseBody(std::span<const Word> body) {
  if (body.size_bytes() != sizeof(Value)) return std::nullopt;
  Value value;
  std::memcpy(static_cast<void*>(&value), body.data(), sizeof(value));
  return value;
}

// No method blocks. Not thread-safe.
class Link {
 public:
  // Shared by the links of a thread.
  using ReceiveBuffer = std::array<Word, 8192>;
  // Returns false if the record is malformed. It may add and remove lanes, and add records.
  using RecordHandler = absl::FunctionRef<bool(RecordHeader, std::span<const Word>)>;

  // `read_clock` gives the time of an arrival, which a caller's older reading would precede.
  Link(Side side, FileDescriptor socket, std::function<TimePoint()> read_clock = Clock::now)
      : socket_(std::move(socket)), read_clock_(std::move(read_clock)), pacer_(side) {}

  // Requires that nothing has been sent. The queued records stay.
  void ReplaceSocket(FileDescriptor socket) {
    socket_ = std::move(socket);
    partial_record_.clear();
    has_failed_ = false;
  }

  // Requires MirroredLane::StartOutput. `lane` must stay alive until RemoveLane.
  void AddLane(MirroredLane& lane);
  // Ignores a lane that has not been added.
  void RemoveLane(MirroredLane& lane);

  // Queues a record for the next Send.
  void AddRecord(RecordType type, uint32_t stream_id, std::span<const std::byte> body = {});
  template <typename Value>
  void AddRecord(RecordType type, uint32_t stream_id, const Value& body) {
    AddRecord(type, stream_id, std::span<const std::byte>(std::as_bytes(std::span(&body, 1))));
  }

  // Reads the socket once. `handle_record` gets the types that neither MirroredLane nor LinkPacer
  // takes. Returns the number of records.
  size_t Receive(ReceiveBuffer& buffer, RecordHandler handle_record);
  // False if each heartbeat of the last Receive, of which there was at least one, had a stale echo.
  // Such input does not show that this end's sends arrive.
  bool has_shown_progress() const { return has_shown_progress_.value_or(true); }
  // Sends the lanes' frames and the queued records, if that is due. Returns the number of frames.
  size_t Send(TimePoint now);
  // As Send, but whatever the interval and the window.
  size_t SendNow();
  // The next Send has a heartbeat, which the peer answers.
  void RequestEcho() { pacer_.RequestEcho(); }
  Duration round_trip_time() const { return pacer_.round_trip_time(); }

  void RequestDoorbells() const;
  // When Send must be called next. TimePoint::max() if only after a doorbell or a Receive.
  TimePoint GetSendTime() const;

  // The connection has ended, or the peer has broken the protocol.
  bool has_failed() const { return has_failed_; }
  int descriptor() const { return socket_.get(); }

 private:
  // In words. Frames are added only below the first size, and the link fails at the second.
  static constexpr size_t kFullOutputSize = kMaxFullSendBytes / sizeof(Word);
  static constexpr size_t kMaxOutputSize = 65536;

  // What the scan for frames reads, and the lane's state in deficit round robin.
  struct Cursor {
    bool HasFrame() const { return lane::LoadHeader(frame).stamp() == stamp; }

    const Word* frame;
    MirroredLane* lane;
    // In words of the largest full send.
    int32_t deficit;
    uint16_t quantum;
    uint8_t stamp;
  };

  void DivideQuanta();
  TimePoint GetNextSendTime() const { return unsent_size_ > 0 ? retry_time_ : pacer_.send_time(); }
  // Removes the complete records from the front of `words`, and returns their number.
  size_t ApplyRecords(std::span<const Word>& words, RecordHandler handle_record);
  bool ApplyHeartbeat(std::span<const Word> body);
  void PrefetchRings(std::span<const Word> words) const;
  void SignalReaders();
  // Adds frames up to about `max_byte_count`, and sends the output. Returns the number of frames.
  size_t SendBatch(size_t max_byte_count, TimePoint now);
  // Stops once the output has `max_size` words.
  size_t WriteFrames(size_t max_size);
  // When the released counts go without other output.
  TimePoint GetReleaseTime() const;
  void WriteControlFields(TimePoint now);
  void Flush(TimePoint now);

  FileDescriptor socket_;
  const std::function<TimePoint()> read_clock_;
  LinkPacer pacer_;
  // Until then the link sends no heartbeat of its own, which a peer without lanes does not expect.
  bool has_had_lane_ = false;
  bool has_failed_ = false;
  std::optional<bool> has_shown_progress_;
  std::vector<Cursor> cursors_;
  absl::flat_hash_map<uint32_t, MirroredLane*> lanes_;

  const std::unique_ptr<Word[]> output_ = std::make_unique_for_overwrite<Word[]>(kMaxOutputSize);
  size_t output_size_ = 0;
  // Of the first word of `output_`.
  size_t sent_byte_count_ = 0;
  // The words at the front of `output_` that the pacer has counted, and the socket has not taken.
  size_t unsent_size_ = 0;
  // Of the next attempt to send those.
  TimePoint retry_time_;
  // The last send has left frames only because it was full.
  bool was_full_ = false;
  // The cursor that is served first.
  size_t first_index_ = 0;
  TimePoint release_time_;
  bool awaits_release_ = false;

  // The start of a record whose end has not arrived.
  std::vector<std::byte> partial_record_;
  // Scratch space.
  std::vector<uint32_t> ready_indexes_;
  std::vector<MirroredLane*> unsignaled_lanes_;
};

}  // namespace capsule::relay
