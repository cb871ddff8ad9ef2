#include "port/link.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include "base/file_size_limit.h"

namespace capsule::port {
namespace {

constexpr int kSeals = F_SEAL_SHRINK | F_SEAL_GROW | F_SEAL_SEAL;

RingMemory GetRing(LinkMemory& memory, size_t index, const LinkDescription& description) {
  return {memory.data[index], description.first_stamp};
}

}  // namespace

void LinkMemoryDeleter::operator()(LinkMemory* memory) const { munmap(memory, sizeof(*memory)); }

FileDescriptor CreateLinkMemory() {
  absl::StatusOr<FileDescriptor> file = CreateMemoryFile("capsule-link", sizeof(LinkMemory));
  const bool is_sealed = file.ok() && fcntl(file->get(), F_ADD_SEALS, kSeals) == 0;
  return is_sealed ? *std::move(file) : FileDescriptor();
}

LinkMapping MapLinkMemory(const FileDescriptor& file) {
  const int seals = fcntl(file.get(), F_GET_SEALS);
  struct stat status = {};
  if (seals < 0 || (seals & kSeals) != kSeals || fstat(file.get(), &status) != 0 ||
      status.st_size != sizeof(LinkMemory)) {
    return nullptr;
  }
  void* start =
      mmap(nullptr, sizeof(LinkMemory), PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0);
  return LinkMapping(start == MAP_FAILED ? nullptr : static_cast<LinkMemory*>(start));
}

Link::Link(Side side, Address peer, const LinkDescription& description, LinkMapping mapping,
           TimePoint now)
    : reader(GetRing(*mapping, side == Side::kOfferer ? 1 : 0, description)),
      peer(peer),
      tenant_id(description.tenant_id),
      writer(GetRing(*mapping, side == Side::kOfferer ? 0 : 1, description)),
      memory(std::move(mapping)),
      creation_time(now),
      activity_time(now) {}

void Link::UpdateState() {
  if (state == State::kUnattached && IsAttached()) state = State::kOpen;
  if (state == State::kStalled && writer.IsConsumed(checked_write_count)) state = State::kOpen;
}

void Link::Close() {
  state = State::kClosed;
  for (std::byte* data : memory->data) RingMemory{data, 0}.control().is_closed = 1;
  if (is_readable) reader.Close();
}

void Link::DiscardFrames() {
  constexpr size_t kPageBytes = alignof(LinkMemory);
  for (std::byte* data : memory->data)
    madvise(data + kPageBytes, kRingBytes - kPageBytes, MADV_REMOVE);
}

}  // namespace capsule::port
