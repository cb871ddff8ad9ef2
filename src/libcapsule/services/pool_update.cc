// A pool update has four phases: read the generation of the last complete update, write every slot,
// scan the rows of both ways for the removed backends, and record completion. The generation comes
// from the stored pool's version, and makes delayed capsules of an older update harmless.
#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <array>

#include "base/status.h"
#include "base/timing.h"
#include "capsule/services/load_balancer.h"
#include "client_limits/limits.h"
#include "services/load_balancer_layout.h"
#include "services/pool_assignment.h"
#include "services/pool_state.h"
#include "services/pool_update_priority.h"
#include "services/stored_pool.h"
#include "services/tables.h"

namespace capsule::services {
namespace {

bool HasWeight(const Pool& pool, uint32_t backend) {
  return backend < pool.weights.size() && pool.weights[backend] > 0;
}

// The results of UpdatePrograms::unpin_row.
enum ScanResult : uint8_t { kFirstCount, kSecondCount, kSuperseded, kFirstOldWord, kSecondOldWord };

struct UpdatePrograms {
  const Program& raise_word = Assemble(R"(
    .argument slot, word
    .result   old, echoed_slot
      mov echoed_slot, slot
      fetch_max old, pool[slot], word
      reply)");
  // Slot 0 shows that a later update has started: an update writes it, and awaits the reply, before
  // any other slot. One access can compare a row with only one backend word, so a row that has
  // another removed backend takes a second capsule.
  const Program& unpin_row = Assemble(R"(
    .argument index, first_word, second_word, next_generation
    .result   first_count, second_count, superseded, first_old, second_old, echoed_index
      mov  echoed_index, index
      rows first_count, first_flow
      rows second_count, second_claim
      read word, pool[0]
      ge   superseded, word, next_generation
      jne  superseded, 0, done
      jge  index, first_count, second
      cas  first_old, first_backend[index], first_word, 0
    second:
      jge  index, second_count, done
      cas  second_old, second_backend[index], second_word, 0
    done:
      reply)");

  static const Program& Assemble(std::string_view source) {
    return GetSharedProgram(fmt::format("{}{}", kLoadBalancerDeclarations, source));
  }
};

}  // namespace

class PoolUpdate::Impl {
 public:
  // `info` has `pool`, and was read after `own_removals`.
  Impl(const LoadBalancer& balancer, PendingRemovals own_removals, const Pool& pool,
       const AllocationInfo& info, uint64_t tag)
      : allocation_(balancer.allocation_),
        state_(balancer.state_),
        own_removals_(std::move(own_removals)),
        slot_backends_(AssignPoolSlots(pool.weights)),
        removed_backends_(pool.removed_backends),
        listed_removal_count_(removed_backends_.size()),
        tag_(tag),
        epoch_(info.epoch),
        generation_(ParseStoredPool(info.spec).GetGeneration()) {
    for (const PendingRemoval& removal : own_removals_) {
      if (removal.AppliesTo(info) && !HasWeight(pool, removal.backend) &&
          std::ranges::count(removed_backends_, removal.backend) == 0) {
        removed_backends_.push_back(removal.backend);
      }
    }
  }

  // Returns the result once no capsule is pending and none remains to be sent.
  std::optional<absl::Status> SubmitNextCapsules(Channel& channel) {
    if (pending_count_ == 0 && window_size_ == 0) {
      resend_indexes_.insert(resend_indexes_.end(), unanswered_indexes_.begin(),
                             unanswered_indexes_.end());
      unanswered_indexes_.clear();
      window_size_ = 1;
    }
    if (status_.ok() && pending_count_ == 0 && !HasUnsentCapsules() && !StartNextPass()) {
      if (status_.ok()) state_->FinishRemovals(own_removals_);
      return status_;
    }
    while (status_.ok() && HasUnsentCapsules() && pending_count_ < window_size_) {
      const uint32_t index = resend_indexes_.empty() ? next_index_ : resend_indexes_.back();
      if (!SubmitCapsule(channel, index)) break;
      if (resend_indexes_.empty()) {
        ++next_index_;
      } else {
        resend_indexes_.pop_back();
      }
      unanswered_indexes_.insert(index);
      ++pending_count_;
    }
    if (pending_count_ > 0) return std::nullopt;
    return status_.ok() ? MakeChannelFullError() : status_;
  }

  void RecordCompletion(const Completion& completion) {
    --pending_count_;
    if (completion.outcome == Outcome::kThrottled && priority_.RecordThrottling(Clock::now())) {
      window_size_ = 0;
      return;
    }
    if (completion.outcome == Outcome::kReplied) {
      priority_.RecordAdmission();
      unanswered_indexes_.erase(completion.results.back());
      if (window_size_ > 0) window_size_ = std::min(window_size_ + 1, kMaxPendingCapsules);
    }
    if (completion.outcome != Outcome::kReplied) {
      status_.Update(ToStatus(completion));
    } else if (completion.epoch != epoch_) {
      status_.Update(MakeEpochError());
    } else if (phase_ == Phase::kReadGeneration) {
      SkipCompletedWork(completion.results[0]);
    } else if (phase_ == Phase::kWriteSlots) {
      capsule_count_ = kPoolSlotCount;
    } else if (phase_ == Phase::kUnpinRows) {
      RecordScanReply(completion);
    }
  }

