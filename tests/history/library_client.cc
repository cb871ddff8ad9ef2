#include "history/library_client.h"

#include <charconv>
#include <deque>
#include <unordered_map>

#include "capsule/channel.h"
#include "capsule/services/cache.h"
#include "history/programs.h"

namespace capsule::history {
namespace {

using services::Cache;

constexpr uint32_t kCacheKeyCount = 12;
constexpr Micros kRefreshInterval = 10 * kMillisecond;
// Leaves time in which a library that adopted an epoch by itself would be seen to.
constexpr Micros kAdoptionDelay = 50 * kMillisecond;

Effect GetEffect(Outcome outcome) {
  switch (outcome) {
    case Outcome::kReplied:
    case Outcome::kEndpointReplied:
      return Effect::kExecuted;
    case Outcome::kFaulted:
      return Effect::kFaulted;
    case Outcome::kThrottled:
    case Outcome::kUnavailable:
    case Outcome::kRejected:
    case Outcome::kInvalid:
      return Effect::kNotExecuted;
    default:
      return Effect::kUnknown;
  }
}

void ParseCacheResult(const Completion& completion, Capsule& capsule) {
  if (capsule.kind == CapsuleKind::kCachePut) {
    const absl::Status status = Cache::ParseWrite(completion);
    if (!status.ok()) capsule.effect = IsAborted(status) ? Effect::kNotExecuted : Effect::kUnknown;
    return;
  }
  const absl::StatusOr<services::CacheRead> read = Cache::ParseRead(completion);
  // No write has this value, so the checker reports a malformed reply or a non-numeric value.
  constexpr Word kInvalidValue = ~Word{0};
  if (completion.IsOk() && IsInternal(read.status())) {
    capsule.words = {kInvalidValue};
    return;
  }
  if (!read.ok()) {
    capsule.effect = Effect::kUnknown;
    return;
  }
  capsule.words = {read->value ? kInvalidValue : 0};
  if (read->value) std::from_chars(read->value->begin(), read->value->end(), capsule.words[0]);
}

class LibraryClient {
 public:
  LibraryClient(Recording& recording, uint32_t client_id, std::mt19937_64 random)
      : recording_(recording), client_id_(client_id), random_(random) {
    ClientOptions options = recording.operator_options();
    options.on_notice = [this](const Notice& notice) { HandleNotice(notice); };
    client_ = ConnectClient(options);
  }

  void Run(const std::stop_token& stop, uint32_t capsules_per_s) {
    Pacer pacer(capsules_per_s);
    Micros refresh_time = 0;
    while (!stop.stop_requested() || !pending_.empty()) {
      const Micros now = recording_.GetTime();
      if (now >= refresh_time) {
        RefreshHandles(now);
        refresh_time = now + kRefreshInterval;
      }
      const bool can_send = !stop.stop_requested() && !live_handles_.empty();
      for (uint32_t count = can_send ? pacer.TakeDueCount(now) : 0; count > 0; --count) {
        SubmitCapsule(*live_handles_[DrawIndex(random_, live_handles_.size())]);
      }
      if (pending_.empty()) recording_.SleepUntil(now + kMillisecond);
      for (const Completion& completion : channel_->Poll(std::chrono::milliseconds(1))) {
        RecordCompletion(completion);
      }
    }
  }

 private:
  struct Handle {
    Allocation allocation;
    std::optional<Cache> cache;
    uint64_t token_hash = 0;
  };

  void HandleNotice(const Notice& notice) {
    const ClientNotice event = {recording_.GetTime(), client_id_,
                                notice.allocation_id, std::string(GetNoticeKindName(notice.kind)),
                                notice.epoch,         notice.reason};
    recording_.Append(&History::notices, event);
    const std::lock_guard lock(mutex_);
    if (notice.kind == NoticeKind::kLost) losses_.push_back(event);
  }

