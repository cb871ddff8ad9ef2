#include "services/cache_world.h"

#include "base/check.h"

namespace capsule::services {
namespace {

constexpr std::chrono::milliseconds kAttemptInterval{50};
// A client sees the answer to a write that has outlasted its origin's lease.
constexpr std::chrono::seconds kWriteTimeout{30};
constexpr uint64_t kWallTimeOffsetUs = 1'800'000'000'000'000;

Simulator CreateSimulator(const std::vector<TableSpec>& specs) {
  std::vector<SimulatedTable> tables;
  tables.reserve(specs.size());
  for (const TableSpec& spec : specs) tables.push_back({spec.row_count, spec.array_count});
  return Simulator::Create(tables).value();
}

// The low bits of a request ID count the attempts.
ReplyTarget MakeTarget(uint64_t id, uint32_t epoch) {
  return {.request_id = id << 32, .allocation_id = 1, .epoch = epoch, .receive_number = id};
}

}  // namespace

CacheWorld::CacheWorld(uint64_t seed, const std::vector<TableSpec>& tables)
    : record{.id = 1, .spec = {.tables = tables}, .revision = 1, .switch_address = {1, 1}},
      random_(seed),
      switch_(CreateSimulator(tables)) {}

void CacheWorld::Schedule(Duration delay, std::function<void()> event) {
  events_.emplace(now_ + delay, std::move(event));
}

void CacheWorld::RunUntil(const std::function<bool()>& is_done) {
  while (!is_done()) {
    CAPSULE_CHECK(!events_.empty(), "no event is left");
    auto event = events_.extract(events_.begin());
    now_ = event.key();
    event.mapped()();
  }
}

void CacheWorld::RunFor(Duration duration) {
  bool is_done = false;
  Schedule(duration, [&] { is_done = true; });
  RunUntil([&] { return is_done; });
}

Duration CacheWorld::DrawDelay(Duration max_delay) {
  const Duration bound = max_delay / (1 << DrawIndex(10));
  return bound / 2 + Duration(DrawIndex(bound.count() / 2 + 1));
}

Duration CacheWorld::DrawNetworkDelay() {
  return DrawDelay(std::chrono::milliseconds(Draw(loss_probability) ? 3000 : 10));
}

void CacheWorld::SendCapsule(uint32_t epoch, const Program& program, const Request& request,
                             size_t bypass_socket, CompletionFunction handle_completion) {
  const uint64_t id = ++last_capsule_id_;
  const auto capsule = std::make_shared<const Capsule>(Capsule{
      epoch, &program, request, std::vector(request.arguments.begin(), request.arguments.end()),
      std::string(request.payload), bypass_socket, std::move(handle_completion), now_});
  pending_capsules_[id] = capsule;
  SendAttempt(id, capsule, request.bypass == Bypass::kAlways);
  const Outcome outcome = request.expect_reply ? Outcome::kTimeout : Outcome::kSent;
  const Duration timeout = request.idempotent ? kTimeout : kWriteTimeout;
  Schedule(request.expect_reply ? timeout : Duration(),
           [this, id, outcome] { Complete(id, {{.outcome = outcome}}); });
  if (request.idempotent) RepeatAttempts(id, capsule);
}

void CacheWorld::RepeatAttempts(uint64_t id, const std::shared_ptr<const Capsule>& capsule) {
  Schedule(kAttemptInterval + (now_ - capsule->submit_time), [this, id, capsule] {
    if (!pending_capsules_.contains(id)) return;
    SendAttempt(id, capsule, capsule->request.bypass != Bypass::kNever && Draw(0.5));
    RepeatAttempts(id, capsule);
  });
}

void CacheWorld::SendAttempt(uint64_t id, const std::shared_ptr<const Capsule>& capsule,
                             bool bypasses) {
  if (bypasses) {
    SendForward(capsule->bypass_socket,
                {MakeTarget(id, capsule->epoch), capsule->arguments, {}, capsule->payload, true});
  } else if (!Draw(loss_probability)) {
    Schedule(DrawNetworkDelay(), [this, id, capsule] { Execute(id, *capsule); });
  }
}

void CacheWorld::Execute(uint64_t id, const Capsule& capsule) {
  if (is_switch_silent) return;
  if (capsule.epoch != record.epoch) return SendCompletion(id, {{.outcome = Outcome::kLost}});
  switch_.SetTime(kWallTimeOffsetUs + now_.time_since_epoch() / std::chrono::microseconds(1));
  SimulationResult result = switch_.Run(*capsule.program, capsule.arguments).value();
  if (result.status == ReplyStatus::kForwarded) {
    SendForward(endpoint_socket, {MakeTarget(id, record.epoch), capsule.arguments,
                                  std::move(result.results), capsule.payload});
  } else if (result.status != ReplyStatus::kDropped) {
    CAPSULE_CHECK(result.status == ReplyStatus::kOk, "instruction {} faulted",
                  result.instruction_index);
    SendCompletion(id, {{.outcome = Outcome::kReplied, .epoch = record.epoch}, result.results});
  }
}

void CacheWorld::SendForward(size_t socket, OwnedForward forward) {
  if (Draw(loss_probability)) return;
  Schedule(DrawNetworkDelay(), [this, socket, forward = std::move(forward)] {
    if (endpoints.contains(socket)) endpoints.at(socket)(forward);
  });
}

void CacheWorld::SendReply(const ReplyTarget& target, std::span<const Word> results,
                           std::string_view payload) {
  SendCompletion(target.receive_number, {{.outcome = Outcome::kEndpointReplied},
                                         {results.begin(), results.end()},
                                         std::string(payload)});
}

void CacheWorld::SendCompletion(uint64_t id, OwnedCompletion completion) {
  if (Draw(loss_probability)) return;
  Schedule(DrawNetworkDelay(),
           [this, id, completion = std::move(completion)] { Complete(id, completion); });
}

void CacheWorld::Complete(uint64_t id, OwnedCompletion completion) {
  const auto entry = pending_capsules_.extract(id);
  if (entry.empty()) return;
  completion.completion.tag = entry.mapped()->request.tag;
  entry.mapped()->handle_completion(completion);
}

void CacheWorld::StartNextEpoch() {
  uint32_t array = 0;
  for (const TableSpec& table : record.spec.tables) {
    for (const uint32_t end = array + table.array_count; array < end; ++array) {
      for (uint32_t row = 0; row < table.row_count; ++row) {
        switch_.WriteWord(array, row, 0).IgnoreError();
      }
    }
  }
  ++record.epoch;
  ++record.revision;
}

}  // namespace capsule::services
