#include "loadgen/models.h"

#include <gmock/gmock.h>

#include <string>

namespace capsule::loadgen {
namespace {

using testing::HasSubstr;
using Pin = BalancerModel::Pin;

constexpr uint32_t kTrackedKeyCount = 16;

class CacheModelTest : public testing::Test {
 protected:
  std::string MakeBytes(uint32_t key, uint32_t version) const {
    return std::string(model_.MakeValue(key, version).GetBytes());
  }
  const char* Read(uint32_t key, const std::string& value) {
    return model_.CheckRead(key, model_.BeginRead(key), value);
  }

  CacheModel model_{1, 128, kTrackedKeyCount};
};

TEST_F(CacheModelTest, AcceptsEitherValueDuringWrite) {
  const uint32_t version = model_.BeginWrite(3);
  const uint32_t min_version = model_.BeginRead(3);
  EXPECT_EQ(Read(3, MakeBytes(3, version)), nullptr);
  model_.AcknowledgeWrite(3, version);
  EXPECT_EQ(model_.CheckRead(3, min_version, MakeBytes(3, 0)), nullptr);
}

TEST_F(CacheModelTest, RejectsValueOlderThanAcknowledgedWrite) {
  model_.AcknowledgeWrite(3, model_.BeginWrite(3));
  EXPECT_THAT(Read(3, MakeBytes(3, 0)), HasSubstr("overwritten"));
}

TEST_F(CacheModelTest, RejectsValueOlderThanCompletedRead) {
  EXPECT_EQ(Read(3, MakeBytes(3, model_.BeginWrite(3))), nullptr);
  EXPECT_THAT(Read(3, MakeBytes(3, 0)), HasSubstr("overwritten"));
}

TEST_F(CacheModelTest, RejectsEverySingleByteCorruption) {
  for (const uint32_t key : {3U, kTrackedKeyCount + 3}) {
    model_.BeginWrite(key);
    for (size_t index = 0; index < 128; ++index) {
      std::string value = MakeBytes(key, 0);
      value[index] ^= 1;
      EXPECT_THAT(Read(key, value), HasSubstr("never written")) << index;
    }
  }
}

TEST_F(CacheModelTest, RejectsMixOfTwoVersions) {
  const std::string value =
      MakeBytes(3, model_.BeginWrite(3)).substr(0, 64) + MakeBytes(3, 0).substr(64);
  EXPECT_THAT(Read(3, value), HasSubstr("never written"));
}

TEST_F(CacheModelTest, RejectsForeignAndMissingValues) {
  EXPECT_THAT(Read(3, MakeBytes(4, 0)), HasSubstr("never written"));
  EXPECT_THAT(Read(3, std::string(CacheValue(2, 3, 0, 128).GetBytes())),
              HasSubstr("never written"));
  EXPECT_THAT(Read(3, MakeBytes(3, 1)), HasSubstr("never written"));
  EXPECT_THAT(Read(3, std::string(128, '\0')), HasSubstr("never written"));
  EXPECT_THAT(Read(3, MakeBytes(3, 0).substr(8)), HasSubstr("length"));
  EXPECT_THAT(model_.CheckRead(3, 0, std::nullopt), HasSubstr("no value"));
}

TEST(SketchModelTest, AcceptsAnyOrderOfConcurrentCapsules) {
  SketchModel model(kTrackedKeyCount);
  const SketchModel::Bounds first = model.BeginAdd(1);
  const SketchModel::Bounds second = model.BeginAdd(1);
  EXPECT_EQ(model.CheckAdd(1, first, 2, 2), nullptr);
  EXPECT_EQ(model.CheckAdd(1, second, 1, 1), nullptr);
  EXPECT_EQ(model.CheckAdd(2, model.BeginAdd(2), 3, 3), nullptr);
}

TEST(SketchModelTest, RejectsUndercountAndOvercount) {
  const auto check_second_add = [](uint64_t estimate, uint64_t total) {
    SketchModel model(kTrackedKeyCount);
    EXPECT_EQ(model.CheckAdd(1, model.BeginAdd(1), 1, 1), nullptr);
    return model.CheckAdd(1, model.BeginAdd(1), estimate, total);
  };
  EXPECT_EQ(check_second_add(2, 2), nullptr);
  EXPECT_THAT(check_second_add(1, 2), HasSubstr("below the count"));
  EXPECT_THAT(check_second_add(1, 1), HasSubstr("omits"));
  EXPECT_THAT(check_second_add(3, 3), HasSubstr("exceeds the number"));
  EXPECT_THAT(check_second_add(3, 2), HasSubstr("exceeds the total"));
}

TEST(CounterModelTest, RejectsExecutionOfRefusedCapsule) {
  CounterModel model;
  model.BeginIncrement();
  model.CancelIncrement();
  EXPECT_THAT(model.CheckCount(model.BeginIncrement(), 2), HasSubstr("exceeds"));
}

TEST(CounterModelTest, RejectsLostUpdateAmongConcurrentCapsules) {
  CounterModel model;
  const uint64_t first = model.BeginIncrement();
  const uint64_t second = model.BeginIncrement();
  EXPECT_EQ(model.CheckCount(first, 1), nullptr);
  EXPECT_EQ(model.CheckCount(second, 1), nullptr);
  EXPECT_THAT(model.CheckCount(model.BeginIncrement(), 2), HasSubstr("omits"));
}

class BalancerModelTest : public testing::Test {
 protected:
  BalancerModelTest() {
    model_.BeginPoolChange(0b011);
    model_.EndPoolChange();
    EXPECT_EQ(Send(1, 0, Pin::kNew), nullptr);
    EXPECT_EQ(Send(2, 0, Pin::kNew), nullptr);
  }
  const char* Send(uint32_t flow, uint32_t backend, Pin pin, uint32_t now_ms = 0) {
    return model_.CheckPacket(flow, model_.BeginPacket(flow, now_ms), backend, pin, now_ms);
  }

