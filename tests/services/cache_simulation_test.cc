// The cache's protocol under seeded faults. CAPSULE_CACHE_SEED_COUNT runs more seeds.
#include <gtest/gtest.h>

#include <cstdlib>
#include <deque>

#include "services/cache_steps.h"
#include "services/simulated_origin.h"
#include "services/tables.h"

namespace capsule::services {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;

// Another program writes it, and then invalidates it.
constexpr std::string_view kExternalKey = "external";

// The write of one value of a key, and the reads that have returned it.
struct ValueUse {
  // The value was current by then, and still was at last_start_time.
  TimePoint first_end_time = TimePoint::max();
  TimePoint last_start_time{};
  bool is_acknowledged = false;
  bool is_aborted = false;
};

// Gibbons and Korach's test for a register with distinct values: no value must be current
// throughout a time in which another one must be current at some point.
void CheckLinearizability(const std::map<std::string, ValueUse>& uses) {
  for (const auto& [value, use] : uses) {
    if (use.first_end_time >= use.last_start_time) continue;
    for (const auto& [other_value, other] : uses) {
      ASSERT_FALSE(&other != &use && other.first_end_time < use.last_start_time &&
                   other.last_start_time > use.first_end_time)
          << "no order fits \"" << value.substr(0, 8) << "\" and " << other_value.substr(0, 8);
    }
  }
}

class CacheSimulation {
 public:
  CacheSimulation(uint64_t seed, const CacheLayout& layout, uint64_t word_count)
      : world(seed, MakeCacheTables(word_count, layout).value()),
        programs_(CachePrograms::Get(FindCacheLayout(world.record.spec.tables).value())) {
    EXPECT_TRUE(ServeAt(0));
  }

  // Also after a failure, the earlier origin may be fenced.
  bool ServeAt(size_t socket) {
    SimulatedOrigin& successor = origins_.emplace_back(world, store, origins_.size());
    if (!successor.Serve(socket)) return false;
    // As CacheServer does.
    if (origin != nullptr && socket == socket_) origin->Close();
    origin = &successor;
    socket_ = socket;
    return true;
  }

  void Read(
      const std::string& key, Admission admission, const std::function<void()>& next = [] {}) {
    const CacheKey encoded = programs_.EncodeKey(key, 1);
    const auto steps = std::make_shared<ReadSteps>(programs_, key, encoded, admission,
                                                   std::exchange(previous_key_hash_, encoded.hash));
    RunStep(steps, [=, this, start_time = world.now(), version = invalidated_version_] {
      if (const absl::StatusOr<CacheRead>& read = steps->result(); read.ok()) {
        ++(read->hit ? hit_count : miss_count);
        CheckRead(key, std::string(read->value.value()), start_time, version);
      }
      next();
    });
  }

  void RunClient() {
    const auto next = [this] {
      world.Schedule(world.DrawDelay(milliseconds(100)), [this] { RunClient(); });
    };
    const std::array<std::string_view, 6> keys = {"a", "a",          "b",
                                                  "c", kExternalKey, SimulatedStore::kExpiringKey};
    const std::string key(keys[world.DrawIndex(keys.size())]);
    if (!world.Draw(write_probability) || key == SimulatedStore::kExpiringKey) {
      const bool is_wide = programs_.GetShape().value_bytes > kMaxCacheRowBytes;
      const Admission usual = is_wide ? Admission::kByOrigin : Admission::kNone;
      return Read(key, world.Draw(0.3) ? Admission::kImmediate : usual, next);
    }
    key == kExternalKey ? WriteExternally() : Write(key);
    next();
  }

  void InjectFault() {
    switch (world.DrawIndex(8)) {
      case 0:
        return world.StartNextEpoch();
      case 1:
        world.is_switch_silent = true;
        return world.Schedule(world.DrawDelay(seconds(8)),
                              [this] { world.is_switch_silent = false; });
      case 2:
        return origin->Pause(world.DrawDelay(seconds(16)));
      case 3:
        origin->Kill();
        break;
      case 4:
        origin->Close();
        break;
      case 5:
        origin->Pause(seconds(6) + world.DrawDelay(seconds(8)));
        break;
      default:
        break;
    }
    if (world.Draw(0.3)) {
      world.Schedule(world.DrawDelay(seconds(8)), [this] { world.StartNextEpoch(); });
    }
    const size_t socket = world.Draw(0.5) ? socket_ : origins_.size();
    while (!ServeAt(socket)) world.RunFor(milliseconds(100));
  }

