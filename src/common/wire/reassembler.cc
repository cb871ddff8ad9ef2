#include "wire/reassembler.h"

#include <algorithm>

namespace capsule::wire {

const RequestHeader* FindRequestInFragment(std::span<const std::byte> fragment) {
  if (FindDatagramHeader(fragment)->part != DatagramPart::kFirstFragment) return nullptr;
  size_t offset = sizeof(FragmentHeader);
  const auto get_type = [&] { return static_cast<RecordType>(fragment[offset]); };
  if (get_type() == RecordType::kSender) offset += sizeof(SenderRecord);
  if (get_type() == RecordType::kProgram) {
    offset += reinterpret_cast<const isa::ProgramHeader*>(&fragment[offset])->GetProgramBytes();
  }
  if (offset + sizeof(RequestHeader) + sizeof(Target) > fragment.size()) return nullptr;
  const bool is_request = get_type() == RecordType::kCapsule || get_type() == RecordType::kRelay;
  return is_request ? reinterpret_cast<const RequestHeader*>(&fragment[offset]) : nullptr;
}

std::span<const std::byte> Reassembler::AddFragment(const Datagram& fragment) {
  const auto& header = *reinterpret_cast<const FragmentHeader*>(fragment.bytes.data());
  const auto make_key = [&](DatagramPart part) {
    return Key{header.id, PackAddress(fragment.peer) << 8 | static_cast<Word>(part)};
  };
  const bool is_first = header.datagram.part == DatagramPart::kFirstFragment;
  const auto body = fragment.bytes.first(header.datagram.size).subspan(sizeof(header));
  const std::span keys = std::span(storage_->keys).first(touched_count_);
  const auto other_key = std::ranges::find(
      keys, make_key(is_first ? DatagramPart::kSecondFragment : DatagramPart::kFirstFragment));
  if (other_key == keys.end()) {
    StoreFragment(make_key(header.datagram.part), body);
    return {};
  }
  *other_key = {};
  const Fragment& other = storage_->fragments[other_key - keys.begin()];
  const std::span<const std::byte> other_body(other.body.data(), other.size);
  std::byte* const start = storage_->datagram.data();
  std::byte* end = start + sizeof(DatagramHeader);
  end = std::ranges::copy(is_first ? body : other_body, end).out;
  end = std::ranges::copy(is_first ? other_body : body, end).out;
  new (start) DatagramHeader{.size = static_cast<uint16_t>(end - start)};
  return {start, end};
}

size_t Reassembler::SelectEvictedSlot(const Key& key) {
  constexpr ptrdiff_t kMaxCountPerSource = kCapacity / 4;
  const auto has_same_source = [&](const Key& other) {
    return other.source_and_part >> 8 == key.source_and_part >> 8;
  };
  const bool evicts_own =
      std::ranges::count_if(storage_->keys, has_same_source) >= kMaxCountPerSource;
  while (evicts_own && !has_same_source(storage_->keys[eviction_count_ % kCapacity]))
    ++eviction_count_;
  return eviction_count_++ % kCapacity;
}

void Reassembler::StoreFragment(const Key& key, std::span<const std::byte> body) {
  const std::span keys = std::span(storage_->keys).first(touched_count_);
  size_t index = std::ranges::find(keys, Key{}) - keys.begin();
  if (index == kCapacity) {
    index = SelectEvictedSlot(key);
  } else if (index == touched_count_) {
    ++touched_count_;
  }
  storage_->keys[index] = key;
  storage_->fragments[index].size = body.size();
  std::ranges::copy(body, storage_->fragments[index].body.begin());
}

}  // namespace capsule::wire
