// A pool update has three phases: take a generation, write every slot, and for each removed backend
// scan the rows of both ways. The generation makes delayed capsules of an older update harmless.
#include <algorithm>
#include <array>

#include "base/status.h"
#include "capsule/services/load_balancer.h"
#include "services/load_balancer_layout.h"
#include "services/pool_assignment.h"
#include "services/tables.h"

namespace capsule::services {
namespace {

constexpr uint32_t kMaxPendingCapsules = 128;
constexpr uint32_t kMaxScanRestarts = 50;
// Duplicates of the first capsule raise the counter too, so it does not show that another update
// has started. Slot 0 does: an update writes it, and awaits the reply, before any other slot.
constexpr Word kGenerationUnit = kPoolBackendMask + 1;

struct UpdatePrograms {
  const Program& take_generation = Assemble(R"(
    .argument counter_row, step
    .result   generation
      add_fetch generation, pool[counter_row], step
      reply)");
  const Program& write_slot = Assemble(R"(
    .argument slot, word
      fetch_max _, pool[slot], word
      reply)");
  const Program& unpin_row = Assemble(R"(
    .argument index, backend, next_generation
    .result   first_count, second_count, superseded
      rows first_count, first_flow
      rows second_count, second_claim
      read word, pool[0]
      ge   superseded, word, next_generation
      jne  superseded, 0, done
      jge  index, first_count, second
      cas  _, first_backend[index], backend, 0
    second:
      jge  index, second_count, done
      cas  _, second_backend[index], backend, 0
    done:
      reply)");

  static const Program& Assemble(std::string_view source) {
    return GetSharedProgram(fmt::format("{}{}", kLoadBalancerDeclarations, source));
  }
};

absl::Status ValidatePool(const Pool& pool) {
  if (pool.weights.size() > kMaxEndpoints) {
    return MakeInvalidArgument("the pool has {} weights, but the limit is {}", pool.weights.size(),
                               kMaxEndpoints);
  }
  if (std::ranges::all_of(pool.weights, [](uint32_t weight) { return weight == 0; })) {
    return MakeInvalidArgument("the pool needs a backend with a positive weight");
  }
  for (const uint32_t backend : pool.removed_backends) {
    if (backend >= kMaxEndpoints || (backend < pool.weights.size() && pool.weights[backend] > 0)) {
      return MakeInvalidArgument("removed backend {} must be below {} and have no weight", backend,
                                 kMaxEndpoints);
    }
  }
  return absl::OkStatus();
}

}  // namespace

class PoolUpdate::Impl {
 public:
  Impl(Allocation allocation, const Pool& pool, uint64_t tag)
      : allocation_(std::move(allocation)),
        slot_backends_(AssignPoolSlots(pool.weights)),
        removed_backends_(pool.removed_backends),
        tag_(tag),
        epoch_(allocation_.GetEpoch()) {}

  // Returns the result once no capsule is pending and none remains to be sent.
  std::optional<absl::Status> Advance(Channel& channel) {
    if (status_.ok() && pending_count_ == 0 && next_index_ >= capsule_count_ && !StartNextPass()) {
      return status_;
    }
    while (status_.ok() && next_index_ < capsule_count_ && pending_count_ < kMaxPendingCapsules &&
           SubmitCapsule(channel)) {
      ++next_index_;
      ++pending_count_;
    }
    if (pending_count_ > 0) return std::nullopt;
    return status_.ok() ? MakeChannelFullError() : status_;
  }

  void RecordCompletion(const Completion& completion) {
    --pending_count_;
    if (completion.outcome != Outcome::kReplied) {
      status_.Update(ToStatus(completion));
    } else if (completion.epoch != epoch_) {
      status_.Update(absl::DataLossError("the epoch changed during the pool update; repeat it"));
    } else if (phase_ == Phase::kTakeGeneration) {
      generation_ = completion.results[0];
    } else if (phase_ == Phase::kWriteSlots) {
      capsule_count_ = kPoolSlotCount;
    } else {
      RecordScanReply(completion);
    }
  }

