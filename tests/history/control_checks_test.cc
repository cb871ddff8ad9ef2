// The checks of tenant calls, credentials and memory commands.
#include <gmock/gmock.h>

#include "history/checker_fixture.h"

namespace capsule::history {
namespace {

using enum TenantCallKind;
using testing::ElementsAre;
using testing::IsEmpty;

// Tenant 1 exists from 1 ms on, with both limits at 10 and credential 91.
class TenantCheckTest : public CheckerTest {
 protected:
  TenantCheckTest() { AddTenantCall(kCreate, 0, 10, {1, 10, 10, 91}); }

  TenantCall& AddTenantCall(TenantCallKind kind, Micros time_ms, uint64_t value,
                            const TenantRecord& result = {}) {
    return history.tenant_calls.emplace_back(TenantCall{
        kind, "acme", value, time_ms * kMillisecond, (time_ms + 1) * kMillisecond, "OK", result});
  }
};

TEST_F(TenantCheckTest, OneOfTwoConcurrentCreatesMustFail) {
  AddTenantCall(kCreate, 0, 11, {2, 11, 11, 92});
  EXPECT_THAT(GetFailedChecks(), ElementsAre("tenants"));
  history.tenant_calls.back().status = "ALREADY_EXISTS";
  EXPECT_THAT(GetFailedChecks(), IsEmpty());
}

TEST_F(TenantCheckTest, ConcurrentUpdatesKeepEachOthersFields) {
  AddTenantCall(kSetQuota, 10, 20, {1, 20, 10, 91});
  AddTenantCall(kRotate, 10, 0, {1, 10, 10, 92});
  EXPECT_THAT(GetFailedChecks(), ElementsAre("tenants"));
  history.tenant_calls.back().result.quota_words = 20;
  EXPECT_THAT(GetFailedChecks(), IsEmpty());
}

TEST_F(TenantCheckTest, AnUpdateDoesNotReviveADeletedTenant) {
  AddTenantCall(kDelete, 10, 0);
  AddTenantCall(kSetRate, 10, 20, {1, 10, 20, 91});
  EXPECT_THAT(GetFailedChecks(), IsEmpty());
  AddTenantCall(kList, 20, 0, {1, 10, 20});
  EXPECT_THAT(GetFailedChecks(), ElementsAre("tenants"));
}

TEST_F(TenantCheckTest, OnlyACallWithAnUnknownOutcomeTakesEffectLateAndOnlyOnce) {
  AddTenantCall(kDelete, 10, 0);
  AddTenantCall(kCreate, 20, 30, {2, 30, 30, 92});
  AddTenantCall(kList, 30, 0).status = "NOT_FOUND";
  EXPECT_THAT(GetFailedChecks(), ElementsAre("tenants"));
  AddTenantCall(kDelete, 5, 0).status = "UNAVAILABLE";
  EXPECT_THAT(GetFailedChecks(), IsEmpty());
  AddTenantCall(kCreate, 40, 50, {3, 50, 50, 93});
  AddTenantCall(kList, 50, 0).status = "NOT_FOUND";
  EXPECT_THAT(GetFailedChecks(), ElementsAre("tenants"));
}

TEST_F(TenantCheckTest, ACredentialWorksUntilItsRevocationReturns) {
  AddTenantCall(kRotate, 10, 0, {1, 10, 10, 92});
  AddTenantCall(kAuthenticate, 10, 91);
  AddTenantCall(kAuthenticate, 20, 91).status = "UNAUTHENTICATED";
  EXPECT_THAT(GetFailedChecks(), IsEmpty());
  AddTenantCall(kAuthenticate, 30, 91);
  EXPECT_THAT(GetFailedChecks(), ElementsAre("access"));
  AddTenantCall(kAuthenticate, 30, 92).status = "UNAUTHENTICATED";
  EXPECT_THAT(GetFailedChecks(), ElementsAre("access", "tenants"));
}

// The word holds 42 from 11 ms on, after a clear.
class MemoryCheckTest : public CheckerTest {
 protected:
  MemoryCheckTest() {
    AddOperation("clear", 0, 0, 0);
    AddOperation("", 10, 42, 0);
  }

