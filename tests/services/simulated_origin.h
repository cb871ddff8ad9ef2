// The production OriginCore and takeover, as a process in a CacheWorld.
#pragma once

#include "services/cache_origin_core.h"
#include "services/cache_world.h"

namespace capsule::services {

// The database of every origin. A call takes effect at a random time between its start and its end.
struct SimulatedStore {
  // Its value is the number of the current period, and expires with that.
  static constexpr std::string_view kExpiringKey = "expiring";
  static constexpr std::chrono::milliseconds kExpiryPeriod{40};

  std::map<std::string, std::string, std::less<>> values;
  // By value.
  std::map<std::string, int> write_counts;
  uint64_t read_count = 0;
  Duration min_delay{};
  Duration max_delay = std::chrono::milliseconds(60);
  // That half of a call takes up to a minute.
  double stall_probability = 0;
  // That a call is refused, or fails. A failed write may take effect later.
  double fault_probability = 0;
  bool can_fence = false;
  // The writes of origins with a lower index have no effect.
  size_t first_unfenced_index = 0;
};

// Must outlive the events of `world`.
class SimulatedOrigin final : public OriginIo, public TakeoverIo {
 public:
  SimulatedOrigin(CacheWorld& world, SimulatedStore& store, size_t index)
      : world_(world), store_(store), index_(index), allocation_(world.record) {}

  // Runs the world until the takeover has ended. Returns whether it has succeeded.
  bool Serve(size_t socket);
  void Close() { core_->Close(); }
  void Kill() { is_killed_ = true; }
  void Pause(Duration duration) { resume_time_ = world_.now() + duration; }
  const CacheOriginCounters& counters() const { return core_->counters(); }

  bool Submit(const Program& program, const Request& request) override;
  TimePoint GetTime() const override { return world_.now(); }
  void Reply(const ReplyTarget& target, std::span<const Word> results,
             std::string_view payload) override {
    world_.SendReply(target, results, payload);
  }
  std::optional<StoreResult> CallStore(const StoreCall& call) override;
  bool ConfirmRecord(TimePoint time) override;
  void RequestUpdate(const AllocationUpdate& update, StatusCallback callback) override;

  void Sleep(Duration duration) override { world_.RunFor(duration); }
  void WaitForCompletions(absl::FunctionRef<void(const Completion&)> handle_completion) override;
  absl::Status ChangeOrigin(const OriginChange& change, TimePoint deadline) override;

 private:
  struct PendingCall;

  // Runs `event` unless the process is dead, after any pause.
  void Deliver(std::function<void()> event);
  void Maintain();
  void ApplyRecord(const AllocationInfo& record);
  Duration DrawStoreDelay(const StoreCall& call);
  void ApplyCall(PendingCall& pending);

  CacheWorld& world_;
  SimulatedStore& store_;
  const size_t index_;
  const Allocation allocation_;
  std::unique_ptr<OriginCore> core_;
  bool is_killed_ = false;
  TimePoint resume_time_;
  TimePoint confirmed_time_;
  // Of the takeover.
  size_t pending_count_ = 0;
  std::vector<OwnedCompletion> completions_;
};

}  // namespace capsule::services
