#include "memory/handover.h"

#include <array>
#include <cstring>
#include <utility>

#include "base/check.h"
#include "memory/delta.h"

namespace capsule::memory {

using pipeline::HandoverHeader;

HandoverEncoder::HandoverEncoder(const CipherKey& key)
    : key_(key),
      buffer_(sizeof(HandoverHeader) + kMaxHandoverWords * sizeof(Word) + kCipherTagBytes) {}

void HandoverEncoder::Encode(const HandoverHeader& header, std::span<const Word> delta) {
  CAPSULE_CHECK(size_ == 0, "the key has already encrypted a datagram of {} bytes", size_);
  if (delta.size() > kMaxHandoverWords) return;
  size_ = sizeof(header) + delta.size_bytes() + kCipherTagBytes;
  std::memcpy(buffer_.data(), &header, sizeof(header));
  EncryptOnce(key_, std::span(buffer_).first(sizeof(header)), std::as_bytes(delta),
              std::span(buffer_).first(size_).subspan(sizeof(header)));
}

HandoverGate::HandoverGate(const CipherKey& key, std::shared_ptr<const pipeline::BlockTable> blocks,
                           const RowCounts& row_counts,
                           std::shared_ptr<std::atomic<bool>> activation,
                           std::function<TimePoint()> read_clock)
    : key_(key),
      blocks_(std::move(blocks)),
      row_counts_(row_counts),
      activation_(std::move(activation)),
      read_clock_(std::move(read_clock)) {}

bool HandoverGate::Close() {
  uint64_t state = state_;
  while (state != kAccepted && !state_.compare_exchange_weak(state, kClosed)) {
  }
  return state != kAccepted;
}

bool HandoverGate::HandleDatagram(const HandoverHeader& header, std::span<const std::byte> payload,
                                  pipeline::Pipeline& pipeline) {
  uint64_t state = state_;
  const size_t word_count = (payload.size() - kCipherTagBytes) / sizeof(Word);
  if (state >= kClosed || state != header.chunk_index || word_count > kMaxHandoverWords ||
      payload.size() != word_count * sizeof(Word) + kCipherTagBytes) {
    return false;
  }
  std::array<Word, kMaxHandoverWords> buffer;
  const std::span delta = std::span(buffer).first(word_count);
  if (!DecryptOnce(key_, std::as_bytes(std::span(&header, 1)), payload,
                   std::as_writable_bytes(delta)) ||
      !ValidateDelta(delta, *blocks_, row_counts_).ok()) {
    return false;
  }
  if (!state_.compare_exchange_strong(state, kAccepted)) return false;
  WriteDelta(delta, *blocks_, pipeline.memory());
  *activation_ = true;
  activation_time_ = read_clock_();
  return true;
}

}  // namespace capsule::memory
