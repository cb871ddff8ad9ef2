#include "lane/path_listener.h"

#include <gtest/gtest.h>

#include "base/temporary_directory.h"
#include "lane/unix_socket.h"

namespace capsule::lane {
namespace {

class PathListenerTest : public testing::Test {
 protected:
  bool CheckPath(PathListener& listener) {
    return listener.CheckPath(now_ += PathListener::kCheckInterval);
  }
  bool IsReachable() const { return ConnectTo(path_).is_open(); }

  const TemporaryDirectory directory_;
  const std::filesystem::path path_ = directory_.path() / "sockets/listener";
  TimePoint now_;
};

TEST_F(PathListenerTest, ListensOnceTheDirectoryExistsAndReportsEachErrorOnce) {
  PathListener listener(path_, /*creates_directory=*/false);
  EXPECT_TRUE(absl::IsNotFound(listener.status()));
  EXPECT_FALSE(CheckPath(listener));

  std::filesystem::create_directory(path_.parent_path());

  EXPECT_TRUE(CheckPath(listener));
  EXPECT_TRUE(listener.status().ok());
  EXPECT_TRUE(IsReachable());
  EXPECT_FALSE(CheckPath(listener));
}

TEST_F(PathListenerTest, RestoresARemovedDirectoryAtTheSecondCheck) {
  PathListener listener(path_, /*creates_directory=*/true);
  std::filesystem::remove_all(path_.parent_path());

  EXPECT_FALSE(CheckPath(listener));
  EXPECT_FALSE(listener.CheckPath(now_));
  EXPECT_FALSE(IsReachable());
  EXPECT_TRUE(CheckPath(listener));
  EXPECT_TRUE(IsReachable());
}

TEST_F(PathListenerTest, KeepsTheFileOfASuccessorAndRemovesItsOwn) {
  std::optional<PathListener> predecessor(std::in_place, path_, /*creates_directory=*/true);
  std::filesystem::remove(path_);
  std::optional<PathListener> successor(std::in_place, path_, /*creates_directory=*/true);
  CheckPath(*predecessor);
  EXPECT_TRUE(CheckPath(*predecessor));
  EXPECT_FALSE(predecessor->status().ok());

  predecessor.reset();
  EXPECT_TRUE(IsReachable());
  successor.reset();
  EXPECT_FALSE(std::filesystem::exists(path_));
}

TEST_F(PathListenerTest, TakesThePathBackAfterTheSuccessorHasEnded) {
  PathListener listener(path_, /*creates_directory=*/true);
  std::filesystem::remove(path_);
  ASSERT_TRUE(ListenAt(path_).is_open());

  CheckPath(listener);
  EXPECT_TRUE(CheckPath(listener));
  EXPECT_TRUE(IsReachable());
}

}  // namespace
}  // namespace capsule::lane
