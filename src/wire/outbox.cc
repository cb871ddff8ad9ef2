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
  for (; open_count_ > 0; --open_count_) slots_[slot_indexes_[open_count_ - 1]] = {};
}

SendBuffer& Outbox::FindOrOpenBuffer(Word key) {
  size_t index = GetFirstSlot(key);
  for (; slots_[index].buffer != nullptr; index = (index + 1) % kSlotCount) {
    if (slots_[index].key == key) return *slots_[index].buffer;
  }
  if (open_count_ == buffers_.size()) {
    Flush();
    index = GetFirstSlot(key);
  }
  slot_indexes_[open_count_] = index;
  SendBuffer& buffer = buffers_[open_count_++];
  slots_[index] = {key, &buffer};
  buffer.Clear();
  buffer.set_destination(UnpackAddress(key));
  return buffer;
}

}  // namespace capsule::wire