 private:
  enum class Phase : uint8_t { kTakeGeneration, kWriteSlots, kUnpinRows };
  // The layout version and the row counts of both ways.
  using Layout = std::array<Word, 3>;

  // The first reply of a scan gives its length. Rows move during a resize, so a scan that sees two
  // layouts may have missed a flow.
  void RecordScanReply(const Completion& completion) {
    const Layout layout = {completion.version, completion.results[0], completion.results[1]};
    if (completion.results[2] != 0) {
      status_.Update(absl::AbortedError(
          "another pool update started before removed_backends were unpinned; repeat the update"));
    } else if (!scan_layout_) {
      scan_layout_ = layout;
      capsule_count_ = std::max(layout[1], layout[2]);
    } else if (layout != *scan_layout_) {
      layout_changed_ = true;
      capsule_count_ = next_index_;
    }
  }

  // Returns false when the update is over.
  bool StartNextPass() {
    next_index_ = 0;
    capsule_count_ = 1;
    if (phase_ == Phase::kTakeGeneration) {
      phase_ = Phase::kWriteSlots;
      return true;
    }
    if (layout_changed_ && ++restart_count_ > kMaxScanRestarts) {
      status_ = absl::AbortedError("resizes kept interrupting the pool update; repeat it");
      return false;
    }
    if (phase_ == Phase::kUnpinRows && !layout_changed_) removed_backends_.pop_back();
    phase_ = Phase::kUnpinRows;
    scan_layout_.reset();
    layout_changed_ = false;
    return !removed_backends_.empty();
  }

  bool SubmitCapsule(Channel& channel) const {
    static const UpdatePrograms programs;
    const auto submit = [&](const Program& program, std::initializer_list<Word> arguments) {
      return channel.Submit(allocation_, program,
                            {.arguments = arguments, .tag = tag_, .idempotent = true});
    };
    if (phase_ == Phase::kTakeGeneration) {
      return submit(programs.take_generation, {kPoolSlotCount, kGenerationUnit});
    }
    if (phase_ == Phase::kWriteSlots) {
      return submit(programs.write_slot,
                    {next_index_, generation_ + slot_backends_[next_index_] + 1});
    }
    return submit(programs.unpin_row,
                  {next_index_, removed_backends_.back() + 1, generation_ + kGenerationUnit});
  }

  const Allocation allocation_;
  const std::array<uint8_t, kPoolSlotCount> slot_backends_;
  // Those that remain to be scanned for.
  std::vector<uint32_t> removed_backends_;
  const uint64_t tag_;
  const uint32_t epoch_;
  absl::Status status_;
  Word generation_ = 0;

  // The current pass sends the capsules [0, capsule_count_). Its first reply raises the count.
  Phase phase_ = Phase::kTakeGeneration;
  uint32_t capsule_count_ = 1;
  uint32_t next_index_ = 0;
  uint32_t pending_count_ = 0;

  std::optional<Layout> scan_layout_;
  bool layout_changed_ = false;
  uint32_t restart_count_ = 0;
};

absl::StatusOr<std::unique_ptr<PoolUpdate>> PoolUpdate::Start(const LoadBalancer& balancer,
                                                              const Pool& pool, Channel& channel,
                                                              uint64_t tag) {
  CAPSULE_RETURN_IF_ERROR(ValidatePool(pool));
  auto impl = std::make_unique<Impl>(balancer.GetAllocation(), pool, tag);
  if (std::optional<absl::Status> failure = impl->Advance(channel)) return *failure;
  return std::unique_ptr<PoolUpdate>(new PoolUpdate(std::move(impl)));
}

PoolUpdate::PoolUpdate(std::unique_ptr<Impl> impl) : impl_(std::move(impl)) {}
PoolUpdate::~PoolUpdate() = default;

std::optional<absl::Status> PoolUpdate::HandleCompletion(const Completion& completion,
                                                         Channel& channel) {
  impl_->RecordCompletion(completion);
  return impl_->Advance(channel);
}

}  // namespace capsule::services
