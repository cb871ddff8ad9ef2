#include "services/pin_scanner.h"

#include <fmt/format.h>

#include "client_limits/limits.h"
#include "services/load_balancer_layout.h"
#include "services/tables.h"

namespace capsule::services {
namespace {

constexpr Duration kOverduePoolRetryDelay = 16 * kPinScanStartDelay;

enum RowWord : uint8_t { kGeneration, kTime, kFirstWay, kSecondWay = 6, kRowWordCount = 10 };
enum WayWord : uint8_t { kRowCount, kFlowHash, kDeadline, kBackend };

const Program& GetReadRowProgram() {
  return GetSharedProgram(fmt::format(R"({}
    .argument index
    .result   generation, now, first[4], second[4]
      time now
      rows first.0, first_flow
      rows second.0, second_claim
      read generation, pool[{}]
      jge  index, first.0, read_second
      read first.1, first_flow[index], 3
    read_second:
      jge  index, second.0, done
      read second.2, second_deadline[index]
      read second.1, second_flow[index]
      read second.3, second_backend[index]
    done:
      reply)",
                                      kLoadBalancerDeclarations, kPoolSlotCount));
}

}  // namespace

void PinScanner::SetTarget(uint32_t epoch, uint64_t pool_version, uint64_t scan_number) {
  if (epoch == epoch_ && pool_version == pool_version_ && scan_number == scan_number_) return;
  scan_number_ = scan_number;
  epoch_ = epoch;
  pool_version_ = pool_version;
  progress_ = {};
  retry_delay_ = {};
  next_read_time_ = Clock::now() + kPinScanStartDelay;
}

std::optional<ScannedPins> PinScanner::ReadRows(const Allocation& allocation, Channel& channel) {
  const Program& program = GetReadRowProgram();
  const TimePoint send_time = Clock::now();
  // A whole batch can exceed the burst of a low packet rate.
  const uint32_t batch_size = retry_delay_ > Duration() ? 1 : kPinScanBatchSize;
  const Word end_row = std::min(progress_.next_row + batch_size, progress_.row_count);
  Word row = progress_.next_row;
  while (row < end_row &&
         channel.Submit(allocation, program, {.arguments = {&row, 1}, .idempotent = true})) {
    ++row;
  }
  lacks_pool_ = false;
  bool has_failed = false;
  bool is_throttled = false;
  while (channel.GetPendingCount() > 0) {
    for (const Completion& completion : channel.Poll(std::chrono::seconds(1))) {
      is_throttled |= completion.outcome == Outcome::kThrottled;
      has_failed = has_failed || !RecordReply(completion, send_time);
    }
  }
  if (is_throttled) {
    throttling_delay_ = std::clamp(4 * throttling_delay_, kPinScanStartDelay, kMaxPinScanInterval);
  }
  retry_delay_ = has_failed ? std::clamp(2 * retry_delay_, kPinScanStartDelay, kMaxPinScanInterval)
                            : Duration();
  next_read_time_ = Clock::now() + std::max(retry_delay_, throttling_delay_);
  if (has_failed) return std::nullopt;
  progress_.next_row = row;
  if (row < progress_.row_count) return std::nullopt;
  throttling_delay_ /= 2;
  return std::exchange(progress_, {}).pins;
}

bool PinScanner::IsPoolOverdue() const {
  return lacks_pool_ && retry_delay_ >= kOverduePoolRetryDelay;
}

bool PinScanner::CanContinueWith(const std::array<Word, 3>& layout) const {
  if (progress_.next_row == 0 || layout == progress_.layout) return true;
  const auto [version, first_count, second_count] = progress_.layout;
  // Growth moves pins only to the added rows. A skipped version may have been a shrink.
  const bool has_grown =
      layout[0] - version <= 1 && layout[1] >= first_count && layout[2] >= second_count;
  const Word end_row = std::min(progress_.next_row + kPinScanBatchSize, progress_.row_count);
  return has_grown && end_row <= std::min(first_count, second_count);
}

bool PinScanner::RecordReply(const Completion& completion, TimePoint send_time) {
  const std::span<const Word> words = completion.results;
  if (completion.outcome != Outcome::kReplied || completion.epoch != epoch_ ||
      words.size() != kRowWordCount) {
    return false;
  }
  // Until the update is complete, an earlier pool can pin a flow in a row that has been read.
  lacks_pool_ = words[kGeneration] < GetPoolGeneration(pool_version_);
  if (lacks_pool_) return false;
  const std::array<Word, 3> layout = {completion.version, words[kFirstWay], words[kSecondWay]};
  if (!CanContinueWith(layout)) {
    progress_ = {};
    return false;
  }
  progress_.layout = layout;
  for (const auto way : {words.subspan(kFirstWay), words.subspan(kSecondWay)}) {
    progress_.row_count = std::max<uint32_t>(progress_.row_count, way[kRowCount]);
    if (way[kBackend] == 0 || way[kBackend] > kMaxEndpoints || way[kDeadline] < words[kTime]) {
      continue;
    }
    const std::chrono::microseconds lifetime(std::min<Word>(
        way[kDeadline] - words[kTime], kMaxIdleTimeout / std::chrono::microseconds(1)));
    progress_.pins[way[kFlowHash]] = {static_cast<uint32_t>(way[kBackend] - 1),
                                      send_time + ShortenByClockDrift(lifetime)};
  }
  return true;
}

}  // namespace capsule::services
