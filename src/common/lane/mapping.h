// The memory file of a lane, and its mapping.
#pragma once

#include <memory>

#include "base/file.h"
#include "lane/ring.h"

namespace capsule::lane {

// Returns a memfd that nobody can resize, or a closed descriptor.
FileDescriptor CreateLaneFile();

class Mapping {
 public:
  // The LaneMemory starts at one of this many offsets in its file, so that the same fields of
  // different lanes fall into different cache sets.
  static constexpr uint32_t kOffsetCount = 32;

  Mapping() = default;
  // Stays unmapped unless `file` is a result of CreateLaneFile. An access to any other file could
  // fault or block.
  Mapping(const FileDescriptor& file, uint32_t offset_index);

  bool is_mapped() const { return start_ != nullptr; }
  // The rest requires is_mapped().
  LaneMemory& memory() const { return *memory_; }
  RingMemory to_switch() const { return {memory_->to_switch.data(), &memory_->to_switch_control}; }
  RingMemory to_tenant() const { return {memory_->to_tenant.data(), &memory_->to_tenant_control}; }

  // Maps the pages that a lane without a backlog uses.
  void Prefault() const;
  // Of the file, whoever has touched the pages.
  size_t CountResidentBytes() const;
  // Frees the file's pages, even if the peer keeps its mapping. They then read as zeros.
  void DiscardPages() const;
  // Copies the contents to `destination`, and maps that at this address.
  // Returns false, and keeps the present mapping, if the kernel refuses.
  bool MoveContents(Mapping destination);

 private:
  struct Unmapper {
    void operator()(std::byte* start) const;
  };

  std::unique_ptr<std::byte, Unmapper> start_;
  LaneMemory* memory_ = nullptr;
};

}  // namespace capsule::lane
