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
  HeavyHitterDriver(HeavyHitters sketch, uint32_t tracked_key_count)
      : sketch_(std::move(sketch)), model_(tracked_key_count) {}

  const void* PrefetchKey(uint32_t key) const override { return Prefetch(model_.GetKeyState(key)); }

  bool Submit(Channel& channel, Operation& operation, uint64_t tag,
              const TrafficConfig& /*traffic*/) override {
    if (!sketch_.SubmitAdd(channel, operation.key, 1, tag)) return false;
    operation.bounds = model_.BeginAdd(operation.key);
    return true;
  }

  Judgement Check(const Completion& completion, const Operation& operation,
                  int64_t /*now_ns*/) override {
    const absl::StatusOr<services::KeyCount> count = HeavyHitters::ParseReply(completion);
    if (!count.ok()) return MakeJudgement("a count faulted or has a malformed reply");
    return MakeJudgement(
        model_.CheckAdd(operation.key, operation.bounds, count->estimate, count->total));
  }

  void HandleNotExecuted() override { model_.CancelAdd(); }
  void HandleLoss() override { model_.Reset(); }

 private:
  HeavyHitters sketch_;
  SketchModel model_;
};

class CustomDriver : public Driver {
 public:
  CustomDriver(Allocation allocation, const Program& program, CustomCheck check)
      : allocation_(std::move(allocation)), program_(program), check_(check) {}

  bool Submit(Channel& channel, Operation& operation, uint64_t tag,
              const TrafficConfig& /*traffic*/) override {
    const std::array<Word, 2> arguments = {operation.key, operation.is_write ? 1U : 0U};
    const Request request = {.arguments = {arguments.data(), program_.argument_count()},
                             .tag = tag};
    if (!channel.Submit(allocation_, program_, request)) return false;
    operation.bounds.min_total = model_.BeginIncrement();
    return true;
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

  void HandleNotExecuted() override { model_.CancelIncrement(); }
  void HandleLoss() override { model_ = {}; }

 private:
  Allocation allocation_;
  const Program& program_;
  CustomCheck check_;
  CounterModel model_;
};

}  // namespace

DriverOrError OpenHeavyHitterDriver(const DriverOptions& options) {
  CAPSULE_ASSIGN_OR_RETURN(HeavyHitters sketch, HeavyHitters::Open(options.allocation));
  return std::make_unique<HeavyHitterDriver>(std::move(sketch), options.tracked_key_count);
}

DriverOrError OpenCustomDriver(const DriverOptions& options) {
  const CustomProgramConfig& custom = options.workload.custom;
  return std::make_unique<CustomDriver>(options.allocation, custom.program, custom.check);
}

}  // namespace capsule::loadgen
