#include "dataplane/flood_detector.h"

#include <algorithm>
#include <cstring>
#include <utility>

#include "pipeline/handover.h"

namespace capsule::dataplane {
namespace {

constexpr uint64_t kFirstInvalidTokenId = uint64_t{1} << 32;
// Of a datagram that the filter never steers. It counts toward the window but forms no class.
constexpr uint64_t kNoSenderId = UINT64_MAX;

// For a datagram in which FindFirstTarget finds nothing.
uint64_t GetSenderIdWithoutTarget(std::span<const std::byte> datagram) {
  wire::DatagramHeader header;
  if (datagram.size() < sizeof(header)) return kMalformedSenderId;
  std::memcpy(&header, datagram.data(), sizeof(header));
  const std::span<const std::byte> records = datagram.subspan(sizeof(header));
  if (header.magic == pipeline::kHandoverMagic) return kNoSenderId;
  if (header.magic != wire::kMagic) return kMalformedSenderId;
  const bool has_token_bytes = header.part == wire::DatagramPart::kWhole &&
                               records.size() >= sizeof(wire::RequestHeader) + sizeof(wire::Target);
  return has_token_bytes ? kUnknownTokensSenderId : kNoSenderId;
}

// Returns the tenant ID if the token of `target` has the prefix of its allocation's token.
std::optional<uint32_t> FindTenantId(const wire::Target& target,
                                     const pipeline::Pipeline& pipeline) {
  const pipeline::Bounds* bounds = pipeline.FindBounds(target.allocation_id);
  if (bounds == nullptr || GetTokenPrefix(bounds->access->token) != GetTokenPrefix(target.token)) {
    return std::nullopt;
  }
  return bounds->tenant_id;
}

}  // namespace

std::optional<KnownTokens> ListKnownTokens(const pipeline::Pipeline& pipeline) {
  KnownTokens prefixes;
  for (const pipeline::AllocationEntry& entry : pipeline.allocations()) {
    const auto& replaced_tokens = entry.bounds.access->replaced_tokens;
    if (prefixes.size() + 1 + replaced_tokens.size() > kMaxKnownTokenCount) return std::nullopt;
    prefixes.push_back(GetTokenPrefix(entry.bounds.token));
    for (const auto& replaced : replaced_tokens) prefixes.push_back(GetTokenPrefix(replaced.token));
  }
  return prefixes;
}

std::optional<FloodClass> FindMergedFlood(std::span<const wire::Datagram> datagrams,
                                          const pipeline::Pipeline& pipeline) {
  constexpr size_t kSampleCount = 8;
  std::optional<FloodClass> result;
  if (datagrams.size() < kSampleCount) return result;
  std::array<uint64_t, kSampleCount> sender_ids;
  for (size_t index = 0; index < kSampleCount; ++index) {
    const std::span bytes = datagrams[index * datagrams.size() / kSampleCount].bytes;
    const wire::Target* target = FindFirstTarget(bytes);
    sender_ids[index] = target == nullptr                 ? GetSenderIdWithoutTarget(bytes)
                        : FindTenantId(*target, pipeline) ? kNoSenderId
                                                          : kUnknownTokensSenderId;
  }
  for (const uint64_t sender_id : {kMalformedSenderId, kUnknownTokensSenderId}) {
    if (std::cmp_greater_equal(std::ranges::count(sender_ids, sender_id), kSampleCount / 4)) {
      result.emplace().sender_id = sender_id;
      result->max_message_bytes = UINT32_MAX;
      break;
    }
  }
  return result;
}

std::optional<FloodClass> FloodDetector::AddBacklog(std::span<const wire::Datagram> datagrams,
                                                    const pipeline::Pipeline& pipeline) {
  for (const wire::Datagram& datagram : datagrams) {
    samples_[sample_count_++] = MakeSample(datagram.bytes, pipeline);
    if (sample_count_ == kWindowDatagramCount) {
      sample_count_ = 0;
      ++window_count_;
      return EvaluateWindow();
    }
  }
  return std::nullopt;
}

FloodDetector::Sample FloodDetector::MakeSample(std::span<const std::byte> datagram,
                                                const pipeline::Pipeline& pipeline) {
  const wire::Target* target = FindFirstTarget(datagram);
  if (target == nullptr) {
    const uint64_t sender_id = GetSenderIdWithoutTarget(datagram);
    return {sender_id,
            sender_id == kMalformedSenderId ? UINT32_MAX : static_cast<uint32_t>(datagram.size()),
            0};
  }
  const uint32_t prefix = GetTokenPrefix(target->token);
  const std::optional<uint32_t> tenant_id = FindTenantId(*target, pipeline);
  return {tenant_id ? *tenant_id : kFirstInvalidTokenId + prefix,
          static_cast<uint32_t>(datagram.size()), prefix};
}

std::optional<FloodClass> FloodDetector::EvaluateWindow() {
  if (std::optional<FloodClass> result = FindHeavyClass()) return result;
  for (Sample& sample : samples_) {
    if (sample.sender_id >= kFirstInvalidTokenId && sample.sender_id < kUnknownTokensSenderId) {
      sample.sender_id = kUnknownTokensSenderId;
    }
  }
  std::optional<FloodClass> result = FindHeavyClass();
  if (result) result->token_prefixes.clear();
  return result;
}

std::optional<FloodClass> FloodDetector::FindHeavyClass() {
  std::ranges::sort(samples_, {}, [](const Sample& sample) {
    return std::pair(sample.sender_id, sample.message_bytes);
  });
  std::span<const Sample> heaviest;
  for (auto* first = samples_.begin();
       first != samples_.end() && first->sender_id != kNoSenderId;) {
    auto* const last =
        std::ranges::upper_bound(first, samples_.end(), first->sender_id, {}, &Sample::sender_id);
    if (std::cmp_greater(last - first, heaviest.size())) heaviest = {first, last};
    first = last;
  }
  const uint32_t share_divisor = window_count_ < kLongBacklogWindowCount ? 2 : 8;
  if (heaviest.size() < kWindowDatagramCount / share_divisor) return std::nullopt;
  FloodClass result;
  result.sender_id = heaviest.front().sender_id;
  for (const Sample& sample : heaviest) result.AddTokenPrefix(sample.token_prefix);
  // The 90th percentile leaves out the occasional batch that starts with one of the tokens.
  result.max_message_bytes = heaviest[heaviest.size() * 9 / 10].message_bytes;
  return result;
}

}  // namespace capsule::dataplane
