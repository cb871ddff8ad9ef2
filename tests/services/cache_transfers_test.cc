// The room of an origin for large values, on a fake clock, with the production steps as clients.
#include "services/cache_transfers.h"

#include <gtest/gtest.h>

#include <deque>

#include "client_limits/limits.h"
#include "services/cache_answers.h"
#include "services/cache_steps.h"

namespace capsule::services {
namespace {

using namespace std::chrono_literals;

constexpr size_t kMaxValueCount = kMaxTransferBytes / kMaxOriginValueBytes;

// A client with one operation.
struct Caller {
  std::unique_ptr<CacheSteps> steps;
  // Of the current step.
  bool has_sent_capsules = false;
  bool is_paused = false;
  size_t capsule_count = 0;
};

// A caller sends one step in each round, and its index is its port.
class CacheTransfersTest : public testing::Test, public OriginIo {
 protected:
  bool Submit(const Program& /*program*/, const Request& /*request*/) override { return false; }
  TimePoint GetTime() const override { return now_; }
  void Reply(const ReplyTarget& target, std::span<const Word> results,
             std::string_view payload) override {
    Caller& caller = callers_.at(target.client.port);
    if (caller.steps->HandleCompletion(
            {.outcome = Outcome::kEndpointReplied, .results = results, .payload = payload})) {
      caller.has_sent_capsules = false;
    }
  }
  std::optional<StoreResult> CallStore(const StoreCall& /*call*/) override { return std::nullopt; }
  bool ConfirmRecord(TimePoint /*time*/) override { return false; }
  void RequestUpdate(const AllocationUpdate& /*update*/, StatusCallback /*callback*/) override {}

  Caller& AddWriter(size_t byte_count = kMaxOriginValueBytes) {
    return callers_.emplace_back(std::make_unique<WriteSteps>(
        programs_, "", std::string_view(value_).substr(0, byte_count), 0ms, callers_.size()));
  }

  Caller& AddReader() {
    return callers_.emplace_back(
        std::make_unique<ReadSteps>(programs_, "", CacheKey{}, Admission::kNone, 0));
  }

  // Each has sent one step and holds room for the largest value.
  void AddPausedWriters(size_t count) {
    const size_t first_index = callers_.size();
    for (size_t index = 0; index < count; ++index) AddWriter();
    RunRound();
    for (size_t index = 0; index < count; ++index) callers_[first_index + index].is_paused = true;
  }

  void SendCapsule(uint16_t port, const CacheCapsule& capsule, bool is_first) {
    const Forward forward = {.target = {.client = {1, port}, .request_id = ++request_count_ << 32},
                             .arguments = capsule.MakeRequest(0).arguments,
                             .payload = capsule.payload};
    if (IsCachePart(forward)) {
      ASSERT_TRUE(transfers_.HandlePart(forward));
    } else if (!capsule.idempotent) {
      const std::optional<std::string> value = transfers_.TakeUpload(port);
      EXPECT_TRUE(!value || value_.starts_with(*value));
      SendReply(forward.target, value ? kOriginOk : kOriginRetry);
    } else {
      ++store_read_count_;
      const CacheMiss miss = {.target = forward.target,
                              .key = {.hash = port},
                              .timing = {now_, kTimeout},
                              .words = {is_first ? 0 : kMissingChunkState}};
      answers_.SendAnswer(miss, store_result_, now_);
    }
  }

  void RunRound(Duration duration = 10ms) {
    for (size_t index = 0; index < callers_.size(); ++index) {
      Caller& caller = callers_[index];
      if (caller.is_paused || std::exchange(caller.has_sent_capsules, true)) continue;
      const uint32_t count = caller.steps->capsule_count();
      for (uint32_t capsule_index = 0; capsule_index < count; ++capsule_index) {
        SendCapsule(index, caller.steps->MakeCapsule(capsule_index, kTimeout),
                    caller.capsule_count++ == 0);
      }
    }
    now_ += duration;
    if (now_ < maintenance_time_) return;
    maintenance_time_ = now_ + CacheOrigin::kMaintenanceInterval;
    transfers_.Maintain(now_);
  }

  // Returns how long it took.
  Duration RunUntilFinished(const Caller& caller, Duration round_duration = 10ms) {
    const TimePoint start_time = now_;
    while (caller.steps->capsule_count() > 0 && now_ < start_time + kTimeout) {
      RunRound(round_duration);
    }
    EXPECT_EQ(caller.steps->capsule_count(), 0);
    const absl::StatusOr<CacheRead>& result = caller.steps->result();
    EXPECT_TRUE(result.ok()) << result.status();
    EXPECT_TRUE(!result.ok() || result->value.value_or(value_) == value_);
    return now_ - start_time;
  }