  BalancerModel model_{kTrackedKeyCount, 1000};
};

TEST_F(BalancerModelTest, RequiresAffinityUntilIdleTimeout) {
  EXPECT_THAT(Send(1, 1, Pin::kExisting, 999), HasSubstr("changed its backend"));
  EXPECT_THAT(Send(1, 0, Pin::kNew, 999), HasSubstr("lost its row"));
  EXPECT_EQ(Send(1, 1, Pin::kNew, 1000), nullptr);
}

TEST_F(BalancerModelTest, RequiresCurrentPoolForNewFlowsOnly) {
  EXPECT_THAT(Send(3, 2, Pin::kNone), HasSubstr("outside the pool"));
  model_.BeginPoolChange(0b100);
  EXPECT_EQ(Send(3, 0, Pin::kNone), nullptr);
  EXPECT_EQ(Send(3, 2, Pin::kNone), nullptr);
  model_.EndPoolChange();
  EXPECT_THAT(Send(3, 0, Pin::kNew), HasSubstr("outside the pool"));
  EXPECT_THAT(Send(3, 40, Pin::kExisting), HasSubstr("outside the pool"));
  EXPECT_EQ(Send(1, 0, Pin::kExisting), nullptr);
}

TEST_F(BalancerModelTest, ExcusesOnlyReportedEvictions) {
  model_.BeginShrink();
  EXPECT_EQ(Send(1, 1, Pin::kNone), nullptr);
  model_.EndShrink(std::array{1U});
  EXPECT_EQ(Send(1, 1, Pin::kNew), nullptr);
  EXPECT_THAT(Send(2, 1, Pin::kNew), HasSubstr("changed its backend"));
}

TEST(CounterModelTest, BoundsACountByWhatEveryClientSentAndSaw) {
  CounterModel model(2);
  const uint64_t first_bound = model.BeginIncrement(0);
  model.BeginIncrement(1);
  EXPECT_NE(model.CheckCount(first_bound, 3), nullptr);
  EXPECT_EQ(model.CheckCount(first_bound, 2), nullptr);
  EXPECT_NE(model.CheckCount(model.BeginIncrement(1), 2), nullptr);
}

}  // namespace
}  // namespace capsule::loadgen
