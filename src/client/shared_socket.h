// The socket of a channel, or of several channels on different threads.
#pragma once

#include <array>
#include <atomic>
#include <cstring>
#include <memory>
#include <mutex>
#include <vector>

#include "client/capsule_slot.h"
#include "wire/udp_socket.h"

namespace capsule::client {

// Datagrams that other channels received for one channel. Thread-safe.
class alignas(64) Inbox {
 public:
  struct Entry {
    // Leaves `words` uninitialized.
    explicit Entry(const wire::Datagram& datagram)
        : peer(datagram.peer), size(datagram.bytes.size()) {
      std::memcpy(words.data(), datagram.bytes.data(), size);
    }
    wire::Datagram GetDatagram() const {
      return {peer, std::as_bytes(std::span(words)).first(size)};
    }

    Address peer;
    size_t size;
    std::array<Word, kMaxDatagramBytes / sizeof(Word)> words;
  };

  // Requires at most kMaxDatagramBytes. A full inbox drops the datagram, as a full socket does.
  void Add(const wire::Datagram& datagram) {
    const std::scoped_lock lock(mutex_);
    if (entries_.size() < kMaxEntryCount) entries_.emplace_back(datagram);
    is_empty_.store(false, std::memory_order_relaxed);
  }

  bool IsEmpty() const { return is_empty_.load(std::memory_order_relaxed); }

  // Replaces the contents of `entries`, and keeps its capacity for later datagrams.
  void TakeAll(std::vector<Entry>& entries) {
    entries.clear();
    const std::scoped_lock lock(mutex_);
    entries.swap(entries_);
    is_empty_.store(true, std::memory_order_relaxed);
  }

 private:
  static constexpr size_t kMaxEntryCount = 8192;

  std::atomic<bool> is_empty_ = true;
  std::mutex mutex_;
  std::vector<Entry> entries_;
};

struct SharedSocket {
  explicit SharedSocket(std::unique_ptr<wire::UdpSocket> socket) : socket(std::move(socket)) {}

  const std::unique_ptr<wire::UdpSocket> socket;
  std::atomic<uint32_t> channel_count = 1;
  // By the channel's index, which its request IDs carry.
  std::array<Inbox, kMaxChannelsPerSocket> inboxes;
};

}  // namespace capsule::client
