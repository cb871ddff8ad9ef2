// A cache's switch, allocator record, store and network in virtual time, driven by one seed.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <random>
#include <string>
#include <vector>

#include "capsule/simulator.h"
#include "services/cache_origin_io.h"

namespace capsule::services {

// A Completion that owns its contents.
struct OwnedCompletion {
  Completion GetCompletion() const {
    Completion view = completion;
    view.results = results;
    view.payload = payload;
    return view;
  }

  Completion completion{};
  std::vector<Word> results{};
  std::string payload{};
};

struct OwnedForward {
  Forward GetForward() const { return {target, 0, arguments, words, payload, bypassed}; }

  ReplyTarget target;
  std::vector<Word> arguments;
  std::vector<Word> words;
  std::string payload;
  bool bypassed = false;
};

// Runs the production pipeline. Capsules get the guarantees of Channel and Endpoint, and no more.
class CacheWorld {
 public:
  using CompletionFunction = std::function<void(const OwnedCompletion&)>;
  using ForwardFunction = std::function<void(const OwnedForward&)>;

  static constexpr std::chrono::milliseconds kTimeout{1000};

  CacheWorld(uint64_t seed, const std::vector<TableSpec>& tables);

  TimePoint now() const { return now_; }
  void Schedule(Duration delay, std::function<void()> event);
  // An event may call these too.
  void RunUntil(const std::function<bool()>& is_done);
  void RunFor(Duration duration);

  bool Draw(double probability) { return std::bernoulli_distribution(probability)(random_); }
  size_t DrawIndex(size_t count) { return random_() % count; }
  // Each halving of `max_delay`, down to a thousandth, is equally likely.
  Duration DrawDelay(Duration max_delay);
  Duration DrawNetworkDelay();

  // `bypass_socket` is where the sender believes the origin to be.
  void SendCapsule(uint32_t epoch, const Program& program, const Request& request,
                   size_t bypass_socket, CompletionFunction handle_completion);
  void SendReply(const ReplyTarget& target, std::span<const Word> results,
                 std::string_view payload);
  void StartNextEpoch();

  AllocationInfo record;
  // By socket.
  std::map<size_t, ForwardFunction> endpoints;
  // Where the switch forwards to.
  size_t endpoint_socket = 0;
  bool is_switch_silent = false;
  double loss_probability = 0;

 private:
  struct Capsule {
    uint32_t epoch = 0;
    const Program* program = nullptr;
    Request request;
    std::vector<Word> arguments;
    std::string payload;
    size_t bypass_socket = 0;
    CompletionFunction handle_completion;
    TimePoint submit_time;
  };

  void SendAttempt(uint64_t id, const std::shared_ptr<const Capsule>& capsule, bool bypasses);
  void RepeatAttempts(uint64_t id, const std::shared_ptr<const Capsule>& capsule);
  void Execute(uint64_t id, const Capsule& capsule);
  void SendForward(size_t socket, OwnedForward forward);
  void SendCompletion(uint64_t id, OwnedCompletion completion);
  void Complete(uint64_t id, OwnedCompletion completion);

  std::mt19937_64 random_;
  TimePoint now_{std::chrono::hours(1)};
  std::multimap<TimePoint, std::function<void()>> events_;
  Simulator switch_;
  std::map<uint64_t, std::shared_ptr<const Capsule>> pending_capsules_;
  uint64_t last_capsule_id_ = 0;
};

}  // namespace capsule::services