  bool HasWrittenSlots() const { return phase_ > Phase::kWriteSlots; }
  Word generation() const { return generation_; }

 private:
  enum class Phase : uint8_t { kReadGeneration, kWriteSlots, kUnpinRows, kWriteGeneration };
  // The layout version and the row counts of both ways.
  using Layout = std::array<Word, 3>;
  // By way: the backend word that a capsule of the scan replaces.
  using RowWords = std::array<Word, 2>;

  bool HasUnsentCapsules() const {
    return next_index_ < capsule_count_ || !resend_indexes_.empty();
  }

  // An update of `complete_generation` has written every slot, and scanned for what its pool lists.
  void SkipCompletedWork(Word complete_generation) {
    if (complete_generation < generation_) return;
    if (complete_generation == generation_) {
      removed_backends_.erase(removed_backends_.begin(),
                              removed_backends_.begin() + listed_removal_count_);
    }
    phase_ = removed_backends_.empty() ? Phase::kWriteGeneration : Phase::kWriteSlots;
  }

  // The switch has refused the capsule for row `index`, because a later pool may have added the
  // backend again. The scan continues once the handle has received that pool.
  void FollowLaterPool(uint32_t index) {
    resend_indexes_.push_back(index);
    window_size_ = std::min(window_size_, 1U);
    const TimePoint now = Clock::now();
    if (!refusal_start_time_) refusal_start_time_ = now;
    const AllocationSpec spec = allocation_.GetInfo().spec;
    const StoredPool stored_pool = ParseStoredPool(spec);
    const Pool pool = stored_pool.GetEffectivePool();
    // Without a weight now, it may have had one in a pool that the handle has skipped.
    const auto may_have_new_flows = [&](uint32_t backend) {
      return HasWeight(pool, backend) ||
             (stored_pool.GetGeneration() > scan_generation_ + kGenerationUnit &&
              !GetEndpoint(spec, backend).empty() &&
              std::ranges::count(pool.removed_backends, backend) == 0);
    };
    if (pool.weights.empty() || now > *refusal_start_time_ + kLaterPoolTimeout ||
        std::ranges::any_of(removed_backends_, may_have_new_flows)) {
      return status_.Update(absl::AbortedError(
          "another pool update started before removed_backends were unpinned; repeat the update"));
    }
    scan_generation_ = stored_pool.GetGeneration();
  }

  // The first reply of a scan gives its length. Rows move during a resize, so a scan that sees two
  // layouts may have missed a flow.
  void RecordScanReply(const Completion& completion) {
    const std::span<const Word> results = completion.results;
    const Layout layout = {completion.version, results[kFirstCount], results[kSecondCount]};
    if (results[kSuperseded] != 0) return FollowLaterPool(results.back());
    refusal_start_time_.reset();
    RepeatRowIfPinned(results.back(), {results[kFirstOldWord], results[kSecondOldWord]});
    if (!scan_layout_) {
      scan_layout_ = layout;
      capsule_count_ = std::max(layout[1], layout[2]);
    } else if (layout != *scan_layout_) {
      layout_changed_ = true;
      capsule_count_ = next_index_;
    }
  }

  // Sends the capsule for row `index` again if it has left a pin to a removed backend.
  void RepeatRowIfPinned(uint32_t index, const RowWords& old_words) {
    const RowWords sent_words = GetRowWords(index);
    RowWords next_words = sent_words;
    for (size_t way = 0; way < old_words.size(); ++way) {
      if (std::ranges::count(removed_backends_, old_words[way] - 1) > 0) {
        next_words[way] = old_words[way];
      }
    }
    if (next_words == sent_words) {
      repeated_row_words_.erase(index);
    } else {
      repeated_row_words_[index] = next_words;
      resend_indexes_.push_back(index);
    }
  }

  RowWords GetRowWords(uint32_t index) const {
    const auto repeated = repeated_row_words_.find(index);
    if (repeated != repeated_row_words_.end()) return repeated->second;
    return {removed_backends_.back() + 1, removed_backends_.back() + 1};
  }

  // Returns false when the update is over.
  bool StartNextPass() {
    if (phase_ == Phase::kWriteGeneration) return false;
    next_index_ = 0;
    capsule_count_ = 1;
    if (phase_ == Phase::kReadGeneration) {
      phase_ = Phase::kWriteSlots;
      return true;
    }
    if (layout_changed_ && ++restart_count_ > kMaxScanRestarts) {
      status_ = absl::AbortedError("resizes kept interrupting the pool update; repeat it");
      return false;
    }
    if (phase_ == Phase::kUnpinRows && !layout_changed_) removed_backends_.clear();
    phase_ = removed_backends_.empty() ? Phase::kWriteGeneration : Phase::kUnpinRows;
    scan_layout_.reset();
    layout_changed_ = false;
    return phase_ == Phase::kUnpinRows || OpenEpochHandle();
  }

