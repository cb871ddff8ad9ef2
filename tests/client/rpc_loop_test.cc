// The client's retries and discovery, against scripted replicas.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <latch>

#include "base/release.h"
#include "capsule/client.h"
#include "client/hedge_time.h"
#include "requests/request_id.h"
#include "requests/retry_budget.h"
#include "rpc/control_methods.h"
#include "rpc/rpc_fixture.h"
#include "security/secrets.h"

namespace capsule {
namespace {

constexpr int64_t kFleetTimeMs = 1'000'000;

struct ScriptedReplica final : proto::Control::Service {
  explicit ScriptedReplica(const TlsIdentity& identity) {
    grpc::SslServerCredentialsOptions tls;
    tls.pem_key_cert_pairs.push_back({identity.private_key, identity.certificate});
    int port = 0;
    server = grpc::ServerBuilder()
                 .AddListeningPort(Address{rpc::GetServerIp(), 0}.ToString(),
                                   grpc::SslServerCredentials(tls), &port)
                 .RegisterService(this)
                 .BuildAndStart();
    address = Address{rpc::GetServerIp(), static_cast<uint16_t>(port)}.ToString();
  }

  grpc::Status GetAllocators(grpc::ServerContext* /*context*/, const proto::Empty* /*request*/,
                             proto::AllocatorList* list) override {
    list->add_addresses(address);
    if (const ScriptedReplica* other = peer) list->add_addresses(other->address);
    list->set_time_ms(kFleetTimeMs);
    list->set_protocol_version(kProtocolVersion);
    return grpc::Status::OK;
  }

  // Answers with the request ID as the credential.
  grpc::Status PutTenant(grpc::ServerContext* context, const proto::PutTenantRequest* request,
                         proto::TenantCredential* response) override {
    response->set_credential(request->request_id());
    return TakeScriptedStatus(context);
  }

  grpc::Status CreateAllocation(grpc::ServerContext* context,
                                const proto::CreateAllocationRequest* /*request*/,
                                proto::ChangeResult* /*response*/) override {
    return TakeScriptedStatus(context);
  }

  grpc::Status TakeScriptedStatus(grpc::ServerContext* context) {
    if (const ScriptedReplica* other = awaited_replica) {
      EXPECT_TRUE(WaitUntil([&] { return other->call_count > 0; }));
      std::this_thread::sleep_for(std::chrono::milliseconds(200));
    }
    const auto header = context->client_metadata().find(rpc::kPreviousAttemptsKey);
    previous_attempt_count =
        header == context->client_metadata().end()
            ? -1
            : std::stoi(std::string(header->second.data(), header->second.size()));
    const int index = call_count++;
    const auto code =
        index < unavailable_count ? grpc::StatusCode::UNAVAILABLE : status_code.load();
    if (index < first_discarded_index) return {code, "scripted"};
    context->AddTrailingMetadata(rpc::kDiscardedKey, std::to_string(code));
    return {grpc::StatusCode::UNAVAILABLE, "scripted"};
  }

  std::string address;
  std::atomic<const ScriptedReplica*> peer = nullptr;
  // A call is answered a while after this replica has answered one.
  std::atomic<const ScriptedReplica*> awaited_replica = nullptr;
  std::atomic<int> call_count = 0;
  // In the header of the last call. -1: it had none.
  std::atomic<int> previous_attempt_count = -1;
  // The first so many calls get UNAVAILABLE, and later ones `status_code`.
  std::atomic<int> unavailable_count = 0;
  std::atomic<grpc::StatusCode> status_code = grpc::StatusCode::OK;
  std::atomic<int> first_discarded_index = INT_MAX;
  std::unique_ptr<grpc::Server> server;
};

class RpcLoopTest : public testing::Test {
 protected:
  std::unique_ptr<Client> Connect() {
    return Client::Connect({{replica_.address},
                            identity_.ca_certificate,
                            "credential",
                            std::chrono::seconds(60)})
        .value();
  }

