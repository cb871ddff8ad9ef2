// A cache with its origin on a simulated switch, for each of several shapes.
#pragma once

#include "services/cache_workload.h"
#include "services/simulated_switch.h"
#include "services/tables.h"

namespace capsule::services {

// An origin whose every step the test runs, on a switch of its own.
struct ManualOrigin {
  ManualOrigin(const CacheShape& shape, CacheStore& store)
      : simulated(Cache::MakeTables(1000, shape).value(), {endpoint->GetAddress()}),
        origin(Open(store)) {
    EXPECT_TRUE(endpoint->Accept(simulated.allocation()).ok());
  }

  std::unique_ptr<CacheOrigin> Open(CacheStore& store) const {
    return CacheOrigin::Open(simulated.allocation(), store, 0, {}, endpoint->GetAddress()).value();
  }
  Forward ReceiveWrite(Channel& client_channel, std::string_view value) {
    EXPECT_OK(cache.SubmitWrite(client_channel, "k", value, 0));
    return ReceiveForward(client_channel);
  }
  Forward ReceiveForward(Channel& client_channel) const {
    std::span<const Forward> forwards;
    EXPECT_TRUE(WaitUntil([&] {
      client_channel.Poll();
      return !(forwards = endpoint->Poll()).empty();
    }));
    return forwards[0];
  }
  void HandleInvalidation() const {
    for (const Completion& completion : channel->Poll(std::chrono::seconds(5))) {
      origin->HandleCompletion(completion, *endpoint, *channel);
    }
    endpoint->Flush();
  }

  std::unique_ptr<Endpoint> endpoint = Endpoint::Open(kAnyLoopbackPort).value();
  const std::unique_ptr<Channel> channel = Channel::Open().value();
  SimulatedSwitch simulated;
  std::unique_ptr<CacheOrigin> origin;
  Cache cache = Cache::Open(simulated.allocation()).value();
};

class CacheTest : public testing::TestWithParam<CacheShape> {
 protected:
  void SetUp() override { ASSERT_OK(server_->Serve(switch_.allocation(), store_)); }

  static uint64_t CountWords(uint32_t row_count) {
    return kCacheControlWordCount +
           uint64_t{row_count} * Cache::MakeTables(0, GetParam())->back().array_count;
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
