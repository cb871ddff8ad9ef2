#include "wire/outbox.h"

namespace capsule::wire {

void Outbox::Flush() {
  if (open_count_ == 0) return;
  sink_.Send(std::span(buffers_).first(open_count_));
  open_count_ = 0;
  slots_.fill(0);
}

SendBuffer& Outbox::OpenBuffer(Address destination, size_t slot) {
  if (open_count_ == kMaxDestinations) {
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
