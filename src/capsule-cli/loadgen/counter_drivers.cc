// The drivers of the services that the switch answers alone: heavy hitters and custom programs.
#include "base/status.h"
#include "capsule/program.h"
#include "capsule/services/heavy_hitters.h"
#include "loadgen/driver.h"

namespace capsule::loadgen {
namespace {

using services::HeavyHitters;

class HeavyHitterDriver : public Driver {
 public:
  HeavyHitterDriver(HeavyHitters sketch, const DriverOptions& options)
      : sketch_(std::move(sketch)),
        model_(options.tracked_key_count, options.workload.sockets.GetClientCount()) {}

  void PrefetchSubmit(const Operation& operation) const override {
    model_.PrefetchTotal();
    Prefetch(model_.GetKeyState(operation.key));
  }
  void PrefetchCheck(const Operation& operation) const override {
    model_.PrefetchTotal();
    PrefetchForWrite(model_.GetKeyState(operation.key));
  }

  bool Submit(Channel& channel, Operation& operation, uint64_t tag,
              const TrafficConfig& /*traffic*/) override {
    // First, because Submit may send the capsule, and another client may then see its effect.
    operation.bounds = model_.BeginAdd(operation.key, operation.client_index);
    if (sketch_.SubmitAdd(channel, operation.key, 1, tag)) return true;
    HandleNotExecuted(operation);
    return false;
  }

  Judgement Check(const Completion& completion, const Operation& operation,
                  int64_t /*now_ns*/) override {
    const absl::StatusOr<services::KeyCount> count = HeavyHitters::ParseReply(completion);
    if (!count.ok()) return MakeJudgement("a count faulted or has a malformed reply");
    return MakeJudgement(
        model_.CheckAdd(operation.key, operation.bounds, count->estimate, count->total));
  }

  void HandleNotExecuted(const Operation& operation) override {
    model_.CancelAdd(operation.client_index);
  }
  void HandleLoss() override { model_.Reset(); }

 private:
  HeavyHitters sketch_;
  SketchModel model_;
};

class CustomDriver : public Driver {
 public:
  explicit CustomDriver(const DriverOptions& options)
      : allocation_(options.allocation),
        program_(options.workload.custom.program),
        check_(options.workload.custom.check),
        model_(options.workload.sockets.GetClientCount()) {}

  void PrefetchCheck(const Operation& /*operation*/) const override { model_.Prefetch(); }

  bool Submit(Channel& channel, Operation& operation, uint64_t tag,
              const TrafficConfig& /*traffic*/) override {
    const std::array<Word, 2> arguments = {operation.key, operation.is_write ? 1U : 0U};
    const Request request = {.arguments = {arguments.data(), program_.argument_count()},
                             .tag = tag};
    operation.bounds.min_total = model_.BeginIncrement(operation.client_index);
    if (channel.Submit(allocation_, program_, request)) return true;
    HandleNotExecuted(operation);
    return false;
  }

  Judgement Check(const Completion& completion, const Operation& operation,
                  int64_t /*now_ns*/) override {
    if (!completion.IsOk()) return MakeJudgement("the custom program faulted");
    if (check_ == CustomCheck::kNone) return {Verdict::kCorrect};
    if (completion.results.empty()) return MakeJudgement("the custom program returned no result");
    const Word result = completion.results[0];
    if (check_ == CustomCheck::kCount) {
      return MakeJudgement(model_.CheckCount(operation.bounds.min_total, result));
    }
    return MakeJudgement(result == operation.key ? nullptr : "result 0 differs from argument 0");
  }

  void HandleNotExecuted(const Operation& operation) override {
    model_.CancelIncrement(operation.client_index);
  }
  void HandleLoss() override { model_.Reset(); }

 private:
  Allocation allocation_;
  const Program& program_;
  CustomCheck check_;
  CounterModel model_;
};

}  // namespace

DriverOrError OpenHeavyHitterDriver(const DriverOptions& options) {
  CAPSULE_ASSIGN_OR_RETURN(HeavyHitters sketch, HeavyHitters::Open(options.allocation));
  return std::make_unique<HeavyHitterDriver>(std::move(sketch), options);
}

DriverOrError OpenCustomDriver(const DriverOptions& options) {
  return std::make_unique<CustomDriver>(options);
}

}  // namespace capsule::loadgen
