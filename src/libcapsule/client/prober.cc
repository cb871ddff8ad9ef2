#include "client/prober.h"

#include <absl/container/flat_hash_set.h>
#include <fmt/core.h>

#include <algorithm>
#include <condition_variable>
#include <deque>
#include <mutex>
#include <random>
#include <stop_token>
#include <vector>

#include "base/status.h"
#include "base/thread.h"
#include "client/probe_rounds.h"
#include "client/staged_send.h"
#include "client/switch_paths.h"
#include "client_limits/limits.h"
#include "wire/udp_socket.h"

namespace capsule::client {
namespace {

// An unreachable allocation is looked up in every this many rounds. The watch normally reports the
// outcome first.
constexpr uint32_t kRoundsPerRefresh = 10;
// And after this round, just after the leader has declared a silent switch down.
constexpr uint32_t kDeclarationMissCount = 13;

}  // namespace

class Prober::Impl {
 public:
  Impl(AllocationRegistry& registry, Duration interval, RefreshFunction refresh,
       std::unique_ptr<wire::UdpSocket> socket)
      : registry_(registry),
        interval_(interval),
        refresh_(std::move(refresh)),
        socket_(std::move(socket)) {}
  ~Impl() { stop_source_.request_stop(); }

  absl::Status StartThread() {
    CAPSULE_ASSIGN_OR_RETURN(
        thread_, Thread::Start("capsule-probe", [this] { Run(stop_source_.get_token()); }));
    return absl::OkStatus();
  }

 private:
  // An allocation and its epoch: the probes of a lost epoch say nothing about its successor.
  using ProbeKey = std::pair<AllocationId, uint32_t>;

  struct Probe {
    ProbeKey GetKey() const { return {route.allocation_id, route.adopted_epoch}; }

    std::weak_ptr<AllocationTracker> tracker;
    RouteState route;
    uint8_t hints = 0;
    // Unanswered probes in a row, this one included until it is answered.
    uint32_t miss_count = 0;
    // The answer to this probe, if it was a refusal.
    ReplyStatus refusal = ReplyStatus::kOk;
    bool is_answered = false;
    // The start of the first round since the last answer.
    TimePoint wait_start_time{};
  };

  void Run(const std::stop_token& stop) {
    std::mutex mutex;
    std::condition_variable_any stop_signal;
    std::unique_lock lock(mutex);
    while (!stop.stop_requested()) {
      const TimePoint round_end = Clock::now() + interval_;
      PrepareRound();
      for (size_t send = 0; send < rounds_.GetSendCount() && unanswered_count_ > 0; ++send) {
        SendProbes(/*includes_unreachable=*/send < ProbeRounds::kMinSendCount);
        const TimePoint resend_time = Clock::now() + rounds_.GetSendInterval();
        while (unanswered_count_ > 0 && Clock::now() < resend_time && !stop.stop_requested()) {
          socket_->WaitUntilReadable(
              std::clamp<Duration>(resend_time - Clock::now(), {}, kMaxProbeReceiveWait));
          ReceiveReplies();
        }
      }
      stop_signal.wait_until(lock, stop, round_end, [] { return false; });
      if (stop.stop_requested()) break;
      ReceiveReplies();
      paths_.FinishRound();
      ReportRound();
    }
    // Handles outlive the prober, and nothing else would end their silence or their queue delay,
    // behind which a read bypasses only a switch that misses probes.
    for (const auto& tracker : registry_.List()) {
      tracker->ClearSilence();
      Route& route = *tracker->GetRoute();
      PathDelay delay = route.GetPathDelay();
      delay.queue_delay_us = 0;
      route.SetPathDelay(delay);
    }
  }

