// Runs the commands of docs/tutorial.md and compares their output with the page.
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <gmock/gmock.h>

#include <regex>

#include "base/file.h"
#include "capsule/simulator.h"
#include "support/cluster_fixture.h"

namespace capsule {
namespace {

struct Step {
  std::string command;
  // "..." stands for any text within a line, and any number of spaces matches any other.
  std::string output{};
};

std::vector<Step> ParseConsoleBlocks(const std::string& page) {
  std::vector<Step> steps;
  bool in_block = false;
  for (const std::string& line : std::vector<std::string>(absl::StrSplit(page, '\n'))) {
    if (line.starts_with("```")) {
      in_block = line == "```console";
    } else if (in_block && line.starts_with("$ ")) {
      steps.push_back({line.substr(2)});
    } else if (in_block) {
      steps.back().output += line + "\n";
    }
  }
  return steps;
}

std::regex MakePattern(const std::string& output) {
  const std::string escaped = std::regex_replace(output, std::regex(R"([^\w\s])"), R"(\$&)");
  return std::regex(absl::StrReplaceAll(std::regex_replace(escaped, std::regex(" +"), " +"),
                                        {{R"(\.\.\.)", ".*"}}));
}

TEST(RateLimiterTest, AllowsTheBurstAlsoAtItsExtremes) {
  ASSERT_OK_AND_ASSIGN(
      const std::string source,
      ReadFile(CAPSULE_SOURCE_DIRECTORY "/examples/rate_limiter/rate_limiter.asm"));
  ASSERT_OK_AND_ASSIGN(const Program program, Program::Assemble(source));
  const auto count_allowed = [&](Word interval_us, Word burst) {
    Simulator simulator = Simulator::CreateForProgram(program).value();
    simulator.SetTime(1'800'000'000'000'000);
    Word allowed_count = 0;
    for (int request = 0; request < 5; ++request) {
      allowed_count +=
          simulator.Run(program, std::array<Word, 3>{7, interval_us, burst})->results[0];
    }
    return allowed_count;
  };
  for (const Word burst : {Word{0}, Word{1}, Word{3}, Word{INT64_MAX}, Word{UINT64_MAX}}) {
    EXPECT_EQ(count_allowed(60'000'000, burst), std::min<Word>(burst, 5)) << burst;
  }
  EXPECT_EQ(count_allowed(0, 1), 5);
  EXPECT_EQ(count_allowed(UINT64_MAX, 1), 1);
  EXPECT_LE(count_allowed(UINT64_MAX, 3), 3);
}

using TutorialTest = ClusterTest;

TEST_F(TutorialTest, CommandsPrintWhatThePageShows) {
  const std::filesystem::path root = CAPSULE_SOURCE_DIRECTORY;
  ASSERT_OK_AND_ASSIGN(const std::string page, ReadFile(root / "docs/tutorial.md"));
  EXPECT_THAT(
      page, testing::HasSubstr(ReadFile(root / "examples/rate_limiter/rate_limiter.asm").value()));
  const std::vector<Step> steps = ParseConsoleBlocks(page);
  ASSERT_GE(steps.size(), 8);
  for (const Step& step : steps) {
    const std::vector<std::string> arguments = {
        "sh", "-c", R"(cd "$1" && PATH="$2:$PATH" && )" + step.command,
        "sh", root, CAPSULE_BINARY_DIRECTORY};
    const std::string profile = cluster().state_directory() / "profile.toml";
    ASSERT_OK_AND_ASSIGN(const CommandResult result,
                         RunCommand({arguments, {}, {"CAPSULE_PROFILE=" + profile}}));
    EXPECT_TRUE(std::regex_match(result.output, MakePattern(step.output)))
        << "$ " << step.command << "\n"
        << result.output;
  }
}

}  // namespace
}  // namespace capsule
