// Both ends of the handover datagram, a faster copy of the last chunk of a move.
//
// Over TLS that chunk waits for four threads in turn. The datagram waits for one, the destination's
// packet thread, and is queued there before the capsules of redirected clients. See
// journal/move-pause.md.
#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <memory>
#include <span>
#include <vector>

#include "base/timing.h"
#include "memory/layout.h"
#include "pipeline/handover.h"
#include "security/crypto.h"

namespace capsule::memory {

// A longer delta travels only over TLS.
inline constexpr size_t kMaxHandoverWords = 4096;

// Builds the one datagram that `key` may encrypt. Only the constructor allocates.
class HandoverEncoder {
 public:
  explicit HandoverEncoder(const CipherKey& key);

  // Does nothing if `delta` has more than kMaxHandoverWords. Call it at most once.
  void Encode(const pipeline::HandoverHeader& header, std::span<const Word> delta);
  // Empty until a delta is encoded.
  std::span<const std::byte> GetBytes() const { return std::span(buffer_).first(size_); }

 private:
  const CipherKey key_;
  std::vector<std::byte> buffer_;
  size_t size_ = 0;
};

// Accepts the datagram on the packet thread, and only while the control thread has opened it for
// that chunk. So exactly one of three events ends a move: the datagram, the TLS copy of the chunk,
// or a cancellation. Starts closed.
class HandoverGate final : public pipeline::HandoverReceiver {
 public:
  // The datagram is written to `blocks`, within `row_counts`, and then sets `activation`.
  // `read_clock` is called on the packet thread.
  HandoverGate(const CipherKey& key, std::shared_ptr<const pipeline::BlockTable> blocks,
               const RowCounts& row_counts, std::shared_ptr<std::atomic<bool>> activation,
               std::function<TimePoint()> read_clock);

  // Requires that the gate is closed, and that every chunk before `chunk_index` is applied.
  void Open(uint32_t chunk_index) { state_ = chunk_index; }
  // Returns false if the datagram was accepted first. Otherwise the caller may write to the blocks.
  bool Close();
  // If true, every capsule and job that starts from now on finds the complete contents.
  bool HasAccepted() const { return state_ == kAccepted; }
  // When the datagram set `activation`. TimePoint::max() until shortly after that.
  TimePoint activation_time() const { return activation_time_; }

  bool HandleDatagram(const pipeline::HandoverHeader& header, std::span<const std::byte> payload,
                      pipeline::Pipeline& pipeline) override;

 private:
  static constexpr uint64_t kClosed = uint64_t{1} << 32;
  static constexpr uint64_t kAccepted = kClosed + 1;

  const CipherKey key_;
  const std::shared_ptr<const pipeline::BlockTable> blocks_;
  const RowCounts row_counts_;
  const std::shared_ptr<std::atomic<bool>> activation_;
  const std::function<TimePoint()> read_clock_;
  // kClosed, kAccepted, or the index of the chunk for which the gate is open.
  std::atomic<uint64_t> state_ = kClosed;
  std::atomic<TimePoint> activation_time_ = TimePoint::max();
};

}  // namespace capsule::memory