  void PrepareRound() {
    if (earlier_probes_.size() == ProbeRounds::kKeptRoundCount - 1) earlier_probes_.pop_back();
    earlier_probes_.push_front(std::exchange(probes_, {}));
    late_answers_.clear();
    absl::flat_hash_map<ProbeKey, const Probe*> misses;
    for (const Probe& probe : earlier_probes_.front()) {
      if (probe.miss_count > 0) misses[probe.GetKey()] = &probe;
    }
    const TimePoint now = Clock::now();
    for (const auto& tracker : registry_.List()) {
      const RouteState route = tracker->GetRoute()->Load();
      if (route.deleted || route.adopted_epoch < route.latest_epoch) continue;
      Probe probe{.tracker = tracker, .route = route, .miss_count = 1, .wait_start_time = now};
      if (tracker->GetRoute()->HasEndpoint()) probe.hints = wire::kEndpointHint;
      if (const auto miss = misses.find(probe.GetKey()); miss != misses.end()) {
        probe.miss_count += miss->second->miss_count;
        if (!miss->second->is_answered) probe.wait_start_time = miss->second->wait_start_time;
      }
      probes_.push_back(std::move(probe));
    }
    // A full queue drops the end of a burst, which must not be the same switches' in each round.
    const uint64_t multiplier = random_() | 1;
    std::ranges::sort(probes_, {}, [&](const Probe& probe) {
      return wire::PackAddress(probe.route.GetSwitchAddress()) * multiplier;
    });
    rounds_.StartRound(random_(), probes_.size());
    unanswered_count_ = probes_.size();
  }

  void SendProbes(bool includes_unreachable) {
    const uint64_t first_request_id = rounds_.RecordSend(Clock::now());
    for (size_t first = 0; first < probes_.size(); first += kMaxProbesPerSend) {
      ReceiveReplies();
      StagedSend send(*socket_);
      wire::SendBuffer* buffer = nullptr;
      for (size_t i = first; i < std::min(probes_.size(), first + kMaxProbesPerSend); ++i) {
        const RouteState& route = probes_[i].route;
        if (route.switch_port == 0 || probes_[i].is_answered) continue;
        if (probes_[i].miss_count > kProbeMissLimit && !includes_unreachable) continue;
        const wire::Target target{route.allocation_id, route.tenant_id, route.adopted_epoch,
                                  route.GetToken()};
        while (buffer == nullptr || buffer->destination() != route.GetSwitchAddress() ||
               !buffer->AppendProbe(target, first_request_id + i, probes_[i].hints)) {
          buffer = &send.OpenBuffer(route.GetSwitchAddress());
        }
      }
    }
  }

  void ReceiveReplies() {
    do {
      for (const wire::Datagram& datagram : socket_->Receive(receive_buffer_)) {
        wire::RecordReader reader(datagram.bytes);
        while (const auto reply = reader.ReadReply()) HandleReply(*reply, datagram.peer);
      }
    } while (receive_buffer_.IsFull());
  }

  void HandleReply(const wire::ReplyView& reply, Address source) {
    const auto match = rounds_.RecordReply(reply.header->request_id, Clock::now());
    if (!match) return;
    Probe& probe =
        (match->age == 0 ? probes_ : earlier_probes_[match->age - 1])[match->probe_index];
    if (source != probe.route.GetSwitchAddress()) return;
    paths_.RecordRoundTrip(source, match->round_trip, Clock::now() - probe.wait_start_time);
    if (match->age > 0) {
      const ReplyStatus status = reply.header->status;
      if (!std::exchange(probe.is_answered, true) &&
          (status == ReplyStatus::kOk || status == ReplyStatus::kThrottled)) {
        late_answers_.insert(probe.GetKey());
      }
      return;
    }
    const auto tracker = probe.tracker.lock();
    if (!std::exchange(probe.is_answered, true)) --unanswered_count_;
    if (!tracker) return;
    switch (const ReplyStatus status = reply.header->status) {
      case ReplyStatus::kOk:
      case ReplyStatus::kThrottled:
        probe.miss_count = 0;
        tracker->MarkReachable();
        return;
      // A busy or redirecting switch does not confirm the contents: its peer may have crashed.
      case ReplyStatus::kMoved:
        tracker->Redirect(source, reply.GetMovedAddress(), reply.header->version);
        probe.refusal = status;
        return;
      case ReplyStatus::kBusy:
      case ReplyStatus::kNoLease:
        probe.refusal = status;
        return;
      default:
        if (status == ReplyStatus::kWrongEpoch) tracker->ObserveEpoch(reply.header->epoch);
        if (status == ReplyStatus::kUnknownAllocation) tracker->RevertRedirect(source);
        probe.refusal = status;
        if (probe.miss_count == 1) refresh_(tracker->GetId());
    }
  }

