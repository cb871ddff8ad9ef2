// A cache with its origin on a simulated switch, for each of several shapes.
#pragma once

#include "services/cache_workload.h"
#include "services/simulated_switch.h"

namespace capsule::services {

class CacheTest : public testing::TestWithParam<CacheShape> {
 protected:
  void SetUp() override { ASSERT_OK(server_->Serve(switch_.allocation(), store_)); }

  static uint64_t CountWords(uint32_t row_count) {
    return 1 + uint64_t{row_count} * Cache::MakeTables(0, GetParam())->back().array_count;
  }

  // Expects `expected`, and returns whether the switch answered.
  bool Read(const std::string& key, const std::optional<std::string>& expected) {
    CacheReadOperation operation = cache_.PrepareRead(key).value();
    operation.Run(*channel_);
    const CacheRead read = operation.GetResult().value();
    EXPECT_EQ(read.value, expected);
    return read.hit;
  }

  void ReadUntilHit(const std::string& key, const std::optional<std::string>& expected) {
    ASSERT_TRUE(WaitUntil([&] { return Read(key, expected); }));
  }

  CacheOriginCounters GetCounters() { return server_->GetCounters(switch_.allocation().GetId()); }

  const std::shared_ptr<HistoryStore> store_ = std::make_shared<HistoryStore>();
  const std::unique_ptr<CacheServer> server_ = CacheServer::Start(kAnyLoopbackPort).value();
  SimulatedSwitch switch_{Cache::MakeTables(CountWords(64), GetParam()).value(),
                          {server_->GetAddress()}};
  const std::unique_ptr<Channel> channel_ =
      Channel::Open({.timeout = std::chrono::seconds(4)}).value();
  Cache cache_ = Cache::Open(switch_.allocation(), {.admission_probability = 1}).value();
};

}  // namespace capsule::services
