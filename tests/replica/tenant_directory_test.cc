#include "replica/tenant_directory.h"

#include <absl/strings/escaping.h>

#include <list>

#include "ledger/ledger_format.h"
#include "replica/fleet_clock.h"
#include "replica/request_times.h"
#include "replica/tenant_keys.h"
#include "requests/request_id.h"
#include "store/store_fixture.h"

namespace capsule::replica {
namespace {

class TenantDirectoryTest : public store::StoreFixture {
 protected:
  template <typename Result>
  Result AwaitTask(Task<Result> task) {
    return RunCall<Result>([&](auto callback) {
      asio::co_spawn(
          io_context_, std::move(task),
          [callback](const std::exception_ptr&, Result result) { callback(std::move(result)); });
    });
  }

  template <typename Value>
  Value RunTask(ResultTask<Value> task) {
    return AwaitTask(std::move(task)).value();
  }

  // Each stands for one replica.
  TenantDirectory& StartDirectory() {
    TenantDirectory& tenants = directories_.emplace_back(io_context_, *client_, fleet_);
    tenants.Start(absl::OkStatus);
    return tenants;
  }

  TenantChange MakeChange(TenantChange::Kind kind, const std::string& name,
                          uint32_t checked_tenant_id = 0) {
    return {.kind = kind,
            .name = name,
            .request = requests::MakeHistoryEntry("", ++request_count_, 0),
            .checked_tenant_id = checked_tenant_id};
  }

  uint32_t CreateTenant(TenantDirectory& tenants, const std::string& name) {
    return RunTask(tenants.Apply(MakeChange(TenantChange::Kind::kCreate, name), deadline_))
        .tenant()
        .id();
  }

