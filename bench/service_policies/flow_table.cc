// Compares models of flow tables of equal memory: how many flows cannot be pinned, and how many are
// pinned a second time while they are live. See journal/flow-table.md.
#include <fmt/core.h>

#include <array>
#include <queue>
#include <random>
#include <vector>

#include "capsule/program.h"
#include "services/hash.h"

namespace capsule::services {
namespace {

// In idle timeouts.
constexpr double kPacketInterval = 0.5;
constexpr double kMeanLifetime = 4;
constexpr double kDuration = 200;
constexpr uint32_t kWordCount = 24576;

enum class WayKind : uint8_t {
  // Any flow takes a row whose owner has expired.
  kClaimed,
  // A row is taken only after no flow at all has reached it for the timeout.
  kGuarded,
};
enum class State : uint8_t { kPinned, kNew, kUnpinned };

class FlowTable {
 public:
  // A row has four words in either kind of way.
  explicit FlowTable(const std::vector<WayKind>& kinds)
      : kinds_(kinds), ways_(kinds.size(), std::vector<Row>(kWordCount / 4 / kinds.size())) {}

  State Route(Word hash, double now) {
    for (size_t way = 0; way < ways_.size(); ++way) {
      Row& row = ways_[way][GetLinearHashRow(hash, ways_[way].size())];
      const double guard = std::exchange(row.guard, now + 1);
      const bool is_free = (kinds_[way] == WayKind::kGuarded ? guard : row.deadline) < now;
      if (!is_free && row.owner != hash) continue;
      const bool is_live = row.owner == hash && row.deadline >= now;
      row.owner = hash;
      row.deadline = now + 1;
      return is_live ? State::kPinned : State::kNew;
    }
    return State::kUnpinned;
  }

 private:
  struct Row {
    Word owner = 0;
    double deadline = -1;
    double guard = -1;
  };

  std::vector<WayKind> kinds_;
  std::vector<std::vector<Row>> ways_;
};

struct Packet {
  double time;
  double end_time;
  Word hash;
  bool is_pinned;

  bool operator<(const Packet& other) const { return time > other.time; }
};

// `load` is the mean number of live flows for each row.
void PrintResult(const std::vector<WayKind>& kinds, double load) {
  FlowTable table(kinds);
  std::mt19937_64 random(1);
  std::exponential_distribution<double> lifetime(1 / kMeanLifetime);
  std::exponential_distribution<double> gap(load * kWordCount / 4 / kMeanLifetime);
  std::priority_queue<Packet> packets;
  double time = 0;
  while ((time += gap(random)) < kDuration) {
    packets.push({time, time + lifetime(random), HashKey(random()), false});
  }
  const auto flow_count = static_cast<double>(packets.size());
  double packet_count = 0;
  double unpinned_count = 0;
  double repinned_count = 0;
  while (!packets.empty()) {
    Packet packet = packets.top();
    packets.pop();
    const State state = table.Route(packet.hash, packet.time);
    ++packet_count;
    if (state == State::kUnpinned) ++unpinned_count;
    if (packet.is_pinned && state != State::kPinned) ++repinned_count;
    packet.is_pinned = state != State::kUnpinned;
    packet.time += kPacketInterval;
    if (packet.time < packet.end_time) packets.push(packet);
  }
  fmt::print(" {:.1f}% / {:.1f}% |", 100 * unpinned_count / packet_count,
             100 * repinned_count / flow_count);
}

}  // namespace
}  // namespace capsule::services

int main() {
  using enum capsule::services::WayKind;
  using Design = std::pair<const char*, std::vector<capsule::services::WayKind>>;
  fmt::print("Unpinned packets / live flows pinned again, at loads 0.05, 0.1, 0.25, 1 and 4\n");
  for (const auto& [name, kinds] :
       {Design{"claimed", {kClaimed}}, Design{"claimed, claimed", {kClaimed, kClaimed}},
        Design{"guarded, guarded", {kGuarded, kGuarded}},
        Design{"guarded, claimed", {kGuarded, kClaimed}},
        Design{"guarded x 2, claimed", {kGuarded, kGuarded, kClaimed}}}) {
    fmt::print("| {} |", name);
    for (const double load : {0.05, 0.1, 0.25, 1.0, 4.0})
      capsule::services::PrintResult(kinds, load);
    fmt::print("\n");
  }
}
