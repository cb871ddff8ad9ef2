// Compares models of flow tables of equal memory: how many flows cannot be pinned, and how many are
// pinned a second time while they are live. See journal/flow-table.md.
#include <fmt/core.h>

#include <array>
#include <queue>
#include <random>
#include <vector>

#include "capsule/program.h"
#include "hashing/key_hash.h"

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

struct Way {
  WayKind kind;
  // Of the table's words.
  double share;
  // Selects the row by the hash shifted this far. 0 in every way gives a flow the same index in
  // each.
  int hash_shift;
};

struct Design {
  const char* name;
  std::vector<Way> ways;
  // A flow that takes a row brings its backend from a later way, so it is not pinned again.
  bool migrates = false;
};

class FlowTable {
 public:
  // A row has four words in either kind of way.
  explicit FlowTable(Design design) : design_(std::move(design)) {
    for (const Way& way : design_.ways) {
      rows_.emplace_back(static_cast<size_t>(way.share * kWordCount / 4));
    }
  }

  State Route(Word hash, double now) {
    for (size_t way = 0; way < rows_.size(); ++way) {
      Row& row = GetRow(way, hash);
      const double guard = std::exchange(row.guard, now + 1);
      const bool is_guarded = design_.ways[way].kind == WayKind::kGuarded;
      if ((is_guarded ? guard : row.deadline) >= now && row.owner != hash) continue;
      bool is_live = false;
      for (size_t other = way; other < (design_.migrates ? rows_.size() : way + 1); ++other) {
        is_live |= GetRow(other, hash).owner == hash && GetRow(other, hash).deadline >= now;
      }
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

  Row& GetRow(size_t way, Word hash) {
    return rows_[way][GetLinearHashRow(hash >> design_.ways[way].hash_shift, rows_[way].size())];
  }

  Design design_;
  std::vector<std::vector<Row>> rows_;
};

struct Packet {
  double time;
  double end_time;
  Word hash;
  bool is_pinned;

  bool operator<(const Packet& other) const { return time > other.time; }
};

// `load` is the mean number of live flows for each row.
void PrintResult(const Design& design, double load) {
  FlowTable table(design);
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
  fmt::print(" {:.2f}% / {:.1f}% |", 100 * unpinned_count / packet_count,
             100 * repinned_count / flow_count);
}

}  // namespace
}  // namespace capsule::services

int main() {
  using enum capsule::services::WayKind;
  const std::vector<capsule::services::Design> designs = {
      {"claimed", {{kClaimed, 1, 0}}},
      {"claimed, claimed", {{kClaimed, 0.5, 0}, {kClaimed, 0.5, 0}}},
      {"guarded, guarded", {{kGuarded, 0.5, 0}, {kGuarded, 0.5, 0}}},
      {"guarded, claimed", {{kGuarded, 0.5, 0}, {kClaimed, 0.5, 0}}},
      {"guarded x 2, claimed",
       {{kGuarded, 1. / 3, 0}, {kGuarded, 1. / 3, 0}, {kClaimed, 1. / 3, 0}}},
      {"independent: guarded, claimed", {{kGuarded, 0.5, 0}, {kClaimed, 0.5, 16}}},
      {"independent: guarded 1/3, claimed 2/3", {{kGuarded, 1. / 3, 0}, {kClaimed, 2. / 3, 16}}},
      {"independent: guarded 2/3, claimed 1/3", {{kGuarded, 2. / 3, 0}, {kClaimed, 1. / 3, 16}}},
      {"independent: guarded x 2, claimed",
       {{kGuarded, 1. / 3, 0}, {kGuarded, 1. / 3, 16}, {kClaimed, 1. / 3, 32}}},
      {"independent: guarded x 3, claimed",
       {{kGuarded, 0.25, 0}, {kGuarded, 0.25, 16}, {kGuarded, 0.25, 32}, {kClaimed, 0.25, 48}}},
      {"independent: claimed x 2, migrating", {{kClaimed, 0.5, 0}, {kClaimed, 0.5, 16}}, true},
      {"independent: claimed x 4, migrating",
       {{kClaimed, 0.25, 0}, {kClaimed, 0.25, 16}, {kClaimed, 0.25, 32}, {kClaimed, 0.25, 48}},
       true}};
  fmt::print(
      "Unpinned packets / live flows pinned again, at loads 0.05, 0.1, 0.25, 0.5, 1 and 4\n");
  for (const auto& design : designs) {
    fmt::print("| {} |", design.name);
    for (const double load : {0.05, 0.1, 0.25, 0.5, 1.0, 4.0}) {
      capsule::services::PrintResult(design, load);
    }
    fmt::print("\n");
  }
}