  void WriteExternally() {
    const int64_t version = ++last_version_;
    store.values[std::string(kExternalKey)] = std::to_string(version);
    Send(programs_.MakeInvalidation(programs_.EncodeKey(kExternalKey, 1)),
         [this, version](const OwnedCompletion& completion) {
           if (completion.completion.IsOk()) {
             invalidated_version_ = std::max(invalidated_version_, version);
           }
         });
  }

  void CheckHistory() {
    for (const auto& [key, uses] : uses_) {
      CheckLinearizability(uses);
      for (const auto& [value, use] : uses) {
        EXPECT_LE(store.write_counts[value], use.is_aborted ? 0 : 1) << value;
        EXPECT_GE(store.write_counts[value], use.is_acknowledged ? 1 : 0) << value;
      }
    }
  }

  CacheWorld world;
  SimulatedStore store;
  SimulatedOrigin* origin = nullptr;
  double write_probability = 0.1;
  double bypass_probability = 0;
  uint64_t hit_count = 0;
  uint64_t miss_count = 0;
  uint64_t write_count = 0;

 private:
  void RunStep(const std::shared_ptr<CacheSteps>& steps, const std::function<void()>& finish) {
    if (steps->capsule_count() == 0) return finish();
    for (uint32_t index = 0; index < steps->capsule_count(); ++index) {
      Send(steps->MakeCapsule(index, CacheWorld::kTimeout), [=, this](const auto& completion) {
        if (steps->HandleCompletion(completion.GetCompletion())) RunStep(steps, finish);
      });
    }
  }

  void Send(CacheCapsule capsule, CacheWorld::CompletionFunction handle_completion) {
    if (capsule.bypass != Bypass::kNever && world.Draw(bypass_probability))
      capsule.bypass = Bypass::kAlways;
    // Some clients have not heard of the latest origin.
    const size_t socket = world.Draw(0.2) ? world.DrawIndex(origins_.size()) : socket_;
    world.SendCapsule(world.record.epoch, *capsule.program, capsule.MakeRequest(0), socket,
                      std::move(handle_completion));
  }

  void Write(const std::string& key) {
    std::string value = std::to_string(++last_version_);
    // Several rows, or several capsules.
    if (world.Draw(0.3)) value.resize(world.Draw(0.7) ? 300 : 2500, '.' - last_version_ % 10);
    ValueUse& use = uses_[key][value] = {.last_start_time = world.now()};
    const auto steps =
        std::make_shared<WriteSteps>(programs_, key, value, milliseconds(), last_version_);
    RunStep(steps, [this, steps, &use] {
      use.is_acknowledged = steps->result().ok();
      use.is_aborted = absl::IsAborted(steps->result().status());
      if (use.is_acknowledged) {
        use.first_end_time = std::min(use.first_end_time, world.now());
        ++write_count;
      }
    });
  }

  void CheckRead(const std::string& key, const std::string& value, TimePoint start_time,
                 int64_t invalidated_version) {
    if (key == SimulatedStore::kExpiringKey) {
      EXPECT_GE(std::stoll(value), start_time.time_since_epoch() / SimulatedStore::kExpiryPeriod);
    } else if (key == kExternalKey) {
      EXPECT_GE(value.empty() ? 0 : std::stoll(value), invalidated_version);
    } else {
      // The initial value.
      uses_[key].try_emplace("", ValueUse{.first_end_time = TimePoint()});
      ASSERT_TRUE(uses_[key].contains(value)) << "nobody wrote " << value;
      ValueUse& use = uses_[key][value];
      use.first_end_time = std::min(use.first_end_time, world.now());
      use.last_start_time = std::max(use.last_start_time, start_time);
    }
  }