  void RefreshHandles(Micros now) {
    live_handles_.clear();
    for (const auto& [id, live] : recording_.GetAllocations()) {
      Handle& handle = handles_[id];
      live_handles_.push_back(&handle);
      if (!handle.allocation) {
        recording_.Append(&History::notices,
                          {recording_.GetTime(), client_id_, id, "opened", live.info.epoch});
        handle.allocation = client_->OpenAllocation(live.info);
        if (live.is_cache) handle.cache = Cache::Open(handle.allocation).value();
      }
      handle.token_hash = HashToken(handle.allocation.GetInfo());
    }
    const std::lock_guard lock(mutex_);
    for (; !losses_.empty() && losses_.front().time + kAdoptionDelay < now; losses_.pop_front()) {
      handles_.at(losses_.front().allocation).allocation.AdoptEpoch(losses_.front().epoch);
    }
  }

  void SubmitCapsule(Handle& handle) {
    const uint64_t tag = recording_.TakeUniqueValue();
    const uint32_t choice = DrawIndex(random_, 10);
    Capsule capsule = {.client = client_id_,
                       .allocation = handle.allocation.GetId(),
                       .epoch = handle.allocation.GetEpoch(),
                       .token = handle.token_hash,
                       .invoked = recording_.GetTime()};
    bool is_submitted = false;
    if (handle.cache) {
      capsule.kind = choice < 2 ? CapsuleKind::kCachePut : CapsuleKind::kCacheGet;
      capsule.row = DrawIndex(random_, kCacheKeyCount);
      capsule.value = choice < 2 ? tag : 0;
      const std::string key = std::to_string(capsule.row);
      is_submitted = choice < 2
                         ? handle.cache->SubmitWrite(*channel_, key, std::to_string(tag), tag).ok()
                         : handle.cache->SubmitRead(*channel_, key, tag).ok();
    } else {
      capsule.kind = choice < 6   ? CapsuleKind::kSwap
                     : choice < 8 ? CapsuleKind::kRead
                                  : CapsuleKind::kScan;
      capsule.row = choice < 8 ? DrawIndex(random_, kRegisterCount) * kRegisterRowStride
                               : DrawIndex(random_, recording_.workload().max_row_count);
      capsule.value = choice < 6 ? tag : 0;
      const auto arguments = GetArguments(capsule);
      is_submitted =
          channel_->Submit(handle.allocation, GetProgram(capsule.kind),
                           {.arguments = arguments, .tag = tag, .idempotent = choice == 7});
    }
    if (is_submitted) pending_[tag] = std::move(capsule);
  }

  void RecordCompletion(const Completion& completion) {
    auto entry = pending_.extract(completion.tag);
    if (!entry) return recording_.AddProblem("a capsule completed twice");
    Capsule& capsule = entry.mapped();
    capsule.completed = recording_.GetTime();
    capsule.effect = GetEffect(completion.outcome);
    capsule.status = completion.bypassed ? "bypassed" : GetOutcomeName(completion.outcome);
    capsule.reply_epoch = completion.epoch;
    capsule.version = completion.version;
    if (capsule.kind >= CapsuleKind::kCacheGet) {
      ParseCacheResult(completion, capsule);
    } else {
      capsule.words.assign(completion.results.begin(), completion.results.end());
    }
    recording_.Append(&History::capsules, std::move(capsule));
  }

  Recording& recording_;
  const uint32_t client_id_;
  std::mt19937_64 random_;
  std::mutex mutex_;
  // Guarded by mutex_. Loss notices whose epoch has not been adopted.
  std::deque<ClientNotice> losses_;
  std::map<AllocationId, Handle> handles_;
  std::vector<Handle*> live_handles_;
  std::unordered_map<uint64_t, Capsule> pending_;
  std::unique_ptr<Channel> channel_ = Channel::Open().value();
  // Last, because its thread calls HandleNotice.
  std::unique_ptr<Client> client_;
};

}  // namespace

void RunLibraryClient(const std::stop_token& stop, Recording& recording, uint32_t client_id,
                      uint32_t capsules_per_s, std::mt19937_64 random) {
  LibraryClient(recording, client_id, random).Run(stop, capsules_per_s);
}

}  // namespace capsule::history
