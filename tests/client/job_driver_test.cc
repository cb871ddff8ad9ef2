// The driver on a fake clock. The jobs record their capsules instead of sending them.
#include "client/job_driver.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <map>

namespace capsule::client {
namespace {

using namespace std::chrono_literals;

struct SentCapsule {
  AllocationId allocation_id = 0;
  size_t index = 0;
  uint64_t tag = 0;
};

// Each operation has the given steps.
class RecordingJob final : public Job {
 public:
  RecordingJob(std::vector<SentCapsule>& sent, AllocationId allocation_id, size_t operation_count,
               std::vector<Step> steps = {Step{}})
      : Job(allocation_id, 1, operation_count), sent_(sent), steps_(std::move(steps)) {}

  absl::StatusOr<Step> StartOperation(size_t index) override {
    progress_[index] = {};
    max_active_count = std::max(max_active_count, progress_.size());
    return steps_[0];
  }

  absl::Status SubmitCapsule(Channel& /*channel*/, size_t index, uint32_t /*capsule_index*/,
                             uint64_t tag) override {
    if (is_channel_full) return absl::ResourceExhaustedError("the channel is full");
    sent_.push_back({allocation_id(), index, tag});
    return absl::OkStatus();
  }

  absl::StatusOr<Step> HandleCompletion(const Completion& completion) override {
    Progress& progress = progress_.at(completion.tag);
    progress.status.Update(ToStatus(completion));
    if (++progress.completion_count < steps_[progress.step_index].capsule_count) return Step{};
    if (!progress.status.ok()) return progress.status;
    progress.completion_count = 0;
    if (++progress.step_index < steps_.size()) return steps_[progress.step_index];
    progress_.erase(completion.tag);
    ++finished_count;
    return Step{.capsule_count = 0};
  }

  bool is_channel_full = false;
  size_t finished_count = 0;
  size_t max_active_count = 0;

 private:
  struct Progress {
    size_t step_index = 0;
    uint32_t completion_count = 0;
    absl::Status status;
  };

  std::vector<SentCapsule>& sent_;
  const std::vector<Step> steps_;
  std::map<size_t, Progress> progress_;
};

class JobDriverTest : public testing::Test {
 protected:
  // Returns the capsules that have been submitted since the last call.
  std::vector<SentCapsule> AdvanceTime(Duration duration = 1ms) {
    driver_.Advance(now_ += duration);
    return std::exchange(sent_, {});
  }

  void CompleteCapsules(std::span<const SentCapsule> capsules,
                        Outcome outcome = Outcome::kReplied) {
    for (const SentCapsule& capsule : capsules) {
      driver_.HandleCompletion({.tag = capsule.tag, .outcome = outcome}, now_);
    }
  }

  // Runs a token bucket with a burst of 100 ms until a job ends.
  JobDriver::JobResult RunAtRate(double rate_per_s,
                                 const std::function<void(const SentCapsule&)>& on_reply = {}) {
    while (true) {
      if (auto result = driver_.TakeResult()) return *result;
      token_count_ = std::min(token_count_ + rate_per_s / 1000, rate_per_s / 10);
      for (const SentCapsule& capsule : AdvanceTime()) {
        const bool is_admitted = token_count_ >= 1;
        token_count_ -= is_admitted ? 1 : 0;
        throttled_count_ += is_admitted ? 0 : 1;
        if (is_admitted && on_reply) on_reply(capsule);
        CompleteCapsules({&capsule, 1}, is_admitted ? Outcome::kReplied : Outcome::kThrottled);
      }
    }
  }