  const CachePrograms& programs_;
  std::deque<SimulatedOrigin> origins_;
  size_t socket_ = 0;
  Word previous_key_hash_ = 0;
  // By key and value.
  std::map<std::string, std::map<std::string, ValueUse>> uses_;
  int64_t last_version_ = 0;
  int64_t invalidated_version_ = 0;
};

TEST(CacheSimulationTest, HistoriesAreLinearizable) {
  const char* const count_text = std::getenv("CAPSULE_CACHE_SEED_COUNT");
  const uint64_t seed_count = count_text == nullptr ? 100 : std::stoull(count_text);
  std::array<uint64_t, 3> counts{};
  for (uint64_t seed = 0; seed < seed_count && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    const std::array<CacheLayout, 5> layouts = {{{{}, true}, {{}, true}, {}, {{8, 8}}, {{16, 32}}}};
    CacheSimulation simulation(seed, layouts[seed % 5], seed % 2 == 0 ? 400 : 210);
    CacheWorld& world = simulation.world;
    world.loss_probability = world.Draw(0.3) ? 0 : 0.01;
    simulation.store.fault_probability = std::array{0.0, 0.0, 0.002, 0.02}[world.DrawIndex(4)];
    simulation.store.stall_probability = world.Draw(0.3) ? 0 : 0.3;
    simulation.bypass_probability = 0.1;
    simulation.store.can_fence = world.Draw(0.3);
    simulation.write_probability = std::array{0.003, 0.02, 0.2}[world.DrawIndex(3)];
    for (int client = 0; client < 12; ++client) simulation.RunClient();
    for (int fault = 0; fault < 8; ++fault) {
      world.RunFor(world.DrawDelay(seconds(8)));
      simulation.InjectFault();
    }
    world.RunFor(seconds(10));
    simulation.CheckHistory();
    counts = {counts[0] + simulation.hit_count, counts[1] + simulation.miss_count,
              counts[2] + simulation.write_count};
  }
  EXPECT_GT(std::ranges::min(counts), 20 * seed_count);
}

TEST(CacheSimulationTest, InvalidatedKeyWithADigestIsReadOnceItsEpochIsLost) {
  CacheSimulation simulation(1, {{8, 8}}, 400);
  CacheWorld& world = simulation.world;
  const auto read_key = [&] {
    simulation.Read(std::string(kExternalKey), Admission::kImmediate);
    world.RunFor(seconds(2));
  };
  // The successor cannot tell which keys the killed origin was writing.
  simulation.origin->Kill();
  world.StartNextEpoch();
  ASSERT_TRUE(simulation.ServeAt(1));
  read_key();
  read_key();
  ASSERT_EQ(simulation.hit_count, 1);
  simulation.WriteExternally();
  world.RunFor(seconds(1));

  world.is_switch_silent = true;
  simulation.bypass_probability = 1;
  simulation.miss_count = 0;
  read_key();
  EXPECT_EQ(simulation.miss_count, 0);
  world.StartNextEpoch();
  world.RunFor(seconds(2));
  // A client sometimes bypasses to the earlier origin.
  for (int count = 0; count < 3; ++count) read_key();
  EXPECT_GT(simulation.miss_count, 0);
}

// Of the last 20,000 of 40,000 uniform reads.
double MeasureHitRatio(const CacheLayout& layout, size_t key_count) {
  CacheSimulation simulation(1, layout, 65'536);
  EXPECT_EQ(simulation.world.record.spec.tables.back().row_count, 3442);
  simulation.store.max_delay = milliseconds(1);
  for (int index = 0; index < 40'000; ++index) {
    if (index == 20'000) simulation.hit_count = 0;
    simulation.Read(std::to_string(simulation.world.DrawIndex(key_count)), Admission::kByOrigin);
    simulation.world.RunFor(milliseconds(1));
  }
  return static_cast<double>(simulation.hit_count) / 20'000;
}

TEST(CacheSimulationTest, SeedsGiveEachKeyARowOfItsOwn) {
  EXPECT_GT(MeasureHitRatio({{}, /*has_seeds=*/true}, 1000), 0.99);
  EXPECT_LT(MeasureHitRatio({}, 1000), 0.9);
}

TEST(CacheSimulationTest, ConcurrentMissesShareOneReadIfTheyShareALeaseAndElseTwo) {
  for (const auto& [admission, read_count] :
       {std::pair(Admission::kImmediate, 1), std::pair(Admission::kNone, 2)}) {
    CacheSimulation simulation(1, {{8, 8}}, 400);
    // The shortest call outlasts the arrival of the misses.
    simulation.store.min_delay = milliseconds(20);
    simulation.store.max_delay = milliseconds(1);
    for (int client = 0; client < 32; ++client) simulation.Read("a", admission);
    simulation.world.RunFor(seconds(1));
    EXPECT_EQ(simulation.miss_count, 32);
    EXPECT_EQ(simulation.store.read_count, read_count);
  }
}

}  // namespace
}  // namespace capsule::services
