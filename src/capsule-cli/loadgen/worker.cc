#include "loadgen/worker.h"

#include <sys/prctl.h>

#include <thread>

#include "base/status.h"
#include "fleet/cores.h"

namespace capsule::loadgen {
namespace {

// By quarter of the warm-up, from the last. Until the links exist, a capsule costs ten times as
// much.
constexpr std::array kWarmupRateFractions = {1.0, 1.0 / 2, 1.0 / 8, 1.0 / 32, 1.0 / 32};
// From one endpoint.
constexpr size_t kMaxReceivesPerRound = 16;
constexpr int64_t kMaxWaitNs = 100'000'000;

// Of one round, which only a worker that is behind the schedule reaches.
size_t GetMaxArrivalCount(const Workload& workload, const SocketGroup& sockets) {
  // Each of its hundreds of channels then gets several capsules for its fixed cost.
  if (!workload.sockets.AreShared()) return 2048;
  // A batch for each of its switches.
  return std::clamp<size_t>(96 * sockets.GetLaneCount(), 384, 8192);
}

}  // namespace

Worker::Worker(RunState& state, std::unique_ptr<SocketGroup> sockets, uint64_t stream)
    : state_(state),
      sockets_(std::move(sockets)),
      random_(state.MakeRandom(stream)),
      drawn_arrivals_(GetMaxArrivalCount(state.workload, *sockets_)),
      sorted_arrivals_(drawn_arrivals_.size()),
      requests_(state, *sockets_, random_()) {
  EnterPhase(0);
}

void Worker::SetTenantSet(std::shared_ptr<const TenantSet> tenant_set, uint64_t version) {
  {
    const std::lock_guard lock(next_tenant_set_mutex_);
    next_tenant_set_ = std::move(tenant_set);
    next_tenant_set_version_ = version;
    has_next_tenant_set_ = true;
  }
  sockets_->Wake();
}

void Worker::AttachPeer(Peer& peer) {
  const std::lock_guard lock(next_tenant_set_mutex_);
  joining_peers_.push_back(&peer);
}

void Worker::DetachPeer(Peer& peer) {
  const std::lock_guard lock(next_tenant_set_mutex_);
  // Before the traffic starts, the caller closes the sockets without waiting for the worker.
  if (std::erase(joining_peers_, &peer) == 0) leaving_peers_.push_back(&peer);
}

void Worker::PrepareThread(std::optional<int> dedicated_core) {
  // The default of 50 us would be added to every sleep.
  prctl(PR_SET_TIMERSLACK, 1000);
  has_dedicated_core_ = dedicated_core.has_value();
  if (dedicated_core) ConfineThread(0, {&*dedicated_core, 1});
}

void Worker::Run(const std::stop_token& stop_token) {
  const std::stop_callback wake_on_stop(stop_token, [this] { sockets_->Wake(); });
  UpdateRate(false);
  state_.SleepUntil(state_.GetWarmupStartNs());
  while (!stop_token.stop_requested()) {
    RunRound();
    round_count_.Add(1);
    published_verified_count_.store(requests_.GetVerifiedCount(), std::memory_order_relaxed);
    if (schedule_ns_ == state_.GetEndNs() && !requests_.HasPendingRequests() && !is_drained_) {
      MarkDrained();
    }
  }
  requests_.FlushSamples();
}

void Worker::RunRound() {
  const int64_t start_ns = state_.GetNowNs();
  const int64_t next_round_ns = start_ns + state_.workload.generator.poll_interval_us * 1000;
  if (is_warming_up_ && start_ns >= 0) EndWarmup();
  const size_t phase_index = phase_index_;
  // It may release peers to other threads, so it must not come between the wait and the polls.
  const bool is_behind = SendDueCapsules(start_ns);
  const int64_t submit_end_ns = state_.GetNowNs();
  requests_.RecordLags(submitted_arrivals_, phase_index, submit_end_ns);

  const int64_t wake_ns = GetWakeTimeNs(submit_end_ns);
  const bool waits = !is_behind && !sockets_->IsPolling() && wake_ns > next_round_ns;
  const auto [endpoints, channels] =
      sockets_->WaitForSockets(Duration(waits ? wake_ns - submit_end_ns : 0));
  const int64_t wait_ns = waits ? state_.GetNowNs() - submit_end_ns : 0;
  requests_.PollSockets(endpoints, channels);
  DrainEndpoints(endpoints);
  sockets_->FlushSharedEndpoints();
  const int64_t end_ns = state_.GetNowNs();
  requests_.SubmitBacklogs(end_ns);
  if (start_ns < state_.GetEndNs()) busy_ns_ += end_ns - start_ns - wait_ns;
  if (!is_behind && !waits) WaitForNextRound(end_ns, next_round_ns);
}

// bench/instructions counts from this call to MarkDrained, so both must keep their symbols.
[[gnu::noinline]] void Worker::EndWarmup() {
  is_warming_up_ = false;
  requests_.ResetStatistics();
  busy_ns_ = schedule_ns_ = 0;
  UpdateRate(true);
}

[[gnu::noinline]] void Worker::MarkDrained() { is_drained_ = true; }

int64_t Worker::GetWakeTimeNs(int64_t now_ns) const {
  int64_t wake_ns = std::min<double>(GetNextArrivalNs(), now_ns + kMaxWaitNs);
  if (schedule_ns_ < phase_end_ns_) wake_ns = std::min(wake_ns, phase_end_ns_);
  return is_warming_up_ ? std::min<int64_t>(wake_ns, 0) : wake_ns;
}

void Worker::WaitForNextRound(int64_t now_ns, int64_t next_round_ns) const {
  if (!sockets_->IsPolling()) {
    if (now_ns < next_round_ns) state_.SleepUntil(next_round_ns);
    return;
  }
  if (!has_dedicated_core_) std::this_thread::yield();
  while (now_ns < next_round_ns) now_ns = state_.GetNowNs();
}

void Worker::EnterPhase(size_t phase_index) {
  phase_index_ = phase_index;
  phase_ = &state_.workload.phases[phase_index];
  phase_end_ns_ = RunState::ToNanoseconds(phase_->end_s);
  requests_.SelectPhase(phase_index);
  sockets_->SelectPhase(phase_index);
  UpdateRate(true);
}

void Worker::AdoptTenantSet() {
  requests_.FlushSamples();
  const std::lock_guard lock(next_tenant_set_mutex_);
  for (Peer* peer : std::exchange(joining_peers_, {})) {
    const absl::Status status = sockets_->AttachPeer(*peer);
    if (!status.ok()) state_.violations.Add(GetMessage(status));
  }
  for (Peer* peer : std::exchange(leaving_peers_, {})) sockets_->DetachPeer(*peer);
  tenant_set_ = std::move(next_tenant_set_);
  tenant_set_version_ = next_tenant_set_version_;
  has_next_tenant_set_ = false;
}

void Worker::UpdateRate(bool force) {
  const ArrivalKind kind = phase_->traffic.arrival;
  const bool is_per_client = kind != ArrivalKind::kPoisson && !state_.workload.sockets.AreShared();
  if (has_next_tenant_set_) {
    AdoptTenantSet();
    force |= is_per_client;
  }
  const double weight = tenant_set_->weight;
  const double share = weight > 0 ? weight / std::max(weight, state_.total_weight.load()) : 0;
  double rate = tenant_set_->fixed_rate.value_or(share * state_.GetTotalRate(phase_index_));
  if (is_warming_up_)
    rate *=
        kWarmupRateFractions[4 * std::min<int64_t>(schedule_ns_, 0) / state_.GetWarmupStartNs()];
  if (schedule_ns_ == state_.GetEndNs()) rate = 0;
  if (rate == rate_ && !force) return;
  rate_ = rate;
  arrivals_.SetRate(kind, is_per_client ? 0 : rate, schedule_ns_, random_);
  client_arrivals_.SetRate(kind, rate,
                           is_per_client ? tenant_set_->weights : std::span<const double>(),
                           schedule_ns_, random_);
}

void Worker::SkipCapsulesUntil(int64_t time_ns) {
  requests_.RecordSkipped(1 + std::lround(rate_ * (time_ns - GetNextArrivalNs()) / 1e9));
  schedule_ns_ = time_ns;
  UpdateRate(true);
}

bool Worker::SendDueCapsules(int64_t now_ns) {
  // Otherwise a new rate would schedule capsules for the time that the worker has slept through.
  if (const int64_t idle_end_ns = std::min(now_ns, phase_end_ns_);
      GetNextArrivalNs() > idle_end_ns) {
    schedule_ns_ = idle_end_ns;
  }
  UpdateRate(false);
  int64_t limit_ns = std::min(now_ns, phase_end_ns_);
  if (const int64_t offer_limit_ns = state_.GetOfferLimitNs(now_ns);
      GetNextArrivalNs() < std::min(offer_limit_ns, limit_ns)) {
    // A tenth more, so that not every round skips.
    SkipCapsulesUntil(std::min(limit_ns, offer_limit_ns + (now_ns - offer_limit_ns) / 10));
  }
  const bool is_compared =
      phase_->ComparesBystanders() && schedule_ns_ >= state_.comparison_resume_ns;
  const uint8_t sample_set =
      is_compared ? BystanderSamples::GetSampleSet(state_.workload.seed, schedule_ns_)
                  : kNoSampleSet;
  // A round stays within one window of the comparison.
  limit_ns = std::min(limit_ns, (schedule_ns_ / kWindowNs + 1) * kWindowNs);
  submitted_arrivals_ = DrawArrivals(limit_ns);
  requests_.SubmitArrivals(submitted_arrivals_, *tenant_set_, sample_set, now_ns);
  if (GetNextArrivalNs() < limit_ns) return true;
  schedule_ns_ = limit_ns;
  if (limit_ns < phase_end_ns_ || phase_index_ + 1 == state_.workload.phases.size()) return false;
  EnterPhase(phase_index_ + 1);
  return true;
}

// In the order of arrival the service of the next capsule is unpredictable, and every branch on it,
// from here to the check of the answer, is mispredicted.
std::span<const Arrival> Worker::DrawArrivals(int64_t limit_ns) {
  constexpr size_t kBucketCount = 64;
  const int shift = std::bit_width(tenant_set_->entries.size() / kBucketCount);
  std::array<uint16_t, kBucketCount> positions{};
  // Local copies stay in registers.
  Random random = random_;
  ArrivalProcess process = arrivals_;
  size_t count = 0;
  for (; count < drawn_arrivals_.size() && process.GetNextTime() < limit_ns; ++count) {
    const uint32_t entry_index = tenant_set_->sampler.DrawIndex(random);
    drawn_arrivals_[count] = {static_cast<int64_t>(process.GetNextTime()), entry_index};
    ++positions[entry_index >> shift];
    process.ScheduleNextArrival(random);
  }
  for (; count < drawn_arrivals_.size() && client_arrivals_.GetNextTime() < limit_ns; ++count) {
    drawn_arrivals_[count] = {static_cast<int64_t>(client_arrivals_.GetNextTime()),
                              client_arrivals_.ScheduleNextArrival(random)};
    ++positions[drawn_arrivals_[count].entry_index >> shift];
  }
  if (count == 0) return {};
  random_ = random;
  arrivals_ = process;
  schedule_ns_ = drawn_arrivals_[count - 1].time_ns;
  std::exclusive_scan(positions.begin(), positions.end(), positions.begin(), uint16_t{0});
  for (const Arrival& arrival : std::span(drawn_arrivals_).first(count)) {
    sorted_arrivals_[positions[arrival.entry_index >> shift]++] = arrival;
  }
  return std::span(sorted_arrivals_).first(count);
}

void Worker::DrainEndpoints(std::span<EndpointSocket* const> sockets) {
  for (EndpointSocket* const& socket : sockets) {
    for (size_t count = 1; count < kMaxReceivesPerRound && socket->endpoint->MayHaveMoreForwards();
         ++count) {
      requests_.PollSockets({&socket, 1}, {});
    }
  }
}

}  // namespace capsule::loadgen
