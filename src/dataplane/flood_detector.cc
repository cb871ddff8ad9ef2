#include "dataplane/flood_detector.h"

#include <algorithm>
#include <utility>

namespace capsule::dataplane {

std::optional<FloodClass> FloodDetector::AddBacklog(std::span<const wire::Datagram> datagrams) {
  for (const wire::Datagram& datagram : datagrams) {
    const std::optional<uint32_t> token_prefix = ReadTokenPrefix(datagram.bytes);
    // A datagram without a request counts toward the window, but for no class.
    samples_[sample_count_++] =
        token_prefix ? FloodClass{*token_prefix, static_cast<uint32_t>(datagram.bytes.size())}
                     : FloodClass{};
    if (sample_count_ == kWindowDatagramCount) {
      sample_count_ = 0;
      ++window_count_;
      return FindHeavyClass();
    }
  }
  return std::nullopt;
}

std::optional<FloodClass> FloodDetector::FindHeavyClass() {
  std::ranges::sort(samples_, {}, [](const FloodClass& sample) {
    return uint64_t{sample.token_prefix} << 32 | sample.max_message_bytes;
  });
  std::span<const FloodClass> heaviest;
  for (auto first = samples_.begin(); first != samples_.end();) {
    const auto last = std::ranges::upper_bound(first, samples_.end(), first->token_prefix, {},
                                               &FloodClass::token_prefix);
    if (std::cmp_greater(last - first, heaviest.size())) heaviest = {first, last};
    first = last;
  }
  const uint32_t share_divisor = window_count_ < kLongBacklogWindowCount ? 2 : 8;
  if (heaviest.size() < kWindowDatagramCount / share_divisor) return std::nullopt;
  // The 90th percentile of the sizes, which leaves out the occasional batch that the token leads.
  const FloodClass result = heaviest[heaviest.size() * 9 / 10];
  return result.max_message_bytes > 0 ? std::optional(result) : std::nullopt;
}

}  // namespace capsule::dataplane
