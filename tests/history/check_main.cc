// check_history FILE: exits with 0 if every promise holds, 1 for a violation, 2 for unreadable
// input, and 75 if the only findings are inconclusive.
#include <fmt/core.h>

#include "base/status.h"
#include "history/checker.h"

namespace capsule::history {
namespace {

constexpr size_t kMaxExamplesPerCheck = 3;
constexpr size_t kMaxDescriptionLength = 1500;

void PrintFindings(const char* label, const std::vector<Violation>& findings) {
  std::map<std::string, size_t> counts;
  for (const Violation& finding : findings) {
    if (++counts[finding.check] > kMaxExamplesPerCheck) continue;
    fmt::print("{} {}: {:.{}}\n", label, finding.check, finding.description, kMaxDescriptionLength);
  }
  for (const auto& [check, count] : counts) fmt::print("{} {}: {} in all\n", label, check, count);
}

int CheckFile(const char* path) {
  const absl::StatusOr<History> history = ReadHistory(path);
  if (!history.ok()) {
    fmt::print(stderr, "{}\n", GetMessage(history.status()));
    return 2;
  }
  const Report report = CheckHistory(*history);
  fmt::print("{} seed={}", history->header.scenario, history->header.seed);
  for (const auto& [name, value] : report.statistics) fmt::print(" {}={}", name, value);
  fmt::print("\n");
  PrintFindings("VIOLATION", report.violations);
  PrintFindings("INCONCLUSIVE", report.inconclusive);
  if (!report.violations.empty()) return 1;
  return report.inconclusive.empty() ? 0 : 75;
}

}  // namespace
}  // namespace capsule::history

int main(int argc, char** argv) {
  if (argc == 2) return capsule::history::CheckFile(argv[1]);
  fmt::print(stderr, "usage: check_history FILE\n");
  return 2;
}
