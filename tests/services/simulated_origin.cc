#include "services/simulated_origin.h"

#include "services/tables.h"

namespace capsule::services {

struct SimulatedOrigin::PendingCall {
  StoreCall call;
  std::string key;
  std::string value;
  StoreResult result{};
};

bool SimulatedOrigin::Serve(size_t socket) {
  world_.endpoint_socket = socket;
  Maintain();
  absl::StatusOr<Takeover> takeover =
      RunTakeover(*this, allocation_, std::to_string(socket), 1 + world_.DrawIndex(1 << 30));
  if (!takeover.ok()) {
    Kill();
    return false;
  }
  core_ = std::make_unique<OriginCore>(*this, allocation_,
                                       FindCacheLayout(world_.record.spec.tables).value(),
                                       *std::move(takeover), 0, CacheOriginOptions());
  world_.endpoints[socket] = [this](const OwnedForward& forward) {
    Deliver([this, forward] { core_->HandleForward(forward.GetForward()); });
  };
  return true;
}

void SimulatedOrigin::Deliver(std::function<void()> event) {
  if (is_killed_) return;
  if (world_.now() >= resume_time_) return event();
  world_.Schedule(resume_time_ - world_.now() + world_.DrawNetworkDelay(),
                  [this, event = std::move(event)] { Deliver(event); });
}

void SimulatedOrigin::Maintain() {
  // The watch is sometimes late.
  if (world_.Draw(0.3)) ApplyRecord(world_.record);
  if (core_ != nullptr) core_->Maintain(world_.now());
  world_.Schedule(kStopCheckInterval, [this] { Deliver([this] { Maintain(); }); });
}

void SimulatedOrigin::ApplyRecord(const AllocationInfo& record) {
  allocation_.Update(record);
  allocation_.AdoptEpoch(record.epoch);
}

bool SimulatedOrigin::Submit(const Program& program, const Request& request) {
  const bool is_takeover = core_ == nullptr;
  if (!is_takeover && world_.Draw(world_.loss_probability)) return false;
  pending_count_ += is_takeover ? 1 : 0;
  world_.SendCapsule(allocation_.GetEpoch(), program, request, 0,
                     [this, is_takeover](const OwnedCompletion& completion) {
                       if (is_takeover) return completions_.push_back(completion);
                       Deliver([=, this] { core_->HandleCompletion(completion.GetCompletion()); });
                     });
  return true;
}

void SimulatedOrigin::WaitForCompletions(
    absl::FunctionRef<void(const Completion&)> handle_completion) {
  world_.RunUntil([this] { return completions_.size() == pending_count_; });
  pending_count_ = 0;
  for (const OwnedCompletion& completion : std::exchange(completions_, {})) {
    handle_completion(completion.GetCompletion());
  }
}

bool SimulatedOrigin::ConfirmRecord(TimePoint time) {
  if (confirmed_time_ >= time) return true;
  world_.Schedule(world_.DrawNetworkDelay(), [this, record = world_.record, now = world_.now()] {
    ApplyRecord(record);
    confirmed_time_ = std::max(confirmed_time_, now);
  });
  return false;
}

void SimulatedOrigin::RequestUpdate(const AllocationUpdate& update, StatusCallback callback) {
  if (update.desired_word_count) {
    world_.record.spec.desired_word_count = *update.desired_word_count;
    ++world_.record.revision;
    return callback(absl::OkStatus());
  }
  world_.Schedule(world_.DrawNetworkDelay(), [this, change = update.origin.value(), callback] {
    AllocationSpec& spec = world_.record.spec;
    const bool is_expected = spec.origin_generation == change.expected_generation;
    if (is_expected) {
      spec.origin_generation = change.generation;
      spec.origin_socket_id = change.socket_id;
      ++world_.record.revision;
    }
    ApplyRecord(world_.record);
    callback(is_expected ? absl::OkStatus() : absl::AbortedError("origin_generation differs"));
  });
}

absl::Status SimulatedOrigin::ChangeOrigin(const OriginChange& change, TimePoint /*deadline*/) {
  std::optional<absl::Status> result;
  RequestUpdate({.origin = change}, [&](absl::Status status) { result = std::move(status); });
  world_.RunUntil([&] { return result.has_value(); });
  return result.value();
}

Duration SimulatedOrigin::DrawStoreDelay(const StoreCall& call) {
  // A stalled read holds up the key's other reads.
  const bool is_write = call.kind == StoreCall::Kind::kWrite;
  if (world_.Draw(store_.stall_probability / (is_write ? 1 : 50))) {
    return world_.DrawDelay(std::chrono::seconds(20)) * (is_write ? 1 + world_.DrawIndex(3) : 1);
  }
  return store_.min_delay + world_.DrawDelay(store_.max_delay);
}

void SimulatedOrigin::ApplyCall(PendingCall& pending) {
  if (pending.call.kind == StoreCall::Kind::kFence) {
    if (!store_.can_fence) pending.result.status = absl::UnavailableError("");
    if (store_.can_fence)
      store_.first_unfenced_index = std::max(store_.first_unfenced_index, index_);
  } else if (index_ < store_.first_unfenced_index) {
    pending.result.status = absl::PermissionDeniedError("the origin is fenced");
  } else if (pending.call.kind == StoreCall::Kind::kWrite) {
    store_.values[pending.key] = pending.value;
    ++store_.write_counts[pending.value];
  } else {
    ++store_.read_count;
    const Duration time = world_.now().time_since_epoch();
    const Duration period = SimulatedStore::kExpiryPeriod;
    const bool expires = pending.key == SimulatedStore::kExpiringKey;
    pending.result.value = pending.value =
        expires ? std::to_string(time / period) : store_.values[pending.key];
    if (!pending.call.needs_ttl) return;
    pending.result.ttl = expires
                             ? std::chrono::floor<std::chrono::milliseconds>(period - time % period)
                             : kMaxCacheAge;
  }
}

std::optional<StoreResult> SimulatedOrigin::CallStore(const StoreCall& call) {
  const auto pending = std::make_shared<PendingCall>(
      PendingCall{call, std::string(call.key_text), std::string(call.value.value_or(""))});
  const auto finish = [this, pending](const StoreResult& result) {
    world_.Schedule(DrawStoreDelay(pending->call), [this, pending, result] {
      Deliver([this, pending, result] { core_->HandleStoreResult(pending->call, result); });
    });
  };
  if (world_.Draw(store_.fault_probability)) {
    StoreResult refusal = StoreResult::MakeRefusal(OverloadPolicy::MakeOverdueError());
    if (world_.Draw(0.5)) return refusal;
    finish(refusal);
  } else if (world_.Draw(store_.fault_probability)) {
    finish({absl::DeadlineExceededError("the database did not answer")});
    world_.Schedule(world_.DrawDelay(std::chrono::seconds(20)),
                    [this, pending] { ApplyCall(*pending); });
  } else {
    world_.Schedule(DrawStoreDelay(call), [this, pending, finish] {
      ApplyCall(*pending);
      finish(pending->result);
    });
  }
  return std::nullopt;
}

}  // namespace capsule::services
