#include "wire/outbox.h"

#include "base/check.h"

namespace capsule::wire {

Outbox::Outbox(DatagramSink& sink, size_t destination_count) : sink_(sink) {
  CAPSULE_CHECK(destination_count >= 1 && destination_count <= kMaxDestinations,
                "destination_count is {}", destination_count);
  // One allocation, whose pages stay untouched. One for each buffer would grow the heap each time,
  // under a lock that stalls the page faults of the process's other threads.
  constexpr size_t kBufferBytes = kMaxDatagramsPerSend * kMaxDatagramBytes;
  const std::shared_ptr<std::byte[]> storage =
      std::make_unique_for_overwrite<std::byte[]>(destination_count * kBufferBytes);
  buffers_.reserve(destination_count);
  for (size_t index = 0; index < destination_count; ++index) {
    buffers_.emplace_back(std::shared_ptr<std::byte[]>(storage, &storage[index * kBufferBytes]));
  }
}

void Outbox::Flush() {
  if (open_count_ == 0) return;
  sink_.Send(std::span(buffers_).first(open_count_));
  open_count_ = 0;
  slots_.fill(0);
}

SendBuffer& Outbox::OpenBuffer(Address destination, size_t slot) {
  if (open_count_ == buffers_.size()) {
    Flush();
    slot = GetFirstSlot(PackAddress(destination));
  }
  SendBuffer& buffer = buffers_[open_count_++];
  slots_[slot] = open_count_;
  buffer.Clear();
  buffer.set_destination(destination);
  return buffer;
}

}  // namespace capsule::wire