  MemoryOperation& AddOperation(const std::string& request_id, Micros time_ms, uint64_t written,
                                uint64_t observed) {
    return history.memory_operations.emplace_back(
        MemoryOperation{.request_id = request_id,
                        .written = written,
                        .invoked = time_ms * kMillisecond,
                        .completed = (time_ms + 1) * kMillisecond,
                        .status = "OK",
                        .observed = observed});
  }
};

TEST_F(MemoryCheckTest, OnlyACommandWithAnUnknownOutcomeTakesEffectLate) {
  AddOperation("", 20, 43, 0);
  for (const char* status : {"OK", "FAILED_PRECONDITION", "RESOURCE_EXHAUSTED"}) {
    history.memory_operations.front().status = status;
    EXPECT_THAT(GetFailedChecks(), ElementsAre("memory_commands")) << status;
  }
  history.memory_operations.front().status = "UNAVAILABLE";
  EXPECT_THAT(GetFailedChecks(), IsEmpty());
}

TEST_F(MemoryCheckTest, ARepeatReturnsTheFirstSnapshotAndChangesNothing) {
  AddOperation("clear", 20, 0, 0);
  AddOperation("", 30, 43, 42);
  EXPECT_THAT(GetFailedChecks(), IsEmpty());
  AddOperation("clear", 40, 0, 43);
  AddOperation("", 50, 44, 0);
  EXPECT_THAT(GetFailedChecks(), ElementsAre("idempotence", "memory_commands"));
}

TEST_F(MemoryCheckTest, ManyUnknownOutcomesDoNotMakeTheSearchExponential) {
  for (uint64_t value = 100; value < 160; ++value) {
    AddOperation(std::to_string(value), 20, value, 0).status = "UNKNOWN";
  }
  AddOperation("", 30, 43, 130);
  EXPECT_THAT(GetFailedChecks(), IsEmpty());
  AddOperation("", 40, 44, 130);
  EXPECT_THAT(GetFailedChecks(), ElementsAre("memory_commands"));
}

TEST_F(CheckerTest, AScenarioMustContainTheOperationsThatItTests) {
  history.header.required_statistics.emplace_back("copied_datagrams");
  EXPECT_THAT(GetFailedChecks(), ElementsAre("coverage"));
  history.datagram_faults = {{.copied_count = 1}};
  EXPECT_THAT(GetFailedChecks(), IsEmpty());
}

TEST_F(CheckerTest, ADeleteIsRefusedOnlyForSilentVoters) {
  Call& deletion = AddCall(CallKind::kDelete, 4000);
  deletion.result = {};
  deletion.status = "FAILED_PRECONDITION";
  deletion.message = "most voters must confirm each change";
  EXPECT_THAT(GetFailedChecks(), IsEmpty());
  deletion.message = "the allocation is busy";
  EXPECT_THAT(GetFailedChecks(), ElementsAre("availability"));
  deletion.message = "most voters must confirm each change";
  history.faults.front().ready = deletion.invoked - 1;
  EXPECT_THAT(GetFailedChecks(), ElementsAre("availability"));
}

TEST_F(CheckerTest, ReportsAListedSetThatLacksAShardOrSharesASwitch) {
  Record& first = history.listings[0].records[0];
  history.calls[0].name = first.name = "set";
  Record second = first;
  second.allocation = kAllocation + 1;
  second.blocks = {3};
  Call create = history.calls[0];
  create.request_id += "/1";
  create.result = second;
  history.calls.push_back(create);
  EXPECT_TRUE(GetFailedChecks().contains("shards"));
  history.listings[0].records.push_back(second);
  EXPECT_TRUE(GetFailedChecks().contains("shards"));
  history.listings[0].records[1].switch_id = 3;
  EXPECT_FALSE(GetFailedChecks().contains("shards"));
}

}  // namespace
}  // namespace capsule::history
