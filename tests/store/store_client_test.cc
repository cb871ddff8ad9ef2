// The store client, the supervisor and the log reader against three real etcd members.
#include "store/store_client.h"

#include <fstream>
#include <map>

#include "allocator_limits/limits.h"
#include "store/store_fixture.h"

namespace capsule::store {
namespace {

using StoreClientTest = StoreFixture;

TEST_F(StoreClientTest, AppliesATransactionOnlyUnderItsGuard) {
  EXPECT_EQ(Read("head").value(), std::nullopt);
  CommitOrFail({"head", std::nullopt, {{"head", "1"}, {"a", "x"}, {"b", "y"}}, {}});
  for (const std::optional<std::string>& stale : {std::optional<std::string>(), {"0"}}) {
    CommitResult result;
    ASSERT_TRUE(WaitUntil([&] {
      result = Commit({"head", stale, {{"head", "2"}, {"a", "wrong"}}, {"b"}});
      return result.outcome != CommitOutcome::kUnknown;
    }));
    EXPECT_EQ(result.outcome, CommitOutcome::kConflict);
    EXPECT_EQ(result.guard_value, "1");
  }
  CommitOrFail({"head", "1", {{"head", "2"}}, {"b"}});
  EXPECT_EQ(Read("a").value(), "x");
  EXPECT_EQ(Read("b").value(), std::nullopt);
}

TEST_F(StoreClientTest, ReadsThroughTheLogAddRaftEntries) {
  constexpr uint64_t kRoundCount = 10;
  CommitOrFail({"a/1", std::nullopt, {{"a/1", "x"}}, {}});
  const auto get_last_index = [&] {
    return ScanRaftLog(GetDataDirectory(1) / "etcd").value().position.index;
  };
  const uint64_t start_index = get_last_index();
  for (uint64_t round = 0; round < kRoundCount; ++round) {
    const auto read_key = [&](auto callback) { client_->ReadThroughLog("a/1", callback); };
    const auto read_prefix = [&](auto callback) { client_->ReadPrefixThroughLog("a/", callback); };
    EXPECT_EQ(RunCall<ReadResult>(read_key).value(), "x");
    EXPECT_EQ(RunCall<absl::StatusOr<KeyRange>>(read_prefix).value().entries.size(), 1);
  }
  EXPECT_TRUE(WaitUntil([&] { return get_last_index() >= start_index + 2 * kRoundCount; }));
}

TEST_F(StoreClientTest, CompactsTheHistoryBySize) {
  // The time stands still, so that only the size makes a compaction due.
  const TimePoint now = Clock::now();
  std::optional<std::string> head;
  const auto write_mebibytes = [&](size_t count) {
    for (size_t index = 0; index < count; ++index) {
      const std::string next_head = head.value_or("") + "+";
      CommitOrFail({"head", head, {{"head", next_head}, {"a", std::string(1 << 20, 'x')}}, {}});
      head = next_head;
    }
  };
  const auto is_first_write_compacted = [&] {
    const auto results = std::make_shared<std::vector<absl::Status>>();
    client_->StartWatch("head", 1,
                        [results](const auto& puts) { results->push_back(puts.status()); });
    while (results->empty()) io_context_.run_one();
    client_->StopWatch();
    return absl::IsOutOfRange(results->front());
  };
  write_mebibytes(2);
  // The first call notes the revision that the next one compacts to.
  client_->CompactHistoryIfDue(now);
  write_mebibytes(1);
  client_->CompactHistoryIfDue(now);
  write_mebibytes(1);
  EXPECT_FALSE(is_first_write_compacted());
  write_mebibytes((kCompactionBytes >> 20) - 2);
  client_->CompactHistoryIfDue(now);
  EXPECT_TRUE(WaitUntil(is_first_write_compacted));
}

// The batches reach etcd's limit on operations.
TEST_F(StoreClientTest, DecidesMergedTransactionsSeparately) {
  constexpr int kTransactionCount = 300;
  std::map<int, CommitOutcome> outcomes;
  for (int index = 0; index < kTransactionCount; ++index) {
    const std::string key = fmt::format("head/{}", index);
    Transaction transaction{key, std::nullopt, {{key, "new"}}, {}};
    if (index % 3 == 0) transaction.expected_value = "stale";
    for (int extra = 0; extra < index % 128; ++extra) {
      transaction.deletes.push_back(fmt::format("{}/{}", key, extra));
    }
    client_->Commit(transaction,
                    [&, index](const CommitResult& result) { outcomes[index] = result.outcome; });
  }
  while (outcomes.size() < kTransactionCount) io_context_.run_one();
  std::map<int, ReadResult> values;
  for (int index = 0; index < kTransactionCount; ++index) {
    client_->Read(fmt::format("head/{}", index),
                  [&, index](ReadResult value) { values[index] = std::move(value); });
  }
  while (values.size() < kTransactionCount) io_context_.run_one();
  for (int index = 0; index < kTransactionCount; ++index) {
    SCOPED_TRACE(index);
    const bool is_stale = index % 3 == 0;
    EXPECT_EQ(outcomes[index] == CommitOutcome::kCommitted, !is_stale);
    ASSERT_OK(values[index]);
    EXPECT_EQ(values[index]->has_value(), !is_stale);
  }
}

TEST_F(StoreClientTest, RunsTheCallbacksOfASharingClientOnItsOwnThread) {
  asio::io_context other_context;
  const auto other_work = asio::make_work_guard(other_context);
  StoreClient other_client(other_context, *client_);
  std::optional<ReadResult> value;
  other_client.Read("key", [&](ReadResult result) { value = std::move(result); });
  // The second of these reads is answered after the other client's.
  ASSERT_OK(Read("key"));
  ASSERT_OK(Read("key"));
  EXPECT_FALSE(value);
  other_context.run_one();
  ASSERT_TRUE(value);
  EXPECT_OK(*value);
}

TEST_F(StoreClientTest, ReadsAPrefixOfSeveralPages) {
  constexpr int kBatchCount = 90;
  constexpr int kBatchKeyCount = 100;
  std::optional<std::string> head;
  for (int batch = 0; batch < kBatchCount; ++batch) {
    Transaction transaction{"p0", head, {{"p0", std::to_string(batch)}}, {}};
    for (int index = 0; index < kBatchKeyCount; ++index) {
      const int number = batch * kBatchKeyCount + index;
      transaction.puts.push_back({fmt::format("p/{:05}", number), std::to_string(number)});
    }
    CommitOrFail(transaction);
    head = std::to_string(batch);
  }
  ASSERT_OK_AND_ASSIGN(const KeyRange range, RunCall<absl::StatusOr<KeyRange>>([&](auto callback) {
                         client_->ReadPrefix("p/", callback);
                       }));
  ASSERT_EQ(range.entries.size(), kBatchCount * kBatchKeyCount);
  for (size_t index = 0; index < range.entries.size(); ++index) {
    ASSERT_EQ(range.entries[index].value, std::to_string(index));
  }
}

TEST_F(StoreClientTest, CompactsTheHistoryBeforeThePreviousCall) {
  ASSERT_OK_AND_ASSIGN(const auto etcd_client,
                       BlockingEtcdClient::Create(endpoints_, secrets_.etcd));
  const auto read_revision = [&](int64_t revision) {
    // The client sends its compactions from the event loop.
    io_context_.poll();
    etcdserverpb::RangeRequest request;
    request.set_key("head");
    request.set_revision(revision);
    return etcd_client->CallAndWait(0, kRangeMethod, request, std::chrono::seconds(5));
  };
  CommitOrFail({"head", std::nullopt, {{"head", "1"}}, {}});
  ASSERT_TRUE(WaitUntil([&] { return read_revision(0).ok(); }));
  const int64_t old_revision = read_revision(0)->header().revision();
  CommitOrFail({"head", "1", {{"head", "2"}}, {}});
  client_->CompactHistory();
  EXPECT_OK(read_revision(old_revision));
  client_->CompactHistory();
  EXPECT_TRUE(WaitUntil([&] { return absl::IsOutOfRange(read_revision(old_revision).status()); }));
  EXPECT_EQ(Read("head").value(), "2");
}

TEST_F(StoreClientTest, FailsOverAndReportsAnUnknownOutcomeWithoutAQuorum) {
  ASSERT_TRUE(WaitUntil([&] { return HasRaftLog(GetDataDirectory(3) / "etcd"); }));
  supervisors_[0].reset();
  CommitOrFail({"head", std::nullopt, {{"head", "1"}}, {}});
  supervisors_[1].reset();
  EXPECT_EQ(Commit({"head", "1", {{"head", "2"}}, {}}).outcome, CommitOutcome::kUnknown);
  EXPECT_FALSE(Read("head").ok());
}

// The leader stays alive, so no election timeout replaces it.
TEST_F(StoreClientTest, AReportOfTheLeadersCrashStartsAnElectionAndLosesNoWrite) {
  CommitOrFail({"head", std::nullopt, {{"head", "1"}}, {}});
  ASSERT_OK_AND_ASSIGN(const auto members, BlockingEtcdClient::Create(endpoints_, secrets_.etcd));
  const auto is_leader = [&](uint32_t id) {
    const auto status = members->CallAndWait(id - 1, kStatusMethod, {}, std::chrono::seconds(1));
    return status.ok() && status->leader() == status->header().member_id();
  };
  for (const uint32_t successor_id : {1, 2, 3}) {
    ASSERT_TRUE(WaitUntil([&] {
      for (const uint32_t id : {1, 2, 3}) {
        if (id != successor_id && is_leader(id))
          supervisors_[successor_id - 1]->HandlePeerCrash(id);
      }
      return is_leader(successor_id);
    }));
  }
  CommitOrFail({"head", "1", {{"head", "2"}}, {}});
}

TEST_F(StoreClientTest, RemovesAnAbsentMemberOnlyWhileItDoesNotRun) {
  ASSERT_TRUE(
      WaitUntil([&] { return std::ranges::all_of(supervisors_, &Supervisor::is_serving); }));
  ASSERT_OK_AND_ASSIGN(auto etcd_client, BlockingEtcdClient::Create(endpoints_, secrets_.etcd));
  ClusterAdmin admin(std::move(etcd_client), 0, FormatMemberName(1),
                     FormatUrl(fleet_.allocators[0].etcd_peer_address), secrets_.etcd);
  const std::string peer_url = FormatUrl(fleet_.allocators[2].etcd_peer_address);
  // A removed member that runs rejoins at once, under another ID.
  ASSERT_OK_AND_ASSIGN(const MemberReport report, supervisors_[2]->GetReport());
  bool is_listed = false;
  const auto remove_and_list = [&] {
    if (!admin.RemoveMember(peer_url).ok() || !admin.WriteBarrier(kAdminCallTimeout).ok()) {
      return false;
    }
    const auto list = admin.ListMembers();
    if (!list.ok()) return false;
    is_listed =
        std::ranges::count(list->members(), report.member_id, &etcdserverpb::Member::id) > 0;
    return true;
  };
  ASSERT_TRUE(WaitUntil(remove_and_list));
  ASSERT_TRUE(is_listed);
  supervisors_[2].reset();
  ASSERT_TRUE(WaitUntil(remove_and_list));
  EXPECT_FALSE(is_listed);
  EXPECT_EQ(report.voter_ids.size(), kMemberCount);
  std::set<uint64_t> expected_ids = report.voter_ids;
  expected_ids.erase(report.member_id);
  EXPECT_EQ(supervisors_[0]->GetReport().value().voter_ids, expected_ids);
}

TEST_F(StoreClientTest, RefusesACertificateOfTheNodeAuthority) {
  const std::filesystem::path directory = directory_.path();
  ASSERT_OK_AND_ASSIGN(const auto node,
                       LoadNodeSecrets(fleet_.secrets_directory, NodeRole::kSwitch));
  const TlsFiles files{secrets_.etcd.ca_certificate, directory / "node.crt",
                       directory / "node.key"};
  ASSERT_OK(WriteFileAtomically(files.certificate, node.tls.certificate));
  ASSERT_OK(WriteFileAtomically(files.private_key, node.tls.private_key));
  ASSERT_OK_AND_ASSIGN(auto channels, CreateEtcdChannels(io_context_, endpoints_, files));
  client_.emplace(io_context_, std::move(channels), 0);
  EXPECT_FALSE(Read("head").ok());
}

TEST_F(StoreClientTest, AWatchReportsEachLargeTransactionWholeAndInOrder) {
  ASSERT_OK(
      RunCall<absl::Status>([&](auto callback) { client_->CheckTransactionLimit(callback); }));
  const auto commit = [&](int number) {
    Transaction transaction{"a/head", {}, {{"a/head", std::to_string(number)}, {"b", ""}}, {"a/0"}};
    if (number > 0) transaction.expected_value = std::to_string(number - 1);
    for (int index = 1; index < 1000; ++index) {
      transaction.puts.push_back({fmt::format("a/{}", index), std::string(800, 'v')});
    }
    CommitOrFail(transaction);
  };
  // etcd sends these in one response, whose fragments end inside a transaction.
  for (int number = 0; number < 4; ++number) commit(number);
  std::vector<std::string> heads;
  client_->StartWatch("a/", 1, [&](const absl::StatusOr<KeyRange>& puts) {
    ASSERT_OK(puts.status());
    EXPECT_EQ(puts->entries.size(), 1000);
    heads.push_back(puts->entries.front().value);
  });
  commit(4);
  ASSERT_TRUE(WaitUntil([&] { return io_context_.poll(), heads.size() == 5; }));
  EXPECT_EQ(heads, std::vector<std::string>({"0", "1", "2", "3", "4"}));
}

TEST_F(StoreClientTest, ARepeatedWatchFromAFutureRevisionFails) {
  absl::Status status;
  const auto start_watch = [&] {
    client_->StartWatch("a/", 1000, [&](const auto& puts) { status = puts.status(); });
    io_context_.run_for(std::chrono::milliseconds(600));
  };
  start_watch();
  EXPECT_OK(status);
  start_watch();
  EXPECT_TRUE(WaitUntil([&] { return io_context_.poll(), absl::IsOutOfRange(status); }));
}

TEST_F(StoreClientTest, ScansTheLogUpToATornRecord) {
  const std::filesystem::path member_directory = GetDataDirectory(1) / "etcd";
  const auto scan = [&] { return ScanRaftLog(member_directory).value(); };
  CommitOrFail({"head", std::nullopt, {{"head", "first-value"}}, {}});
  CommitOrFail({"head", "first-value", {{"head", "second-value"}}, {}});
  const auto segment = member_directory / "member/wal/0000000000000000-0000000000000000.wal";
  size_t offset = std::string::npos;
  ASSERT_TRUE(WaitUntil([&] {
    offset = ReadFile(segment, size_t{1} << 27).value_or("").find("second-value");
    return offset != std::string::npos;
  }));
  supervisors_[0].reset();
  const LogPosition full_position = scan().position;

  std::fstream(segment).seekp(static_cast<std::streamoff>(offset)).put('S');
  EXPECT_TRUE(scan().is_damaged);
  std::filesystem::resize_file(segment, offset);
  EXPECT_FALSE(scan().is_damaged);
  EXPECT_GE(scan().position.term, 2);
  EXPECT_LT(scan().position, full_position);
}

}  // namespace
}  // namespace capsule::store