  // Runs a job of uploads with two steps, whose second waits for one of `connection_count`
  // connections and takes 100 ms there. Returns the longest such wait.
  Duration RunUploadsToStore(size_t operation_count, size_t connection_count) {
    RecordingJob job(sent_, 1, operation_count, {{64, Transfer::kUpload}, {1}});
    driver_.Start(job, 0);
    std::vector<uint32_t> capsule_counts(operation_count);
    std::vector<TimePoint> idle_times(connection_count);
    std::multimap<TimePoint, SentCapsule> replies;
    Duration max_wait{};
    while (!driver_.TakeResult()) {
      for (const SentCapsule& capsule : AdvanceTime()) {
        TimePoint reply_time = now_;
        if (++capsule_counts[capsule.index] > 64) {
          TimePoint& idle_time = *std::ranges::min_element(idle_times);
          reply_time = idle_time = std::max(idle_time, now_) + 100ms;
        }
        max_wait = std::max(max_wait, reply_time - now_);
        replies.emplace(reply_time, capsule);
      }
      for (; !replies.empty() && replies.begin()->first <= now_; replies.erase(replies.begin())) {
        CompleteCapsules({&replies.begin()->second, 1}, Outcome::kEndpointReplied);
      }
    }
    EXPECT_EQ(job.finished_count, operation_count);
    return max_wait;
  }

  // Runs 100 separate uploads. The writes of the first `hung_count` time out in the store.
  size_t CountFailedUploads(size_t hung_count) {
    std::vector<std::vector<SentCapsule>> sent(100);
    std::deque<RecordingJob> jobs;
    for (auto& capsules : sent) driver_.Start(jobs.emplace_back(capsules, 1, 1, upload_steps_), 0);
    std::vector<size_t> capsule_counts(jobs.size());
    std::multimap<TimePoint, SentCapsule> writes;
    size_t failed_count = 0;
    for (size_t result_count = 0; result_count < jobs.size();) {
      AdvanceTime();
      for (size_t index = 0; index < jobs.size(); ++index) {
        for (const SentCapsule& capsule : std::exchange(sent[index], {})) {
          if (++capsule_counts[index] > 128 && index < hung_count) {
            writes.emplace(now_ + 1s, capsule);
          } else {
            CompleteCapsules({&capsule, 1}, Outcome::kEndpointReplied);
          }
        }
      }
      for (; !writes.empty() && writes.begin()->first <= now_; writes.erase(writes.begin())) {
        CompleteCapsules({&writes.begin()->second, 1}, Outcome::kTimeout);
      }
      for (; const auto result = driver_.TakeResult(); ++result_count) {
        failed_count += result->status.ok() ? 0 : 1;
      }
    }
    return failed_count;
  }