  const TimePoint deadline_ = Clock::now() + std::chrono::seconds(60);
  std::list<TenantDirectory> directories_;
  int request_count_ = 0;
};

// The replicas delete the allocations of a tenant that counts as deleted.
TEST_F(TenantDirectoryTest, ALateDeletionSparesTheNextTenantOfTheSameName) {
  TenantDirectory& tenants = StartDirectory();
  const uint32_t first_id = CreateTenant(tenants, "alpha");
  const TenantChange deletion = MakeChange(TenantChange::Kind::kDelete, "alpha", first_id);
  ASSERT_EQ(RunTask(tenants.Apply(deletion, deadline_)).deleted_tenant_id(), first_id);
  // This is the record that a stale read returns after the second tenant's creation.
  EXPECT_FALSE(RunTask(tenants.IsDeleted("alpha", first_id + 1, deadline_)));
  const uint32_t second_id = CreateTenant(tenants, "alpha");
  ASSERT_NE(second_id, first_id);

  EXPECT_EQ(RunTask(tenants.Apply(deletion, deadline_)).deleted_tenant_id(), first_id);
  EXPECT_TRUE(RunTask(tenants.IsDeleted("alpha", first_id, deadline_)));
  EXPECT_FALSE(RunTask(tenants.IsDeleted("alpha", second_id, deadline_)));
}

TEST_F(TenantDirectoryTest, AnUpdateKeepsTheCachedRecordsOfOtherGroups) {
  ASSERT_NE(GetTenantGroup("alpha"), GetTenantGroup("beta"));
  TenantDirectory& writer = StartDirectory();
  TenantDirectory& reader = StartDirectory();
  CreateTenant(writer, "alpha");
  CreateTenant(writer, "beta");
  RunTask(reader.Find("alpha", deadline_));
  const TenantRecordPointer neighbor = RunTask(reader.Find("beta", deadline_));

  TenantChange update = MakeChange(TenantChange::Kind::kUpdate, "alpha");
  update.suspended = true;
  RunTask(writer.Apply(update, deadline_));

  EXPECT_TRUE(RunTask(reader.Find("alpha", deadline_))->tenant().suspended());
  EXPECT_EQ(RunTask(reader.Find("beta", deadline_)), neighbor);
  EXPECT_EQ(reader.GetGeneration(GetTenantGroup("alpha")), 1);
  EXPECT_EQ(reader.GetGeneration(GetTenantGroup("beta")), 0);
}

TEST_F(TenantDirectoryTest, ReturnsNoRecordIfTheStoreLosesItsConfirmationDuringTheRead) {
  CreateTenant(StartDirectory(), "alpha");
  TenantDirectory& tenants = directories_.emplace_back(io_context_, *client_, fleet_);
  const auto store_status = std::make_shared<absl::Status>();
  tenants.Start([store_status] { return *store_status; });
  // The posted change follows the first check of `read`, and precedes the store's answer.
  const auto run_across_halt = [&]<typename Result>(Task<Result> read) -> Task<Result> {
    *store_status = absl::OkStatus();
    asio::post(io_context_, [store_status] { *store_status = absl::FailedPreconditionError(""); });
    co_return co_await std::move(read);
  };
  const auto is_refused = [&](auto read) {
    return absl::IsFailedPrecondition(AwaitTask(run_across_halt(std::move(read))).status());
  };

  EXPECT_TRUE(is_refused(tenants.Read("alpha", deadline_)));
  EXPECT_TRUE(is_refused(tenants.Find("alpha", deadline_)));
  EXPECT_TRUE(is_refused(tenants.ReadRecord("alpha", deadline_)));
  const auto visit = [](const proto::TenantRecord&) { ADD_FAILURE(); };
  EXPECT_TRUE(absl::IsFailedPrecondition(AwaitTask(run_across_halt(tenants.VisitRecords(visit)))));
}

class TenantDirectoryRecoveryTest : public TenantDirectoryTest {
 protected:
  // Returns the fence of a call that has read the halt.
  HaltFence HaltCell() {
    proto::FleetRecord record;
    record.set_halt_reason("restored");
    const store::KeyValue entry{allocator::GetFleetRecordKey(), record.SerializeAsString()};
    CommitOrFail({entry.key, std::nullopt, {entry}, {}});
    return {.observed_sequence = 5, .cell_record = entry};
  }
};

TEST_F(TenantDirectoryRecoveryTest, ALateCopyWritesNothing) {
  TenantDirectory& tenants = StartDirectory();
  CreateTenant(tenants, "alpha");
  HaltFence revocation_fence = HaltCell();
  HaltFence replay_fence = revocation_fence;
  const auto [key, value] = replay_fence.cell_record.value();
  proto::FleetRecord recovered;
  recovered.set_recovery_sequence(6);
  CommitOrFail({key, value, {{key, recovered.SerializeAsString()}}, {}});
  const proto::TenantRecord expected = RunTask(tenants.ReadRecord("alpha", deadline_));

  EXPECT_TRUE(
      absl::IsCancelled(AwaitTask(tenants.RevokeAllCredentials(1, revocation_fence, deadline_))));
  proto::TenantRecord copy = expected;
  copy.set_change_unix_us(copy.change_unix_us() + 1);
  EXPECT_TRUE(absl::IsCancelled(
      AwaitTask(tenants.Replay("alpha", copy, true, replay_fence, deadline_)).status()));
  EXPECT_EQ(RunTask(tenants.ReadRecord("alpha", deadline_)).DebugString(), expected.DebugString());
}

TEST_F(TenantDirectoryRecoveryTest, ARevocationKeepsConcurrentChanges) {
  TenantDirectory& tenants = StartDirectory();
  // The first record of a batch is its guard.
  for (const char* name : {"alpha", "beta"}) CreateTenant(tenants, name);
  HaltFence fence = HaltCell();
  const std::string key = "capsule/tenants/beta";
  for (uint64_t quota_words = 1; quota_words <= 5; ++quota_words) {
    proto::TenantRecord record = RunTask(tenants.ReadRecord("beta", deadline_));
    const std::string old_value = record.SerializeAsString();
    record.mutable_tenant()->set_quota_words(quota_words);
    std::optional<absl::Status> status;
    // Reading the fence delays the first batch, which has been built from the old record.
    fence.cell_record.reset();
    asio::co_spawn(io_context_, tenants.RevokeAllCredentials(1, fence, deadline_),
                   [&](const std::exception_ptr&, const absl::Status& result) { status = result; });
    EXPECT_OK(AwaitTask(ReadPrefixThroughLog(*client_, key)));
    const store::CommitResult change =
        Commit({key, old_value, {{key, record.SerializeAsString()}}, {}});
    while (!status) io_context_.run_one();
    ASSERT_OK(*status);
    const proto::TenantRecord stored = RunTask(tenants.ReadRecord("beta", deadline_));
    EXPECT_NE(stored.credential_nonce(), record.credential_nonce());
    if (change.outcome == store::CommitOutcome::kCommitted) {
      EXPECT_EQ(stored.tenant().quota_words(), quota_words);
    }
  }
}

TEST_F(TenantDirectoryTest, RemembersEveryDeletedTenantOfAName) {
  TenantDirectory& first = StartDirectory();
  TenantDirectory& second = StartDirectory();
  std::vector<uint32_t> deleted_ids;
  // In the last round, `first` still has reserved IDs below that of the previous tenant.
  for (TenantDirectory* creator : {&first, &second, &first}) {
    const uint32_t id = CreateTenant(*creator, "alpha");
    for (const uint32_t deleted_id : deleted_ids) EXPECT_GT(id, deleted_id);
    EXPECT_FALSE(RunTask(second.IsDeleted("alpha", id, deadline_)));
    deleted_ids.push_back(
        RunTask(creator->Apply(MakeChange(TenantChange::Kind::kDelete, "alpha", id), deadline_))
            .deleted_tenant_id());
    for (const uint32_t deleted_id : deleted_ids) {
      EXPECT_TRUE(RunTask(second.IsDeleted("alpha", deleted_id, deadline_))) << deleted_id;
    }
  }
}

TEST_F(TenantDirectoryTest, ATenantWithARecordIsLiveWhateverItsId) {
  proto::TenantRecord record;
  record.mutable_tenant()->set_id(80);
  const std::string key = "capsule/tenants/alpha";
  const std::string cached_value = record.SerializeAsString();
  CommitOrFail({key, std::nullopt, {{key, cached_value}}, {}});
  TenantDirectory& tenants = StartDirectory();
  ASSERT_EQ(RunTask(tenants.Find("alpha", deadline_))->tenant().id(), 80);
  record.set_deleted_tenant_id(80);
  record.mutable_tenant()->set_id(3);
  CommitOrFail({key, cached_value, {{key, record.SerializeAsString()}}, {}});
  EXPECT_FALSE(RunTask(tenants.IsDeleted("alpha", 3, deadline_)));
}

TEST_F(TenantDirectoryTest, UpdatesARecordOfTheFirstRelease) {
  // Tenant "a" with ID 7 and a quota of 9, revision 3, nonce 5, and the request ID "r" in field 4.
  const std::string value =
      absl::HexStringToBytes("0a070a0161100718091003190500000000000000220172");
  CommitOrFail({"capsule/tenants/a", std::nullopt, {{"capsule/tenants/a", value}}, {}});
  TenantChange change = MakeChange(TenantChange::Kind::kUpdate, "a");
  change.limits.set_max_packets_per_s(1000);
  const proto::TenantRecord record = RunTask(StartDirectory().Apply(change, deadline_));
  EXPECT_EQ(record.tenant().id(), 7);
  EXPECT_EQ(record.tenant().quota_words(), 9);
  EXPECT_EQ(record.tenant().max_packets_per_s(), 1000);
  EXPECT_EQ(record.revision(), 4);
  EXPECT_EQ(record.credential_nonce(), 5);
}

using RequestTimesTest = TenantDirectoryTest;

TEST_F(RequestTimesTest, FollowsTheStoredClock) {
  constexpr int64_t kDayMs = 86'400'000;
  FleetClock clock(*client_);
  const int64_t future_time_ms = clock.GetTimeMs() + kDayMs;
  const std::string future_id = requests::MakeRequestId(future_time_ms);
  EXPECT_TRUE(absl::IsUnavailable(CheckRequestId(future_id, clock.GetTimeMs()).status()));

  proto::FleetClockRecord record;
  record.set_time_ms(future_time_ms);
  CommitOrFail(
      {"capsule/clock", std::nullopt, {{"capsule/clock", record.SerializeAsString()}}, {}});
  ASSERT_TRUE(AwaitTask(clock.Synchronize()).ok());
  EXPECT_EQ(CheckRequestId(future_id, clock.GetTimeMs()).value(), future_time_ms);
}

TEST_F(RequestTimesTest, OnlyTheReadOfAStoredSnapshotAcceptsAnyId) {
  proto::AccessMemoryRequest request;
  request.set_request_id("r1");
  EXPECT_TRUE(absl::IsInvalidArgument(GetRequestTimeMs(request, 1).status()));
  request.set_stored_snapshot(true);
  EXPECT_EQ(GetRequestTimeMs(request, 1).value(), 0);
}

TEST_F(RequestTimesTest, DeletesTheTimesThatEarlierReleasesStored) {
  const std::string prefix = "capsule/custom-request-ids/";
  for (const char* tenant_id : {"0/", "1/"}) {
    store::Transaction transaction{prefix + tenant_id + "0", std::nullopt, {}, {}};
    for (int index = 0; index < 100; ++index)
      transaction.puts.push_back({prefix + tenant_id + std::to_string(index), "times"});
    CommitOrFail(transaction);
  }
  const auto delete_and_list = [&]() -> ResultTask<store::KeyRange> {
    co_await DeleteStoredRequestTimes(*client_);
    co_return co_await ReadPrefix(*client_, prefix);
  };
  EXPECT_TRUE(RunTask(delete_and_list()).entries.empty());
}

}  // namespace
}  // namespace capsule::replica
