#include "replica/task.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <vector>

namespace capsule::replica {
namespace {

using testing::ElementsAre;

// A read returns its own number, once the test has let it finish.
class SharedReadTest : public testing::Test {
 protected:
  Task<int> Read() {
    return AwaitCallback<int>([this](const auto& callback) { reads_.emplace_back(callback); });
  }

  Task<void> Call() {
    const std::function<Task<int>()> read = [this] { return Read(); };
    const auto result = co_await shared_read_.Get(read);
    results_.push_back(*result);
  }

  void StartCall() {
    SpawnTask(io_context_, Call());
    io_context_.poll();
  }

  void FinishRead(size_t number) {
    while (reads_.size() < number) io_context_.run_one();
    reads_[number - 1](static_cast<int>(number));
    io_context_.poll();
  }

  asio::io_context io_context_;
  SharedRead<int> shared_read_;
  std::vector<std::function<void(int)>> reads_;
  std::vector<int> results_;
};

TEST_F(SharedReadTest, CallersShareTheNextReadAndNeverOneThatHasStarted) {
  for (int index = 0; index < 4; ++index) StartCall();
  EXPECT_EQ(reads_.size(), 1);
  FinishRead(1);
  EXPECT_THAT(results_, ElementsAre(1));
  FinishRead(2);
  EXPECT_THAT(results_, ElementsAre(1, 2, 2, 2));
  EXPECT_EQ(reads_.size(), 2);
}

}  // namespace
}  // namespace capsule::replica
