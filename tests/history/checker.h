// Checks a history against the promises in docs/guarantees.md. It uses no product code.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "history/history.h"

namespace capsule::history {

struct Violation {
  // The name of the check, as in docs/guarantees.md.
  std::string check;
  std::string description;
};

struct Report {
  std::vector<Violation> violations;
  // Time limits that were missed by less than the machine's recorded stalls in the same interval.
  // Safety violations are never listed here.
  std::vector<Violation> inconclusive;
  // How much each check examined, and the worst times.
  std::map<std::string, int64_t> statistics;
};

Report CheckHistory(const History& history);

}  // namespace capsule::history
