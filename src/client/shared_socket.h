// The socket of a channel, or of several channels on different threads.
#pragma once

#include <array>
#include <atomic>
#include <cstring>
#include <memory>
#include <mutex>
#include <vector>

#include "base/spin_lock.h"
#include "client/capsule_slot.h"
#include "wire/udp_socket.h"

namespace capsule::client {

// Copies of datagrams, back to back.
class DatagramList {
 public:
  // Requires at most kMaxDatagramBytes.
  void Add(const wire::Datagram& datagram) {
    const Word header = wire::PackAddress(datagram.peer) << kSizeBits | datagram.bytes.size();
    const size_t offset = word_count_;
    word_count_ += GetWordCount(header);
    if (words_.size() < word_count_) words_.resize(word_count_);
    words_[offset] = header;
    std::memcpy(words_.data() + offset + 1, datagram.bytes.data(), datagram.bytes.size());
  }

  // Appends views, which are valid until the next Add.
  void ListDatagrams(std::vector<wire::Datagram>& datagrams) const {
    // Another core has written them, and parsing would wait for one cache line after another.
    for (size_t offset = 0; offset < word_count_; offset += 8) __builtin_prefetch(&words_[offset]);
    for (size_t offset = 0; offset < word_count_; offset += GetWordCount(words_[offset])) {
      const auto rest = std::as_bytes(std::span(words_).subspan(offset + 1));
      datagrams.push_back(
          {wire::UnpackAddress(words_[offset] >> kSizeBits), rest.first(GetSize(words_[offset]))});
    }
  }

  // Keeps the memory.
  void Clear() { word_count_ = 0; }
  size_t GetByteCount() const { return word_count_ * sizeof(Word); }

 private:
  static constexpr int kSizeBits = 16;

  static size_t GetSize(Word header) { return header % (1 << kSizeBits); }
  static size_t GetWordCount(Word header) {
    return 1 + (GetSize(header) + sizeof(Word) - 1) / sizeof(Word);
  }

  // For each datagram, a header with its source and size, then its bytes.
  std::vector<Word> words_;
  size_t word_count_ = 0;
};

// Datagrams that other channels received for one channel. Thread-safe.
class alignas(64) Inbox {
 public:
  // A full inbox drops them, as a full socket does.
  void Add(std::span<const wire::Datagram> datagrams) {
    const std::scoped_lock lock(lock_);
    if (datagrams_.GetByteCount() >= kMaxByteCount) return;
    for (const wire::Datagram& datagram : datagrams) datagrams_.Add(datagram);
    is_empty_.store(false, std::memory_order_relaxed);
  }

  bool IsEmpty() const { return is_empty_.load(std::memory_order_relaxed); }

  // Replaces the contents of `datagrams`, and keeps its memory for later ones.
  void TakeAll(DatagramList& datagrams) {
    datagrams.Clear();
    const std::scoped_lock lock(lock_);
    std::swap(datagrams, datagrams_);
    is_empty_.store(true, std::memory_order_relaxed);
  }

 private:
  static constexpr size_t kMaxByteCount = 12 << 20;

  std::atomic<bool> is_empty_ = true;
  SpinLock lock_;
  DatagramList datagrams_;
};

struct SharedSocket {
  explicit SharedSocket(std::unique_ptr<wire::UdpSocket> socket) : socket(std::move(socket)) {}

  const std::unique_ptr<wire::UdpSocket> socket;
  std::atomic<uint32_t> channel_count = 1;
  // By the channel's index, which its request IDs carry.
  std::array<Inbox, kMaxChannelsPerSocket> inboxes;
};

}  // namespace capsule::client
