#include "services/pin_scanner.h"

#include <fmt/format.h>

#include <bit>
#include <map>

#include "client_limits/limits.h"
#include "services/load_balancer_layout.h"
#include "services/tables.h"

namespace capsule::services {
namespace {

constexpr Duration kOverduePoolRetryDelay = 16 * kPinScanStartDelay;
constexpr uint64_t kEndPosition = uint64_t{1} << 32;

enum RowWord : uint8_t { kGeneration, kTime, kFirstWay, kSecondWay = 6, kRowWordCount = 10 };
enum WayWord : uint8_t { kRowCount, kFlowHash, kDeadline, kBackend };

const Program& GetReadRowProgram() {
  return GetSharedProgram(fmt::format(R"({}
    .argument hash
    .result   generation, now, first[4], second[4]
      time now
      rows first.0, first_flow
      rows second.0, second_claim
      row  index, first_flow, hash
      row  second_index, second_claim, hash
      read generation, pool[{}]
      read first.1, first_flow[index], 3
      read second.2, second_deadline[second_index]
      read second.1, second_flow[second_index]
      read second.3, second_backend[second_index]
      reply)",
                                      kLoadBalancerDeclarations, kPoolSlotCount));
}

Word GetPositionHash(uint64_t position) {
  Word hash = 0;
  for (int bit = 0; bit < 32; ++bit) hash = hash << 1 | (position >> bit & 1);
  return hash;
}

// The first position after the row that holds `position`.
uint64_t GetRowEndPosition(uint64_t position, uint32_t row_count) {
  const uint32_t unsplit_count = std::bit_floor(row_count);
  const bool is_split = GetPositionHash(position) % unsplit_count < row_count - unsplit_count;
  const uint64_t position_count = kEndPosition / unsplit_count / (is_split ? 2 : 1);
  return (position / position_count + 1) * position_count;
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
  uint64_t position = progress_.next_position;
  // The last capsule of a whole batch shows whether the tenant's other capsules are throttled too,
  // as by a switch of release 0.2.0.
  std::optional<uint64_t> foreground_position;
  for (uint32_t count = 0; count < batch_size && position < kEndPosition; ++count) {
    if (count + 1 == kPinScanBatchSize) foreground_position = position;
    const Word hash = GetPositionHash(position);
    const Request request = {.arguments = {&hash, 1},
                             .tag = position,
                             .idempotent = true,
                             .is_background = position != foreground_position};
    if (!channel.Submit(allocation, program, request)) break;
    position = GetRowEndPosition(position, progress_.row_count);
  }
  // By the position of each reply.
  std::map<uint64_t, uint64_t> end_positions;
  lacks_pool_ = false;
  bool has_failed = false;
  bool is_throttled = false;
  while (channel.GetPendingCount() > 0) {
    for (const Completion& completion : channel.Poll(std::chrono::seconds(1))) {
      is_throttled |=
          completion.outcome == Outcome::kThrottled && completion.tag == foreground_position;
      const std::optional<uint64_t> end_position = RecordReply(completion, send_time);
      has_failed |= !end_position;
      if (end_position) end_positions[completion.tag] = *end_position;
    }
  }
  if (is_throttled) {
    throttling_delay_ = std::clamp(4 * throttling_delay_, kPinScanStartDelay, kMaxPinScanInterval);
  }
  retry_delay_ = has_failed ? std::clamp(2 * retry_delay_, kPinScanStartDelay, kMaxPinScanInterval)
                            : Duration();
  next_read_time_ = Clock::now() + std::max(retry_delay_, throttling_delay_);
  // A row that has been split since the previous reply leaves a gap.
  for (const auto& [start_position, end_position] : end_positions) {
    if (start_position > progress_.next_position) break;
    progress_.next_position = std::max(progress_.next_position, end_position);
  }
  if (progress_.next_position < kEndPosition) return std::nullopt;
  throttling_delay_ /= 2;
  return std::exchange(progress_, {}).pins;
}

bool PinScanner::IsPoolOverdue() const {
  return lacks_pool_ && retry_delay_ >= kOverduePoolRetryDelay;
}

std::optional<uint64_t> PinScanner::RecordReply(const Completion& completion, TimePoint send_time) {
  const std::span<const Word> words = completion.results;
  if (completion.outcome != Outcome::kReplied || completion.epoch != epoch_ ||
      words.size() != kRowWordCount) {
    return std::nullopt;
  }
  // Until the update is complete, an earlier pool can pin a flow in a row that has been read.
  lacks_pool_ = words[kGeneration] < GetPoolGeneration(pool_version_);
  if (lacks_pool_) return std::nullopt;
  progress_.row_count =
      std::clamp<Word>(std::max(words[kFirstWay], words[kSecondWay]), 1, UINT32_MAX);
  for (const auto way : {words.subspan(kFirstWay), words.subspan(kSecondWay)}) {
    if (way[kBackend] == 0 || way[kBackend] > kMaxEndpoints || way[kDeadline] < words[kTime]) {
      continue;
    }
    const std::chrono::microseconds lifetime(std::min<Word>(
        way[kDeadline] - words[kTime], kMaxIdleTimeout / std::chrono::microseconds(1)));
    progress_.pins[way[kFlowHash]] = {static_cast<uint32_t>(way[kBackend] - 1),
                                      send_time + ShortenByClockDrift(lifetime), send_time};
  }
  return GetRowEndPosition(completion.tag, progress_.row_count);
}

}  // namespace capsule::services
