#include "base/file.h"

#include "support/test_helpers.h"

namespace capsule {
namespace {

TEST(WriteFileAtomicallyTest, ReplacesTheTargetOfASymbolicLink) {
  const TemporaryDirectory directory;
  const std::filesystem::path link = directory.path() / "link";
  const std::filesystem::path target = directory.path() / "target";
  std::filesystem::create_symlink("target", link);
  EXPECT_TRUE(absl::IsInvalidArgument(WriteFileAtomically(link, "new")));
  ASSERT_OK(WriteFileAtomically(target, "old"));
  ASSERT_OK(WriteFileAtomically(link, "new"));
  EXPECT_TRUE(std::filesystem::is_symlink(link));
  EXPECT_EQ(ReadFile(target).value_or(""), "new");
}

TEST(WriteFileAtomicallyTest, WritesToAPipe) {
  const TemporaryDirectory directory;
  const std::filesystem::path path = directory.path() / "pipe";
  ASSERT_EQ(mkfifo(path.c_str(), 0600), 0);
  const FileDescriptor reader(open(path.c_str(), O_RDONLY | O_NONBLOCK));
  ASSERT_OK(WriteFileAtomically(path, "text"));
  EXPECT_TRUE(std::filesystem::is_fifo(path));
  EXPECT_EQ(ReadToEnd(reader.get(), "pipe", 100).value_or(""), "text");
}

}  // namespace
}  // namespace capsule
