#include "replica/ledger_runner.h"

#include <spdlog/spdlog.h>

#include "allocator_limits/limits.h"
#include "base/check.h"

namespace capsule::replica {
namespace {

constexpr auto kUnavailableCode = static_cast<int32_t>(absl::StatusCode::kUnavailable);

// Front ends repeat a request that is refused beyond this.
constexpr size_t kMaxWaitingRequestCount = 65536;

proto::LedgerResponse MakeUnavailableResponse(const char* message) {
  proto::LedgerResponse response;
  response.set_status_code(kUnavailableCode);
  response.set_status_message(message);
  return response;
}

}  // namespace

LedgerRunner::LedgerRunner(asio::io_context& io_context, allocator::LedgerOptions options,
                           LedgerStore& store, Output& output)
    : io_context_(io_context),
      replica_id_(options.replica_id),
      store_(store),
      output_(output),
      options_(std::move(options)) {}

template <typename Function>
void LedgerRunner::PostEvent(Function handle_event) {
  asio::post(io_context_, [this, handle_event = std::move(handle_event)]() mutable {
    if (!authority_) return;
    handle_event();
    ScheduleEffects();
  });
}

void LedgerRunner::Start() {
  asio::post(io_context_, [this] {
    authority_.emplace(std::move(options_), Clock::now());
    SpawnTask(io_context_, RunTicks());
  });
}

LeaderHint LedgerRunner::GetLeader() const {
  const std::lock_guard lock(mutex_);
  return leader_;
}

bool LedgerRunner::IsLeading() const {
  const std::lock_guard lock(mutex_);
  return leading_time_ && Clock::now() - *leading_time_ < kMaxStallTime;
}

CommitTimes LedgerRunner::GetCommitTimes() const {
  const std::lock_guard lock(mutex_);
  return {write_time_ ? Clock::now() - *write_time_ : Duration::zero(), commit_latency_};
}

bool LedgerRunner::TakeStoreSuccess() {
  const std::lock_guard lock(mutex_);
  return std::exchange(has_store_success_, false);
}

void LedgerRunner::PostponeElection(uint32_t leader_id) {
  PostEvent([this, leader_id] { authority_->PostponeElection(Clock::now(), leader_id); });
}

void LedgerRunner::TransferLeadership(uint32_t replica_id) {
  PostEvent([this, replica_id] { authority_->TransferLeadership(Clock::now(), replica_id); });
}

void LedgerRunner::HandleReplicaCrash(uint32_t replica_id) {
  PostEvent([this, replica_id] { authority_->HandleReplicaCrash(Clock::now(), replica_id); });
}

void LedgerRunner::HandleMemberStart(uint32_t replica_id, size_t replica_count) {
  PostEvent([=, this] { authority_->HandleMemberStart(Clock::now(), replica_id, replica_count); });
}

void LedgerRunner::HandleHeadAnnouncement(proto::HeadAnnouncement announcement) {
  PostEvent([this, announcement = std::move(announcement)] {
    authority_->HandleHeadAnnouncement(Clock::now(), announcement);
  });
}

void LedgerRunner::HandleRequest(proto::LedgerRequest request, ResponseCallback callback) {
  asio::post(io_context_,
             [this, request = std::move(request), callback = std::move(callback)]() mutable {
               EnqueueRequest(std::move(request), std::move(callback));
             });
}

void LedgerRunner::HandleForwardedRequest(RequestOrigin origin, proto::LedgerRequest request,
                                          ResponseCallback callback) {
  auto respond = [this, origin, callback = std::move(callback)](proto::LedgerResponse response) {
    if (response.status_code() == kUnavailableCode) {
      origins_.erase(origin);
    } else {
      origin_expiries_.emplace_back(Clock::now() + kDuplicateSuppressionTime, origin);
    }
    callback(std::move(response));
  };
  asio::post(io_context_,
             [this, origin, request = std::move(request), respond = std::move(respond)]() mutable {
               if (origins_.insert(origin).second) {
                 EnqueueRequest(std::move(request), std::move(respond));
               }
             });
}

void LedgerRunner::HandleNodeMessage(proto::NodeMessage message) {
  // A change waits for the answer to a probe with a sequence.
  if (message.has_heartbeat() && message.heartbeat().probe().sequence() == 0) {
    const std::lock_guard lock(mutex_);
    // A new leader holds its requests until it has the heartbeats.
    if (leading_time_) {
      if (heartbeats_.size() < kMaxQueuedHeartbeats) heartbeats_.push_back(std::move(message));
      return;
    }
  }
  PostEvent([this, message = std::move(message)] {
    authority_->HandleNodeMessage(Clock::now(), message);
  });
}

Task<void> LedgerRunner::RunTicks() {
  asio::steady_timer timer(io_context_);
  while (true) {
    Tick();
    const TimePoint now = Clock::now();
    timer.expires_at(now + allocator::kTickInterval -
                     now.time_since_epoch() % allocator::kTickInterval);
    co_await timer.async_wait(asio::use_awaitable);
  }
}

void LedgerRunner::Tick() {
  std::vector<proto::NodeMessage> heartbeats;
  {
    const std::lock_guard lock(mutex_);
    heartbeats.swap(heartbeats_);
  }
  const TimePoint now = Clock::now();
  for (const proto::NodeMessage& message : heartbeats) authority_->HandleNodeMessage(now, message);
  authority_->Tick(now);
  for (; !origin_expiries_.empty() && origin_expiries_.front().first <= now;
       origin_expiries_.pop_front()) {
    origins_.erase(origin_expiries_.front().second);
  }
  for (auto& batch : changes_.TakeBatches()) output_.PublishChanges(std::move(batch));
  ScheduleEffects();
}

void LedgerRunner::EnqueueRequest(proto::LedgerRequest request, ResponseCallback callback) {
  if (!authority_) return callback(MakeUnavailableResponse("the replica is starting"));
  if (waiting_requests_.size() >= kMaxWaitingRequestCount && !request.has_status()) {
    return callback(MakeUnavailableResponse("the leader is overloaded"));
  }
  // Behind a backlog, a status request would time out and report the cell as leaderless.
  const auto position = request.has_status() ? waiting_requests_.begin() : waiting_requests_.end();
  waiting_requests_.insert(position, {std::move(request), std::move(callback), Clock::now()});
  ScheduleEffects();
}

void LedgerRunner::AdmitRequests() {
  const bool is_loading = authority_->GetLeaderId() == replica_id_ && !authority_->IsLeader();
  const TimePoint start_time = Clock::now();
  for (; !waiting_requests_.empty(); waiting_requests_.pop_front()) {
    WaitingRequest& waiting = waiting_requests_.front();
    const TimePoint now = Clock::now();
    if (is_loading && now - waiting.arrival_time < kMaxLoadingWait) return;
    if (now - start_time > kAdmissionSlice) return ScheduleEffects();
    const std::chrono::milliseconds timeout(waiting.request.timeout_ms());
    if (timeout.count() > 0 && now - waiting.arrival_time > timeout) {
      waiting.callback(MakeUnavailableResponse("the request expired in the leader's queue"));
      continue;
    }
    // The next store result continues this loop.
    if (authority_->IsSaturated() && !waiting.request.has_status()) return;
    callbacks_[++last_handle_] = std::move(waiting.callback);
    authority_->HandleRequest(now, last_handle_, std::move(waiting.request));
  }
}

void LedgerRunner::ScheduleEffects() {
  if (std::exchange(are_effects_scheduled_, true)) return;
  asio::post(io_context_, [this] {
    are_effects_scheduled_ = false;
    AdmitRequests();
    PerformEffects();
  });
}

void LedgerRunner::PerformEffects() {
  allocator::Effects effects = authority_->TakeEffects(Clock::now());
  PublishState();
  const auto on_result = [this](const allocator::StoreResult& result) {
    HandleStoreResult(result);
  };
  for (auto& write : effects.store_writes) StartWrite(std::move(write));
  for (const auto& read : effects.store_reads) store_.StartRead(read, on_result);
  if (effects.store_watch) {
    // A member without a quorum can answer it, so a result is no store success.
    store_.StartWatch(*effects.store_watch, [this](const allocator::StoreResult& result) {
      authority_->HandleStoreResult(Clock::now(), result);
      ScheduleEffects();
    });
  }
  // After the calls of the store, so that it works meanwhile.
  if (!effects.node_messages.empty()) {
    output_.SendToSwitches(std::move(effects.node_messages));
  }
  for (auto& announcement : effects.head_announcements)
    output_.AnnounceHead(std::move(announcement));
  for (auto& [handle, response] : effects.responses) {
    auto node = callbacks_.extract(handle);
    CAPSULE_CHECK(!node.empty(), "request {} was answered twice", handle);
    node.mapped()(std::move(response));
  }
  for (const proto::ChangeBatch& batch : effects.change_batches) changes_.Add(batch);
  for (const proto::FleetEvent& event : effects.events) {
    spdlog::info("{}: {}", event.kind(), event.description());
  }
  if (!effects.events.empty()) output_.PublishEvents(effects.events);
  if (effects.needs_turn) ScheduleEffects();
}

void LedgerRunner::PublishState() {
  confirmation_ = authority_->GetConfirmation();
  const LeaderHint leader{authority_->GetLeaderId(), authority_->GetTerm()};
  {
    const std::lock_guard lock(mutex_);
    leading_time_ = authority_->IsLeader() ? std::optional(Clock::now()) : std::nullopt;
    if (std::exchange(leader_, leader) == leader) return;
    write_time_.reset();
    commit_latency_ = {};
  }
  output_.HandleLeaderChange();
}

void LedgerRunner::StartWrite(allocator::StoreWrite write) {
  {
    const std::lock_guard lock(mutex_);
    if (!write_time_) write_time_ = Clock::now();
  }
  store_.StartWrite(std::move(write), [this](const allocator::StoreResult& result) {
    if (result.outcome != allocator::StoreResult::Outcome::kUnknown) {
      const std::lock_guard lock(mutex_);
      if (const auto time = std::exchange(write_time_, {})) commit_latency_ = Clock::now() - *time;
    }
    HandleStoreResult(result);
  });
}

void LedgerRunner::HandleStoreResult(const allocator::StoreResult& result) {
  if (result.outcome != allocator::StoreResult::Outcome::kUnknown) {
    const std::lock_guard lock(mutex_);
    has_store_success_ = true;
  }
  authority_->HandleStoreResult(Clock::now(), result);
  // The store would be idle while the queued events ran.
  AdmitRequests();
  PerformEffects();
}

}  // namespace capsule::replica