  const std::vector<Step> upload_steps_ = {{64, Transfer::kUpload}, {64, Transfer::kUpload}, {1}};
  const std::vector<Step> download_steps_ = {
      {1}, {64, Transfer::kDownload}, {64, Transfer::kDownload}};
  const std::unique_ptr<Channel> channel_ = Channel::Open({.timeout = 1s}).value();
  JobDriver driver_{*channel_};
  const TimePoint start_time_ = TimePoint() + 1h;
  TimePoint now_ = start_time_;
  std::vector<SentCapsule> sent_;
  double token_count_ = 0;
  size_t throttled_count_ = 0;
};

TEST_F(JobDriverTest, EmptyJobEndsAtOnce) {
  RecordingJob job(sent_, 1, 0);
  driver_.Start(job, 7);
  AdvanceTime();
  EXPECT_EQ(driver_.TakeResult().value().tag, 7);
  EXPECT_FALSE(driver_.GetNextDeadline());
}

TEST_F(JobDriverTest, BatchUsesTheWholeRateWithFewThrottledCapsules) {
  RecordingJob job(sent_, 1, 200'000);
  driver_.Start(job, 0);
  EXPECT_TRUE(RunAtRate(20'000).status.ok());
  EXPECT_EQ(job.finished_count, 200'000);
  EXPECT_LE(job.max_active_count, 256);
  EXPECT_LT(now_ - start_time_, 10'200ms);
  EXPECT_LT(throttled_count_, 400'000);
}

TEST(ThrottleBackoffTest, RoundsOfTwoClientsDoNotKeepTheirOrder) {
  std::array<ThrottleBackoff, 2> backoffs;
  std::array<TimePoint, 2> times = {TimePoint(1h), TimePoint(1h + 100us)};
  int overtake_count = 0;
  for (int round = 0; round < 30; ++round) {
    const bool was_ahead = times[0] < times[1];
    for (size_t index = 0; index < 2; ++index) {
      backoffs[index].RecordCompletion(/*is_throttled=*/true);
      times[index] += backoffs[index].EndRound(times[index]);
    }
    overtake_count += was_ahead != (times[0] < times[1]) ? 1 : 0;
  }
  EXPECT_GT(overtake_count, 0);
}

TEST_F(JobDriverTest, ThrottledJobFailsAfterTheTimeout) {
  RecordingJob job(sent_, 1, 1000);
  driver_.Start(job, 0);
  EXPECT_TRUE(absl::IsResourceExhausted(RunAtRate(0).status));
  EXPECT_GE(now_ - start_time_, 1s);
  EXPECT_LT(now_ - start_time_, 1100ms);
}

TEST_F(JobDriverTest, PauseOfTheProcessIsNoTimeout) {
  RecordingJob job(sent_, 1, 1);
  driver_.Start(job, 0);
  CompleteCapsules(AdvanceTime(), Outcome::kThrottled);
  CompleteCapsules(AdvanceTime(1min), Outcome::kThrottled);
  EXPECT_TRUE(RunAtRate(1000).status.ok());
}

TEST_F(JobDriverTest, RefusedAndThrottledAllocationsDelayNoOther) {
  RecordingJob refused(sent_, 1, 1);
  RecordingJob throttled(sent_, 2, 1);
  RecordingJob healthy(sent_, 3, 1);
  refused.is_channel_full = true;
  driver_.Start(refused, 1);
  driver_.Start(throttled, 2);
  CompleteCapsules(AdvanceTime(), Outcome::kThrottled);
  driver_.Start(healthy, 3);
  const std::vector<SentCapsule> capsules = AdvanceTime(0ms);
  ASSERT_EQ(capsules.size(), 1);
  EXPECT_EQ(capsules[0].allocation_id, 3);
  EXPECT_TRUE(driver_.HasBacklog(1, Transfer::kNone));
  EXPECT_FALSE(driver_.HasBacklog(3, Transfer::kNone));
}

TEST_F(JobDriverTest, RefusedJobIsUnavailableAfterTheTimeout) {
  RecordingJob job(sent_, 1, 1000);
  job.is_channel_full = true;
  driver_.Start(job, 0);
  EXPECT_TRUE(absl::IsUnavailable(RunAtRate(1000).status));
  EXPECT_GE(now_ - start_time_, 1s);
  EXPECT_LT(now_ - start_time_, 1100ms);
}

TEST_F(JobDriverTest, OperationAdvancesWhileAnotherWaits) {
  RecordingJob job(sent_, 1, 2, {Step{}, Step{}});
  driver_.Start(job, 0);
  CompleteCapsules(std::span<const SentCapsule>(AdvanceTime()).last(1));
  EXPECT_EQ(AdvanceTime().at(0).index, 1);
}

TEST_F(JobDriverTest, FailedJobWaitsForItsCapsulesAndSendsNoMore) {
  RecordingJob job(sent_, 1, 1000);
  driver_.Start(job, 0);
  const std::vector<SentCapsule> capsules = AdvanceTime();
  CompleteCapsules(std::span(capsules).first(1), Outcome::kLost);
  CompleteCapsules(std::span(capsules).subspan(1, 1), Outcome::kThrottled);
  EXPECT_TRUE(AdvanceTime(40ms).empty());
  EXPECT_FALSE(driver_.TakeResult());
  CompleteCapsules(std::span(capsules).subspan(2));
  EXPECT_TRUE(absl::IsDataLoss(driver_.TakeResult().value().status));
}

TEST_F(JobDriverTest, CancelledJobSendsNoMore) {
  RecordingJob job(sent_, 1, 1000, upload_steps_);
  bool is_cancelled = false;
  driver_.Start(job, 0, [&] { return is_cancelled; });
  const std::vector<SentCapsule> capsules = AdvanceTime();
  is_cancelled = true;
  CompleteCapsules(capsules);
  const auto fail_test = [](const SentCapsule&) { ADD_FAILURE() << "a capsule was sent"; };
  EXPECT_TRUE(absl::IsCancelled(RunAtRate(1e6, fail_test).status));
}

TEST_F(JobDriverTest, NoTransferIsIdleForATimeoutAtAnyRate) {
  for (const double rate_per_s : {20.0, 100.0, 300.0, 1000.0, 100'000.0}) {
    RecordingJob job(sent_, 1, 30, upload_steps_);
    driver_.Start(job, 0);
    std::map<size_t, TimePoint> reply_times;
    const auto check_idle_time = [&](const SentCapsule& capsule) {
      TimePoint& reply_time = reply_times.try_emplace(capsule.index, now_).first->second;
      EXPECT_LT(now_ - std::exchange(reply_time, now_), 1s) << "rate_per_s is " << rate_per_s;
    };
    EXPECT_TRUE(RunAtRate(rate_per_s, check_idle_time).status.ok());
    EXPECT_EQ(job.finished_count, 30);
    EXPECT_LE(job.max_active_count, 8);
  }
}

TEST_F(JobDriverTest, SeparateLargeValuesWaitWhileTheAllocationReplies) {
  std::deque<RecordingJob> jobs;
  while (jobs.size() < 100) driver_.Start(jobs.emplace_back(sent_, 1, 1, upload_steps_), 0);
  for (size_t count = 0; count < jobs.size(); ++count) EXPECT_TRUE(RunAtRate(1000).status.ok());
  EXPECT_GT(now_ - start_time_, 12s);
}

TEST_F(JobDriverTest, WaitingLargeValuesFailWhenTheAllocationIsSilent) {
  std::deque<RecordingJob> jobs;
  while (jobs.size() < 100) driver_.Start(jobs.emplace_back(sent_, 1, 1, upload_steps_), 0);
  while (now_ - start_time_ < 1100ms) AdvanceTime();
  size_t failed_count = 0;
  while (const auto result = driver_.TakeResult()) {
    failed_count += absl::IsUnavailable(result->status) ? 1 : 0;
  }
  EXPECT_EQ(failed_count, 99);
}

TEST_F(JobDriverTest, UnansweredUploadsDelayNoDownload) {
  std::vector<SentCapsule> unanswered;
  std::deque<RecordingJob> uploads;
  while (uploads.size() < 300)
    driver_.Start(uploads.emplace_back(unanswered, 1, 1, upload_steps_), 0);
  AdvanceTime();
  EXPECT_TRUE(driver_.HasBacklog(1, Transfer::kUpload));
  EXPECT_FALSE(driver_.HasBacklog(1, Transfer::kDownload));
  EXPECT_FALSE(driver_.HasBacklog(1, Transfer::kNone));
  RecordingJob download(sent_, 1, 1, download_steps_);
  driver_.Start(download, 7);
  const JobDriver::JobResult result = RunAtRate(1e6);
  EXPECT_EQ(result.tag, 7);
  EXPECT_TRUE(result.status.ok());
  EXPECT_LT(now_ - start_time_, 10ms);
}

TEST_F(JobDriverTest, WaitingUploadsFailWhileOnlyReadsGetReplies) {
  std::vector<SentCapsule> unanswered;
  std::deque<RecordingJob> uploads;
  while (uploads.size() < 100)
    driver_.Start(uploads.emplace_back(unanswered, 1, 1, upload_steps_), 0);
  AdvanceTime();
  RecordingJob hits(sent_, 1, 1'000'000);
  RecordingJob downloads(sent_, 1, 1'000'000, download_steps_);
  driver_.Start(hits, 1);
  driver_.Start(downloads, 2);
  while (now_ - start_time_ < 1100ms) CompleteCapsules(AdvanceTime());
  size_t failed_count = 0;
  while (const auto result = driver_.TakeResult()) {
    failed_count += result->tag == 0 && absl::IsUnavailable(result->status) ? 1 : 0;
  }
  // Four have sent their parts.
  EXPECT_EQ(failed_count, 96);
  EXPECT_GT(downloads.finished_count, 0);
}

TEST_F(JobDriverTest, WaitingDownloadsStopNoOtherRead) {
  std::deque<RecordingJob> jobs;
  while (jobs.size() < 5000) driver_.Start(jobs.emplace_back(sent_, 1, 1, download_steps_), 0);
  CompleteCapsules(AdvanceTime());
  AdvanceTime();
  EXPECT_FALSE(driver_.HasBacklog(1, Transfer::kDownload));
}

TEST_F(JobDriverTest, UploadsOutlastWritesThatHangInTheStore) {
  EXPECT_EQ(CountFailedUploads(/*hung_count=*/4), 4);
}

// The expected failure of the known issue B1100.
TEST_F(JobDriverTest, UploadsOutlastTwoRoundsOfWritesThatHang) {
  const size_t failed_count = CountFailedUploads(/*hung_count=*/8);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(failed_count, 8), "failed_count");
}

TEST_F(JobDriverTest, UploadsFailAfterTwoTimeoutsIfEveryWriteHangs) {
  EXPECT_EQ(CountFailedUploads(/*hung_count=*/100), 100);
  EXPECT_LT(now_ - start_time_, 2100ms);
}

TEST_F(JobDriverTest, RestartedUploadCountsAsATransferAgain) {
  RecordingJob job(sent_, 1, 100, {{64, Transfer::kUpload}, {1}, {64, Transfer::kUpload}, {1}});
  driver_.Start(job, 0);
  EXPECT_TRUE(RunAtRate(1e7).status.ok());
  EXPECT_LE(job.max_active_count, 32);
  EXPECT_EQ(CountFailedUploads(/*hung_count=*/100), 100);
}

TEST_F(JobDriverTest, UploadsUseEveryConnectionOfAStore) {
  EXPECT_LT(RunUploadsToStore(/*operation_count=*/640, /*connection_count=*/32), 1s);
  EXPECT_LT(now_ - start_time_, 3s);
}

TEST_F(JobDriverTest, UploadsDoNotOverloadAStore) {
  EXPECT_LT(RunUploadsToStore(/*operation_count=*/200, /*connection_count=*/1), 1s);
}

TEST(UploadWindowTest, StaysSmallForAFastStoreAndForOneWithAQueue) {
  UploadWindow fast_window;
  UploadWindow queued_window;
  queued_window.RecordLatency(20ms, 1s);
  for (int count = 0; count < 100; ++count) {
    fast_window.RecordLatency(1ms, 1s);
    queued_window.RecordLatency(20ms * queued_window.size(), 1s);
  }
  EXPECT_EQ(fast_window.size(), 4);
  EXPECT_EQ(queued_window.size(), 4);
}

TEST(UploadWindowTest, SuccessiveBatchesOfSeveralClientsBuildNoQueue) {
  constexpr Duration kWriteDuration = 10ms;
  std::array<UploadWindow, 12> windows;
  const auto get_latency = [&] {
    Duration latency{};
    for (const UploadWindow& window : windows) latency += kWriteDuration * window.size();
    return latency;
  };
  for (size_t batch_index = 0; batch_index < 100; ++batch_index) {
    UploadWindow& window = windows.at(batch_index % windows.size()) = {};
    for (int count = 0; count < 100; ++count) window.RecordLatency(get_latency(), 1s);
  }
  EXPECT_EQ(get_latency(), kWriteDuration * 4 * windows.size());
}

TEST_F(JobDriverTest, AtMost32UploadsWaitForAStore) {
  RunUploadsToStore(/*operation_count=*/640, /*connection_count=*/640);
  EXPECT_GE(now_ - start_time_, 640 / 32 * 100ms);
}

TEST_F(JobDriverTest, DirectionsTakeTurnsAtALowRate) {
  RecordingJob uploads(sent_, 1, 10, upload_steps_);
  RecordingJob downloads(sent_, 1, 10, download_steps_);
  driver_.Start(uploads, 0);
  driver_.Start(downloads, 1);
  EXPECT_TRUE(RunAtRate(100).status.ok());
  EXPECT_GE(std::min(uploads.finished_count, downloads.finished_count), 8);
  EXPECT_TRUE(RunAtRate(100).status.ok());
}

}  // namespace
}  // namespace capsule::client