  bool OpenEpochHandle() {
    epoch_handle_ = Allocation(allocation_.GetInfo());
    if (epoch_handle_.GetEpoch() != epoch_) status_ = MakeEpochError();
    return status_.ok();
  }

  static absl::Status MakeEpochError() {
    return absl::DataLossError("the epoch changed during the pool update; repeat it");
  }

  bool SubmitCapsule(Channel& channel, uint32_t index) const {
    static const UpdatePrograms& programs = *new UpdatePrograms;
    // The other phases have one capsule each.
    const bool is_background = (phase_ == Phase::kWriteSlots || phase_ == Phase::kUnpinRows) &&
                               priority_.IsBackground(Clock::now());
    const auto submit = [&](const Program& program, std::initializer_list<Word> arguments) {
      return channel.Submit(epoch_handle_ ? epoch_handle_ : allocation_, program,
                            {.arguments = arguments,
                             .tag = tag_,
                             .idempotent = true,
                             .is_background = is_background,
                             .is_follow_up = true});
    };
    if (phase_ == Phase::kReadGeneration) {
      return submit(programs.raise_word, {kPoolSlotCount, 0});
    }
    if (phase_ == Phase::kWriteGeneration) {
      return submit(programs.raise_word, {kPoolSlotCount, generation_});
    }
    if (phase_ == Phase::kWriteSlots) {
      return submit(programs.raise_word, {index, generation_ + slot_backends_[index] + 1});
    }
    const RowWords words = GetRowWords(index);
    return submit(programs.unpin_row,
                  {index, words[0], words[1], scan_generation_ + kGenerationUnit});
  }

  const Allocation allocation_;
  // Records the completion. allocation_ may adopt an epoch that lacks the slots; this cannot.
  Allocation epoch_handle_;
  const std::shared_ptr<LoadBalancer::PoolState> state_;
  const PendingRemovals own_removals_;
  const PoolSlots slot_backends_;
  // Empty after the scan. The ones that the pool lists come first.
  std::vector<uint32_t> removed_backends_;
  const uint32_t listed_removal_count_;
  const uint64_t tag_;
  const uint32_t epoch_;
  const Word generation_;
  absl::Status status_;

  // The current pass sends the capsules [0, capsule_count_). Its first reply raises the count.
  Phase phase_ = Phase::kReadGeneration;
  uint32_t capsule_count_ = 1;
  uint32_t next_index_ = 0;
  uint32_t pending_count_ = 0;

  // A pass can exceed the tenant's packet rate. The window is then 0 until no capsule is pending.
  // Each reply ends with its capsule's index, so the indexes still unanswered are those to resend.
  uint32_t window_size_ = kMaxPendingCapsules;
  absl::flat_hash_set<uint32_t> unanswered_indexes_;
  std::vector<uint32_t> resend_indexes_;
  PoolUpdatePriority priority_;

  // Of the latest pool that is known to give removed_backends_ no weight.
  Word scan_generation_ = generation_;
  std::optional<TimePoint> refusal_start_time_;
  std::optional<Layout> scan_layout_;
  absl::flat_hash_map<uint32_t, RowWords> repeated_row_words_;
  bool layout_changed_ = false;
  uint32_t restart_count_ = 0;
};

absl::StatusOr<std::unique_ptr<PoolUpdate>> PoolUpdate::Start(const LoadBalancer& balancer,
                                                              Channel& channel, uint64_t tag) {
  PendingRemovals own_removals = balancer.state_->GetRemovals();
  const AllocationInfo info = balancer.GetAllocation().GetInfo();
  const Pool pool = ParseStoredPool(info.spec).GetEffectivePool();
  if (pool.weights.empty())
    return absl::FailedPreconditionError("no pool is stored; call SetBackend or SetPool");
  // A record from before a loss may have an old pool. The first reply then has another epoch.
  auto impl = std::make_unique<Impl>(balancer, std::move(own_removals), pool, info, tag);
  if (std::optional<absl::Status> failure = impl->SubmitNextCapsules(channel)) return *failure;
  return std::unique_ptr<PoolUpdate>(new PoolUpdate(std::move(impl)));
}

PoolUpdate::PoolUpdate(std::unique_ptr<Impl> impl) : impl_(std::move(impl)) {}
PoolUpdate::~PoolUpdate() = default;

bool PoolUpdate::HasWrittenSlots() const { return impl_->HasWrittenSlots(); }
Word PoolUpdate::GetGeneration() const { return impl_->generation(); }

std::optional<absl::Status> PoolUpdate::HandleCompletion(const Completion& completion,
                                                         Channel& channel) {
  impl_->RecordCompletion(completion);
  return impl_->SubmitNextCapsules(channel);
}

}  // namespace capsule::services