  const TlsIdentity identity_ = rpc::CreateServerIdentity(kAllocatorServerName);
  ScriptedReplica replica_{identity_};
};

TEST_F(RpcLoopTest, TakesTheTimeOfRequestIdsFromTheFleet) {
  EXPECT_THAT(requests::ParseRequestTime(Connect()->PutTenant({}).value().credential),
              testing::Optional(testing::AllOf(testing::Ge(kFleetTimeMs - 1),
                                               testing::Le(kFleetTimeMs + 60'000))));
}

TEST_F(RpcLoopTest, FollowsTheReplacementOfEveryKnownAllocator) {
  ScriptedReplica second(identity_);
  ScriptedReplica third(identity_);
  replica_.peer = &second;
  second.peer = &third;
  const auto client = Connect();
  ASSERT_OK(client->PutTenant({}));
  replica_.server.reset();
  second.status_code = grpc::StatusCode::UNAVAILABLE;
  ASSERT_OK(client->PutTenant({}));
  EXPECT_EQ(third.call_count, 1);
}

TEST_F(RpcLoopTest, ADenialIsDefiniteOnlyForTheFirstAttempt) {
  replica_.unavailable_count = 1;
  replica_.status_code = grpc::StatusCode::UNAUTHENTICATED;
  const auto client = Connect();
  EXPECT_TRUE(absl::IsUnknown(client->PutTenant({}).status()));
  EXPECT_TRUE(absl::IsUnauthenticated(client->PutTenant({}).status()));
}

TEST_F(RpcLoopTest, AnUnstoredRefusalIsDefiniteOnlyIfEveryCopyWasDiscarded) {
  replica_.unavailable_count = 1;
  replica_.first_discarded_index = 1;
  replica_.status_code = grpc::StatusCode::FAILED_PRECONDITION;
  const auto client = Connect();
  EXPECT_TRUE(absl::IsUnknown(client->PutTenant({}).status()));
  replica_.unavailable_count = 3;
  EXPECT_TRUE(absl::IsFailedPrecondition(client->PutTenant({}).status()));
  EXPECT_EQ(replica_.call_count, 4);
}

TEST_F(RpcLoopTest, ACallWithTheCallersRequestIdCountsAsARetry) {
  replica_.first_discarded_index = 0;
  replica_.status_code = grpc::StatusCode::RESOURCE_EXHAUSTED;
  const auto client = Connect();
  CallOptions options{.request_id = client->FetchRequestId().value()};
  EXPECT_TRUE(absl::IsUnknown(client->CreateAllocation({}, options).status()));
  EXPECT_EQ(replica_.previous_attempt_count, 0);
  options.is_request_id_unused = true;
  EXPECT_TRUE(absl::IsResourceExhausted(client->CreateAllocation({}, options).status()));
  EXPECT_EQ(replica_.previous_attempt_count, -1);
}

TEST_F(RpcLoopTest, StalledCallsShareOneBudgetAndAllSucceedAfterwards) {
  using requests::RetryBudget;
  constexpr int kCallCount = 200;
  constexpr int kPacedRetryCount = 100;
  replica_.unavailable_count = kCallCount + RetryBudget::kBurstCount + kPacedRetryCount;
  const auto client = Connect();
  const TimePoint start_time = Clock::now();
  std::latch done(kCallCount);
  for (int index = 0; index < kCallCount; ++index) {
    client->PutTenantAsync({}, false, [&](const auto& result) {
      EXPECT_OK(result);
      done.count_down();
    });
  }
  done.wait();
  // A lower bound, which a slow machine cannot break.
  EXPECT_GE(Clock::now() - start_time, kPacedRetryCount * RetryBudget::kRefillInterval);
}

TEST_F(RpcLoopTest, AnUnknownResultWaitsForTheAttemptThatHasTheResult) {
  ScriptedReplica second(identity_);
  second.status_code = grpc::StatusCode::UNKNOWN;
  second.peer = &replica_;
  replica_.peer = replica_.awaited_replica = &second;
  EXPECT_OK(Connect()->PutTenant({}));
  replica_.server.reset();
}

// The time from the start of a transfer to its hedge, in a call with a timeout of 10 s.
Duration ComputeHedgeOffset(int update_time_ms, double fraction) {
  const TimePoint start_time;
  const rpc::TransferProgress progress{
      start_time, start_time + std::chrono::milliseconds(update_time_ms), fraction};
  return client::ComputeHedgeTime(progress, start_time + std::chrono::seconds(10)) - start_time;
}

TEST(HedgeTimeTest, FollowsTheLastBytesOfATransferThatEndsInTime) {
  EXPECT_EQ(ComputeHedgeOffset(2, 0.5), std::chrono::milliseconds(402));
  EXPECT_EQ(ComputeHedgeOffset(3000, 0.5), std::chrono::milliseconds(3400));
}

TEST(HedgeTimeTest, LeavesTimeForAnotherReplicaIfATransferIsTooSlow) {
  EXPECT_EQ(ComputeHedgeOffset(3000, 0.25), std::chrono::milliseconds(2275));
  EXPECT_EQ(ComputeHedgeOffset(9000, 1), std::chrono::milliseconds(7900));
}

// Transfers 10 MiB at 20 Mbit/s, with a window that starts at ten segments and doubles in each
// round trip. Returns whether a hedge is due before the last bytes arrive.
bool IsHedgedAfterSlowStart(int round_trip_ms) {
  constexpr int kMessageBytes = 10 << 20;
  constexpr int kBytesPerMs = 2500;
  int window_bytes = 10 * 1448;
  bool is_hedged = false;
  int time_ms = 0;
  for (int byte_count = window_bytes; byte_count < kMessageBytes; byte_count += window_bytes) {
    const Duration hedge_offset = ComputeHedgeOffset(time_ms, 1.0 * byte_count / kMessageBytes);
    time_ms += round_trip_ms;
    is_hedged |= hedge_offset < std::chrono::milliseconds(time_ms);
    window_bytes = std::min(2 * window_bytes, kBytesPerMs * round_trip_ms);
  }
  // The transfer ends within three quarters of the timeout.
  EXPECT_LT(time_ms, 7500);
  return is_hedged;
}

// The expected failure of the known issue B1335.
TEST(HedgeTimeTest, WaitsForATransferThatEndsInTimeAfterSlowStart) {
  EXPECT_FALSE(IsHedgedAfterSlowStart(120));
  const bool is_hedged = IsHedgedAfterSlowStart(200);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_hedged), "is_hedged");
}

}  // namespace
}  // namespace capsule
