#include "replica/audit_log.h"

#include <absl/strings/str_split.h>
#include <gtest/gtest.h>
#include <sys/resource.h>
#include <csignal>

#include <nlohmann/json.hpp>
#include <thread>

#include "base/file.h"
#include "capsule/control.pb.h"
#include "replica/audit_file.h"
#include "support/test_helpers.h"

namespace capsule::replica {
namespace {

std::vector<nlohmann::json> WriteAndParse(const std::vector<AuditRecord>& records) {
  const TemporaryDirectory directory;
  const std::filesystem::path path = directory.path() / "audit.jsonl";
  {
    const auto log = AuditLog::Open(path).value();
    for (const AuditRecord& record : records) log->Append(record);
  }
  const std::vector<std::string> lines =
      absl::StrSplit(ReadFile(path).value(), '\n', absl::SkipEmpty());
  std::vector<nlohmann::json> objects;
  objects.reserve(lines.size());
  for (const std::string& line : lines) objects.push_back(nlohmann::json::parse(line));
  return objects;
}

TEST(AuditLogTest, KeepsAUsersTextInsideOneLine) {
  const std::string text = "a\n{\"role\":\"operator\"} {} %v";
  proto::CreateAllocationRequest request;
  request.mutable_spec()->set_name(text);
  const auto lines =
      WriteAndParse({{"CreateAllocation", "peer", Identity{false, text, 1},
                      AuditLog::CopyRequest(request), absl::NotFoundError(text + "\xff"), 0}});
  ASSERT_EQ(lines.size(), 1);
  EXPECT_EQ(lines[0]["role"], "tenant");
  EXPECT_EQ(lines[0]["tenant"], text);
  EXPECT_EQ(lines[0]["status"], "NOT_FOUND");
  EXPECT_EQ(lines[0]["request"]["spec"]["name"], text);
}

TEST(AuditLogTest, LeavesNoPartialLineAfterACrashOrAFailedWrite) {
  const TemporaryDirectory directory;
  const std::filesystem::path path = directory.path() / "audit.jsonl";
  ASSERT_OK(WriteFileAtomically(path, "{}\n{\"time"));
  rlimit limit = {};
  getrlimit(RLIMIT_FSIZE, &limit);
  const rlimit low_limit = {600, limit.rlim_max};
  std::signal(SIGXFSZ, SIG_IGN);
  setrlimit(RLIMIT_FSIZE, &low_limit);
  EXPECT_OK(AppendToAuditFile(path, "x\n"));
  // It exceeds the limit even after the rotation.
  EXPECT_FALSE(AppendToAuditFile(path, std::string(1000, 'x') + '\n').ok());
  EXPECT_EQ(ReadFile(path).value(), "");
  EXPECT_OK(AppendToAuditFile(path, "xx\n"));
  setrlimit(RLIMIT_FSIZE, &limit);
  EXPECT_EQ(ReadFile(directory.path() / "audit.1.jsonl").value(), "{}\nx\n");
  EXPECT_EQ(ReadFile(path).value(), "xx\n");
}

TEST(AuditLogTest, WritesBatchesAndLinesThatExceedTheFileSizeLimit) {
  constexpr size_t kLineCount = 120;
  const TemporaryDirectory directory;
  const std::filesystem::path path = directory.path() / "audit.jsonl";
  proto::CreateAllocationRequest long_request;
  long_request.mutable_spec()->set_name(std::string(10'000, 'n'));
  rlimit limit = {};
  getrlimit(RLIMIT_FSIZE, &limit);
  const rlimit low_limit = {8192, limit.rlim_max};
  std::signal(SIGXFSZ, SIG_IGN);
  setrlimit(RLIMIT_FSIZE, &low_limit);
  {
    const auto log = AuditLog::Open(path).value();
    log->Append({"Call", "0", {}, AuditLog::CopyRequest(long_request), {}, 0});
    for (size_t index = 1; index < kLineCount; ++index) {
      log->Append({"Call", std::to_string(index), {}, nullptr, {}, 0});
    }
  }
  setrlimit(RLIMIT_FSIZE, &limit);
  std::string text;
  for (const char* name : {"audit.3.jsonl", "audit.2.jsonl", "audit.1.jsonl", "audit.jsonl"}) {
    text += ReadFile(directory.path() / name).value_or("");
  }
  const std::vector<std::string> lines = absl::StrSplit(text, '\n', absl::SkipEmpty());
  ASSERT_EQ(lines.size(), kLineCount);
  EXPECT_EQ(nlohmann::json::parse(lines[0])["request"].dump(), "{}");
  for (size_t index = 0; index < kLineCount; ++index) {
    EXPECT_EQ(nlohmann::json::parse(lines[index])["peer"], std::to_string(index));
  }
}

// A busy machine can delay any one line, so the shortest delay counts.
TEST(AuditLogTest, WritesALineWithin20Ms) {
  constexpr Duration kMaxDelay = std::chrono::milliseconds(20);
  const TemporaryDirectory directory;
  const std::filesystem::path path = directory.path() / "audit.jsonl";
  const auto log = AuditLog::Open(path).value();
  Duration delay = Duration::max();
  for (int attempt = 0; attempt < 200 && delay > kMaxDelay; ++attempt) {
    const uintmax_t file_size = std::filesystem::file_size(path);
    const TimePoint start_time = Clock::now();
    log->Append({"Call", "peer", std::nullopt, nullptr, {}, 0});
    while (std::filesystem::file_size(path) == file_size) {
      std::this_thread::sleep_for(std::chrono::microseconds(200));
    }
    delay = Clock::now() - start_time;
  }
  EXPECT_LE(delay, kMaxDelay);
}

TEST(AuditLogTest, OmitsMemoryContents) {
  proto::AccessMemoryRequest request;
  request.add_load()->add_words(123456789);
  const auto lines =
      WriteAndParse({{"AccessMemory", "peer", {}, AuditLog::CopyRequest(request), {}, 0}});
  EXPECT_EQ(lines.at(0)["request"].dump(), R"({"load":[{}]})");
}

TEST(AuditLogTest, CountsTheDenialsThatItOmits) {
  constexpr size_t kDenialCount = 1000;
  std::vector<AuditRecord> records(
      kDenialCount,
      {"GetAllocation", "peer", {}, nullptr, absl::UnauthenticatedError("denied"), 0});
  records.push_back({"PutTenant", "peer", Identity{true, "", 0}, nullptr, absl::OkStatus(), 0});
  const auto lines = WriteAndParse(records);
  EXPECT_LT(lines.size(), kDenialCount);
  EXPECT_EQ(lines.back()["method"], "PutTenant");
  size_t accounted_count = lines.size();
  for (const nlohmann::json& line : lines) accounted_count += line.value("omitted_lines", 0);
  EXPECT_EQ(accounted_count, records.size());
}

}  // namespace
}  // namespace capsule::replica
