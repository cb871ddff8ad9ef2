#include "base/descriptor_limit.h"

#include <gtest/gtest.h>

#include <vector>

#include "base/file.h"

namespace capsule {
namespace {

TEST(DescriptorLimitTest, CountsFreeDescriptorsOfAnyNumber) {
  rlimit previous_limit = {};
  getrlimit(RLIMIT_NOFILE, &previous_limit);
  const rlimit limit = {600, previous_limit.rlim_max};
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &limit), 0);
  std::vector<FileDescriptor> files;
  do {
    files.emplace_back(open("/dev/null", O_RDONLY | O_CLOEXEC));
  } while (files.back().is_open());
  // The lowest numbers become free.
  files.erase(files.begin(), files.begin() + 600 / 4 + 2);
  EXPECT_TRUE(HasDescriptorsBesideSpares(2));
  EXPECT_FALSE(HasDescriptorsBesideSpares(3));
  // So do some of the spare numbers. The last element is the failed call's.
  files.erase(files.end() - 41, files.end());
  EXPECT_TRUE(HasDescriptorsBesideSpares(42));
  EXPECT_FALSE(HasDescriptorsBesideSpares(43));
  setrlimit(RLIMIT_NOFILE, &previous_limit);
}

}  // namespace
}  // namespace capsule
