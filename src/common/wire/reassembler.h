// Joins the two fragments of a datagram that exceeds kMaxDatagramBytes.
#pragma once

#include <array>
#include <memory>
#include <span>

#include "wire/reader.h"

namespace capsule::wire {

// True if `datagram` is a well-formed fragment.
inline bool IsFragment(std::span<const std::byte> datagram) {
  const DatagramHeader* header = FindDatagramHeader(datagram);
  if (header == nullptr || header->part == DatagramPart::kWhole) [[likely]] {
    return false;
  }
  return header->version == kVersion && datagram.size() <= kMaxDatagramBytes &&
         (header->part == DatagramPart::kFirstFragment
              ? header->size == kMaxDatagramBytes
              : header->part == DatagramPart::kSecondFragment &&
                    header->size > sizeof(FragmentHeader));
}

// Requires IsFragment(fragment).
inline uint64_t GetFragmentId(std::span<const std::byte> fragment) {
  return reinterpret_cast<const FragmentHeader*>(fragment.data())->id;
}

// Requires IsFragment(fragment). Returns null unless it is a first fragment that has a request
// header with its target, after at most one program.
const RequestHeader* FindRequestInFragment(std::span<const std::byte> fragment);

// Keeps up to kCapacity fragments whose other half is missing. Allocates nothing after
// construction, and touches pages as they are needed. Not thread-safe.
class Reassembler {
 public:
  static constexpr size_t kCapacity = 256;

  // Requires IsFragment(fragment.bytes). Returns the whole datagram, which is valid until the next
  // call, or an empty span if the other fragment has not arrived.
  std::span<const std::byte> AddFragment(const Datagram& fragment);

 private:
  struct Key {
    uint64_t id;
    // The packed address of the source, then the DatagramPart. 0 in a free slot.
    Word source_and_part;

    bool operator==(const Key&) const = default;
  };

  struct Fragment {
    size_t size;
    std::array<std::byte, kMaxFragmentBodyBytes> body;
  };

  struct Storage {
    std::array<Key, kCapacity> keys;
    std::array<std::byte, kMaxReassembledBytes> datagram;
    std::array<Fragment, kCapacity> fragments;
  };

  // Returns the slot that a fragment with `key` displaces. A source that has many displaces its
  // own.
  size_t SelectEvictedSlot(const Key& key);
  void StoreFragment(const Key& key, std::span<const std::byte> body);

  const std::unique_ptr<Storage> storage_ = std::make_unique_for_overwrite<Storage>();
  // The slots from here on have never been used.
  size_t touched_count_ = 0;
  size_t eviction_count_ = 0;
};

}  // namespace capsule::wire
