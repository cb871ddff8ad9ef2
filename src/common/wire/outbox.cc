#include "wire/outbox.h"

#include <algorithm>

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

void Outbox::Prefault(size_t destination_count, size_t byte_count) {
  for (SendBuffer& buffer : std::span(buffers_).first(destination_count)) {
    buffer.Prefault(byte_count);
  }
}

void Outbox::AddControlRequest(Address destination, const RequestHeader& header,
                               const Target& target, std::span<const Word> arguments,
                               std::span<const std::byte> payload) {
  const size_t record_bytes =
      GetRecordBytes<RequestHeader>(kTargetWords + arguments.size(), payload.size());
  SendBuffer& buffer = MakeRoom(PackAddress(destination), record_bytes);
  buffer.AppendControlRequest(header, target, arguments, payload);
}

void Outbox::AddVersionRefusal(Address destination, uint64_t request_id) {
  AddReply(destination, {.status = ReplyStatus::kUnsupportedVersion, .request_id = request_id}, {});
  FindOrOpenBuffer(PackAddress(destination)).SetVersion(kRetiredVersion);
}

void Outbox::Flush() {
  if (open_count_ == 0) return;
  sink_.Send(std::span(buffers_).first(open_count_));
  for (; open_count_ > 0; --open_count_) slots_[slot_indexes_[open_count_ - 1]] = {};
  next_index_ = 0;
}

void Outbox::FlushNext(size_t destination_count) {
  const std::span buffers = std::span(buffers_).first(open_count_);
  if (open_count_ - std::ranges::count_if(buffers, &SendBuffer::empty) <= destination_count) {
    return Flush();
  }
  while (buffers[next_index_ %= open_count_].empty()) ++next_index_;
  const size_t first_index = next_index_;
  for (; next_index_ < open_count_ && destination_count > 0; ++next_index_) {
    if (!buffers[next_index_].empty()) --destination_count;
  }
  SendAndClear(buffers.first(next_index_).subspan(first_index));
}

SendBuffer& Outbox::MakeRoom(Word key, size_t record_bytes) {
  SendBuffer& buffer = FindOrOpenBuffer(key);
  while (!buffer.MakeRoom(record_bytes)) SendAndClear({&buffer, 1});
  return buffer;
}

void Outbox::SendAndClear(std::span<SendBuffer> buffers) {
  sink_.Send(buffers);
  for (SendBuffer& buffer : buffers) buffer.Clear();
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
