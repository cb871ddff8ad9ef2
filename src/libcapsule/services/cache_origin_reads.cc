// The methods of OriginCore that answer reads.
#include "services/cache_origin_core.h"

namespace capsule::services {
namespace {

using Source = CacheMiss::Source;

// Maintenance needs no timer while this many reads arrive in each of its intervals.
constexpr uint64_t kReadsPerMaintenanceCheck = 64;

}  // namespace

// Inlining removes the loops over the misses of a read, because there is only one.
[[gnu::flatten]] bool OriginCore::HandleRead(const Forward& forward) {
  CacheMiss miss = {.target = forward.target};
  CacheKey::Bytes buffer;
  const std::optional<std::string_view> key_text = programs_.ParseKey(forward, miss.key, buffer);
  const std::span<const Word> words = forward.words;
  if (miss.key.tag == kChunkKeyTag) {
    io_.SendReply(forward.target, kOriginFailed, "only the switch holds chunks");
    return true;
  }
  if (!key_text || (!words.empty() && words.size() < kMissNewLease) ||
      words.size() > kMissWordCount) {
    return false;
  }
  miss.source = words.empty() ? Source::kBypass : Source::kSwitch;
  if (answers_.HasWaitingAttempt(miss) || answers_.RepeatAnswer(forward.target)) return true;
  miss.word_count = words.size();
  for (size_t index = 0; index < kMissWordCount; ++index) {
    miss.words[index] = index < words.size() ? words[index] : 0;
  }
  if (!words.empty()) ownership_.Observe(words[kMissGeneration], forward.target.epoch);
  if (words.empty() || counters_.reads % kReadsPerMaintenanceCheck == 0) Maintain(io_.GetTime());
  miss.timing = {io_.GetCoarseTime(), programs_.GetClientTimeout(forward)};
  if (ownership_.has_earlier_writes() && !words.empty()) {
    ownership_.ObserveSwitchTime(std::chrono::microseconds(words[kMissTime]));
  }
  if (ownership_.is_replaced() && !HasOwnGeneration(miss)) {
    RefuseRequest(miss.target, /*is_read=*/true, MakeReplacedError());
  } else if (answers_.GetWaitingCount() >= kMaxQueuedReadCount) {
    RefuseRequest(miss.target, /*is_read=*/true,
                  absl::ResourceExhaustedError("the origin has too many pending reads"));
  } else {
    StartRead(miss, *key_text);
  }
  return true;
}

void OriginCore::StartRead(const CacheMiss& miss, std::string_view key_text) {
  if (pending_reads_.empty() || !JoinPendingRead(miss)) ReadStore({&miss, 1}, key_text);
}

[[gnu::noinline]] bool OriginCore::JoinPendingRead(const CacheMiss& miss) {
  const auto pending = pending_reads_.find(miss.key);
  if (pending == pending_reads_.end()) return false;
  answers_.BeginWait(miss);
  pending->second.later_misses.push_back(miss);
  return true;
}

ReadCounter OriginCore::FindSkipReason(const CacheKey& key) const {
  if (ownership_.IsAwaitingEarlierWrite(key.hash)) return &CacheOriginCounters::takeover_reads;
  return operations_.ContainsKey(key.hash) ? &CacheOriginCounters::contended_reads : nullptr;
}

void OriginCore::ReadStore(std::span<const CacheMiss> misses, std::string_view key_text) {
  StoreRead read;
  StoreCall call = {.key = misses[0].key, .key_text = key_text, .timing = misses[0].timing};
  for (size_t index = 0; index < misses.size(); ++index) {
    if (filler_.FindLease(misses[index]) != 0) read.filling_index = index;
    const RequestTiming& timing = misses[index].timing;
    if (timing.GetDeadline() > call.timing.GetDeadline()) call.timing = timing;
  }
  if (read.filling_index) read.skip_reason = FindSkipReason(call.key);
  call.needs_ttl = read.filling_index && read.skip_reason == nullptr;
  if (const std::optional<StoreResult> result = io_.CallStore(call)) {
    FinishRead(read, misses, key_text, *result);
  } else {
    AddPendingRead(read, misses, key_text);
  }
}

[[gnu::noinline]] void OriginCore::AddPendingRead(StoreRead read, std::span<const CacheMiss> misses,
                                                  std::string_view key_text) {
  for (const CacheMiss& miss : misses) answers_.BeginWait(miss);
  pending_reads_[misses[0].key] = {std::string(key_text), read, {misses.begin(), misses.end()}, {}};
}

void OriginCore::FinishPendingRead(const CacheKey& key, const StoreResult& result) {
  const PendingRead pending = std::move(pending_reads_.extract(key).mapped());
  for (const CacheMiss& miss : pending.misses) answers_.EndWait(miss);
  const ReadCounter lease_class =
      FinishRead(pending.read, pending.misses, pending.key_text, result);
  const bool is_current = lease_class == &CacheOriginCounters::filled_reads ||
                          lease_class == &CacheOriginCounters::oversized_reads;
  const TimePoint now = io_.GetTime();
  std::vector<CacheMiss> next_misses;
  for (const CacheMiss& miss : pending.later_misses) {
    answers_.EndWait(miss);
    if (miss.source != Source::kRefill && answers_.RepeatAnswer(miss.target)) continue;
    if (!is_current || !MayShareResult(pending.misses[*pending.read.filling_index], miss, result) ||
        !MayReturn(miss, result)) {
      next_misses.push_back(miss);
    } else if (AnswerRead(miss, result, now)) {
      filler_.RecordMiss(miss, result.value);
      ++(counters_.*lease_class);
    }
  }
  if (!next_misses.empty()) ReadStore(next_misses, pending.key_text);
}

// An equal lease shows that nobody has invalidated the key since before the store was read.
bool OriginCore::MayShareResult(const CacheMiss& filling_miss, const CacheMiss& later_miss,
                                const StoreResult& result) const {
  return filler_.FindLease(later_miss) == filler_.FindLease(filling_miss) &&
         later_miss.words[kMissTime] <
             filling_miss.words[kMissTime] + filler_.GetLifetime(result).count();
}

ReadCounter OriginCore::FinishRead(const StoreRead& read, std::span<const CacheMiss> misses,
                                   std::string_view key_text, const StoreResult& result) {
  const TimePoint now = io_.GetCoarseTime();
  ReadCounter lease_class = nullptr;
  if (read.filling_index && read.skip_reason == nullptr && result.status.ok() &&
      MayReturn(misses[*read.filling_index], result)) {
    lease_class = filler_.FitsShape(result.value)
                      ? filler_.Fill(misses[*read.filling_index], result)
                      : &CacheOriginCounters::oversized_reads;
    if (lease_class == &CacheOriginCounters::filled_reads) ++counters_.fills;
  }
  for (const CacheMiss& miss : misses) {
    if (result.status.ok() && !MayReturn(miss, result)) [[unlikely]] {
      InvalidateOrRefuse(miss, key_text, io_.GetTime());
    } else if (AnswerRead(miss, result, now)) {
      ReadCounter counter = filler_.RecordMiss(miss, result.value);
      if (counter == nullptr) counter = lease_class != nullptr ? lease_class : read.skip_reason;
      ++(counters_.*(counter != nullptr ? counter : &CacheOriginCounters::takeover_reads));
    }
  }
  return lease_class;
}

// Such a read began before a successor's takeover ended.
bool OriginCore::HasOwnGeneration(const CacheMiss& miss) const {
  return miss.source == Source::kSwitch && miss.words[kMissGeneration] == ownership_.generation();
}

bool OriginCore::MayReturn(const CacheMiss& miss, const StoreResult& result) const {
  if (HasOwnGeneration(miss) && !ownership_.may_overlap_writes()) return true;
  const TimePoint now = io_.GetTime();
  return ownership_.HoldsLease(now) && !filler_.MayHoldOtherValue(miss.key, result.value, now);
}

[[gnu::noinline]] void OriginCore::InvalidateOrRefuse(const CacheMiss& miss,
                                                      std::string_view key_text, TimePoint now) {
  if (miss.source == Source::kRefill) return;
  const bool has_failed_before = miss.source == Source::kInvalidation &&
                                 (!ownership_.HoldsLease(now) || now > miss.timing.GetDeadline());
  if (has_failed_before ||
      (miss.source == Source::kBypass && !ownership_.allocation().IsSwitchAvailable())) {
    RefuseRequest(miss.target, /*is_read=*/true, MakeLeaseError());
  } else if (const auto index = AddOperation(miss.target, miss.timing, key_text, true)) {
    StartOperation(*index);
  }
}

bool OriginCore::AnswerRead(const CacheMiss& miss, const StoreResult& result, TimePoint now) {
  if (miss.source == Source::kRefill) return false;
  ++counters_.reads;
  if (answers_.SendAnswer(miss, result, now)) return true;
  ++counters_.failed_reads;
  return false;
}

// A store call that hangs must not make its key's misses accumulate.
void OriginCore::RefuseOverdueMisses(TimePoint now) {
  for (auto& [key, pending] : pending_reads_) {
    std::erase_if(pending.later_misses, [&](const CacheMiss& miss) {
      if (now < miss.timing.GetDeadline()) return false;
      answers_.EndWait(miss);
      if (miss.source != Source::kRefill) {
        RefuseRequest(miss.target, /*is_read=*/true, OverloadPolicy::MakeOverdueError());
      }
      return true;
    });
  }
}

}  // namespace capsule::services