  void ReportRound() {
    const TimePoint now = Clock::now();
    for (Probe& probe : probes_) {
      const auto tracker = probe.tracker.lock();
      if (!tracker) continue;
      if (probe.route.switch_port != 0)
        tracker->GetRoute()->SetPathDelay(paths_.GetDelay(probe.route.GetSwitchAddress()));
      if (!probe.is_answered && late_answers_.contains(probe.GetKey())) {
        probe.miss_count = 0;
        tracker->MarkReachable();
      }
      if (probe.miss_count > 0) ReportMiss(probe, *tracker, now);
    }
  }

  void ReportMiss(const Probe& probe, AllocationTracker& tracker, TimePoint now) {
    const Route& route = *tracker.GetRoute();
    const Duration timeout = route.GetPathDelay().ExtendTimeout(interval_);
    // A congested network drops probes while the lanes still get their answers.
    const bool has_lane_answer = now - route.GetLaneAnswerTime() < timeout;
    // A switch that is busy or redirects is expected to serve soon.
    const bool is_silent = probe.is_answered
                               ? probe.refusal == ReplyStatus::kNoLease ||
                                     probe.refusal == ReplyStatus::kUnknownAllocation
                               : !has_lane_answer && probe.miss_count >= timeout / interval_;
    if (is_silent) {
      tracker.MarkSilent(probe.route.GetSwitchAddress(), probe.route.adopted_epoch);
    } else if (!probe.is_answered && has_lane_answer) {
      tracker.ClearSilence();
    }
    if (probe.miss_count < kProbeMissLimit) return;
    tracker.MarkUnreachable(probe.route.adopted_epoch, DescribeMiss(probe));
    if ((probe.miss_count - kProbeMissLimit) % kRoundsPerRefresh == 0 ||
        probe.miss_count == kDeclarationMissCount) {
      refresh_(tracker.GetId());
    }
  }

  static std::string DescribeMiss(const Probe& probe) {
    if (probe.route.switch_port == 0) return "the allocation has no switch";
    const std::string address = probe.route.GetSwitchAddress().ToString();
    if (probe.refusal == ReplyStatus::kOk) {
      return fmt::format("the switch at {} does not answer probes", address);
    }
    return fmt::format("the switch at {} answers probes with {}", address,
                       GetReplyStatusName(probe.refusal));
  }

  AllocationRegistry& registry_;
  const Duration interval_;
  const RefreshFunction refresh_;
  const std::unique_ptr<wire::UdpSocket> socket_;
  wire::ReceiveBuffer receive_buffer_;
  std::mt19937_64 random_{std::random_device()()};

  // The current round, grouped by switch address.
  std::vector<Probe> probes_;
  // The other rounds that `rounds_` keeps, newest first.
  std::deque<std::vector<Probe>> earlier_probes_;
  // Those whose probe of an earlier round has succeeded during the current one.
  absl::flat_hash_set<ProbeKey> late_answers_;
  ProbeRounds rounds_{interval_};
  SwitchPaths paths_;
  size_t unanswered_count_ = 0;
  std::stop_source stop_source_;
  // Last, so that it is joined before the other members are destroyed.
  Thread thread_;
};

absl::StatusOr<std::unique_ptr<Prober>> Prober::Start(AllocationRegistry& registry,
                                                      Duration interval, RefreshFunction refresh) {
  CAPSULE_ASSIGN_OR_RETURN(auto socket, wire::UdpSocket::Bind({}));
  auto impl = std::make_unique<Impl>(registry, interval, std::move(refresh), std::move(socket));
  CAPSULE_RETURN_IF_ERROR(impl->StartThread());
  return std::unique_ptr<Prober>(new Prober(std::move(impl)));
}

Prober::Prober(std::unique_ptr<Impl> impl) : impl_(std::move(impl)) {}

Prober::~Prober() = default;

}  // namespace capsule::client