  // The store changes to `result` while the reads wait for room.
  void CheckRefetchesEndWithoutDelay(const StoreResult& result) {
    store_result_.value = std::string_view(value_).substr(0, kMaxOriginValueBytes - 1000);
    AddPausedWriters(kMaxValueCount);
    for (size_t index = 0; index < kMaxValueCount; ++index) AddReader();
    RunRound();
    store_result_ = result;
    EXPECT_LT(RunUntilFinished(AddWriter()), 2s);
    EXPECT_EQ(store_read_count_, 2 * kMaxValueCount);
  }

  static constexpr std::chrono::milliseconds kTimeout = 60s;

  const CachePrograms& programs_ =
      CachePrograms::Get(FindCacheLayout(Cache::MakeTables(1000).value()).value());
  const std::string value_ = [] {
    std::string value;
    while (value.size() < kMaxOriginValueBytes) value += std::to_string(value.size());
    return value.substr(0, kMaxOriginValueBytes);
  }();
  TimePoint now_{1h};
  TimePoint maintenance_time_;
  StoreResult store_result_ = {.value = value_};
  CacheTransfers transfers_{*this, 1};
  CacheAnswers answers_{*this, transfers_};
  std::deque<Caller> callers_;
  uint64_t request_count_ = 0;
  size_t store_read_count_ = 0;
};

TEST_F(CacheTransfersTest, ReadsAndWritesBeyondTheLimitWaitForRoom) {
  for (size_t index = 0; index < kMaxValueCount * 3 / 4; ++index) {
    AddReader();
    AddWriter();
  }
  for (const Caller& caller : callers_) RunUntilFinished(caller);
  // A read that has waited needs one more.
  EXPECT_LE(store_read_count_, callers_.size());
}

TEST_F(CacheTransfersTest, WaitingClientSendsOnePartForEachMaintenance) {
  AddPausedWriters(kMaxValueCount);
  const Caller& writer = AddWriter();
  for (int count = 0; count < 40; ++count) RunRound();
  EXPECT_LE(writer.capsule_count, kMaxPartsPerStep + 2);
  EXPECT_GT(writer.steps->capsule_count(), 0);
}

TEST_F(CacheTransfersTest, IdleUploadsMakeRoomAndStartAgain) {
  AddPausedWriters(kMaxValueCount);
  EXPECT_LT(RunUntilFinished(AddReader()), 1s);
  callers_[0].is_paused = false;
  RunUntilFinished(callers_[0]);
}

TEST_F(CacheTransfersTest, SlowTransfersKeepTheirRoomWhileAnyPartArrives) {
  AddPausedWriters(kMaxValueCount - 1);
  const Caller& slow_writer = AddWriter();
  const Caller& waiting_writer = AddWriter();
  EXPECT_GT(RunUntilFinished(slow_writer, 200ms), 3s);
  RunUntilFinished(waiting_writer);
  callers_[0].is_paused = false;
  RunUntilFinished(callers_[0]);
  EXPECT_EQ(callers_[0].capsule_count, CountParts(kMaxOriginValueBytes) + 1);
}

TEST_F(CacheTransfersTest, SmallerValuesDoNotOvertakeOneThatWaits) {
  AddPausedWriters(kMaxValueCount - 1);
  const Caller& holder = AddWriter(kMaxOriginValueBytes / 2);
  AddWriter();
  const Caller& small_writer = AddWriter(2000);
  RunUntilFinished(holder);
  EXPECT_GT(small_writer.steps->capsule_count(), 0);
  RunUntilFinished(small_writer);
}

TEST_F(CacheTransfersTest, ClientsThatLeaveTheQueueBlockNobody) {
  AddPausedWriters(kMaxValueCount + 300);
  EXPECT_LT(RunUntilFinished(AddWriter()), 2s);
}

TEST_F(CacheTransfersTest, RefetchOfALargerValueTakesItsRoom) {
  CheckRefetchesEndWithoutDelay({.value = value_});
}

TEST_F(CacheTransfersTest, RefetchOfASmallerValueTakesItsRoom) {
  CheckRefetchesEndWithoutDelay({.value = std::string_view(value_).substr(0, 2000)});
}

TEST_F(CacheTransfersTest, RefetchOfADeletedKeyReleasesItsRoom) {
  CheckRefetchesEndWithoutDelay({});
}

TEST_F(CacheTransfersTest, FailedRefetchReleasesItsRoom) {
  CheckRefetchesEndWithoutDelay({.status = absl::UnavailableError("the store is down")});
}

}  // namespace
}  // namespace capsule::services
