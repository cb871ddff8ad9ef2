// Storage for the datagrams of one receive, from the kernel and from rings.
#pragma once

#include <netinet/in.h>
#include <sys/socket.h>

#include <algorithm>
#include <cstddef>
#include <cstring>
#include <memory>
#include <span>
#include <vector>

#include "base/timing.h"
#include "base/words.h"
#include "wire/reader.h"

namespace capsule::wire {

// For Datagram::arrival_time_ns.
inline uint32_t TruncateTime(TimePoint time) {
  return time.time_since_epoch() / std::chrono::nanoseconds(1);
}

// One per thread is enough, however many sockets the thread reads. Pages are touched as they fill.
class ReceiveBuffer {
 public:
  static constexpr size_t kCopyBytes = 128 << 10;

  // A message is what one send of the peer produced: up to 64 KiB.
  explicit ReceiveBuffer(size_t max_message_count = 32);

  // Touches the first `byte_count` bytes of each message, at most 64 KiB. Requires IsEmpty().
  void Prefault(size_t byte_count);

  // For the next receives. Requires 1 <= message_limit <= max_message_count, which is the default.
  void set_message_limit(size_t message_limit) { message_limit_ = message_limit; }

  void Clear() {
    if (message_count_ > 0) ResetHeaders();
    datagrams_.clear();
    copied_bytes_ = 0;
  }
  // Makes IsFull() true.
  void MarkFull() { copied_bytes_ = kCopyBytes; }
  bool CanAddCopy() const { return copied_bytes_ + kMaxDatagramBytes <= kCopyBytes; }
  // Requires CanAddCopy() and at most kMaxDatagramBytes.
  void AddCopy(const Datagram& datagram) {
    std::byte* copy = storage_.get() + copied_bytes_;
    const size_t size = datagram.bytes.size();
    CopyBytes(datagram.bytes, copy);
    datagrams_.push_back({datagram.peer, {copy, size}, datagram.arrival_time_ns});
    copied_bytes_ += (size / kCopyAlignment + 1) * kCopyAlignment;
  }
  // The bytes must stay valid until the buffer is cleared or no longer read.
  void AddReference(const Datagram& datagram) { datagrams_.push_back(datagram); }
  // Moves the first `count` datagrams behind the others.
  void RotateDatagrams(size_t count) {
    std::ranges::rotate(datagrams_, datagrams_.begin() + count);
  }
  void RemoveLastDatagram() { datagrams_.pop_back(); }
  // Calls `predicate` once for each datagram, in order.
  template <typename Predicate>
  void RemoveDatagrams(Predicate predicate) {
    std::erase_if(datagrams_, predicate);
  }

  std::span<const Datagram> datagrams() const { return datagrams_; }
  // The IP of this host that one of datagrams() was sent to. 0 unless the kernel delivered it to a
  // socket with EnableLocalIps.
  uint32_t FindLocalIp(const Datagram& datagram);
  // True if the last receive reached a limit, so more may be queued.
  bool IsFull() const { return message_count_ == message_limit_ || !CanAddCopy(); }
  // These count what the kernel delivered.
  bool IsEmpty() const { return message_count_ == 0; }
  size_t message_count() const { return message_count_; }
  size_t datagram_count() const { return datagram_count_; }

 private:
  friend class UdpSocket;

  static constexpr size_t kCopyAlignment = 64;

  struct Message {
    iovec data;
    sockaddr_in source;
    alignas(cmsghdr) std::byte control[CMSG_SPACE(sizeof(int)) + CMSG_SPACE(sizeof(timespec)) +
                                       CMSG_SPACE(sizeof(in_pktinfo))];
  };

  // Restores the lengths that the last receive overwrote.
  void ResetHeaders();
  // Splits the first `message_count` messages into datagrams.
  void Split(size_t message_count);

  std::vector<Datagram> datagrams_;
  // The copies, then the messages.
  std::unique_ptr<std::byte[]> storage_;
  uint32_t copied_bytes_ = 0;
  uint32_t message_limit_;
  uint32_t message_count_;
  uint32_t datagram_count_ = 0;
  std::vector<Message> messages_;
  std::vector<mmsghdr> headers_;
};

}  // namespace capsule::wire
