#include "loadgen/worker.h"

#include <fmt/core.h>
#include <sys/prctl.h>

#include "loadgen/thread_plan.h"

namespace capsule::loadgen {
namespace {

// Marks the capsules that a driver sends by itself. The tenant's address follows.
constexpr uint64_t kOwnTagFlag = uint64_t{1} << 63;
constexpr int kOwnTagShift = 16 - std::countr_zero(alignof(Tenant));

constexpr size_t kGroupSize = 32;
constexpr size_t kPrefetchDistance = 6;
// Capsules later than these, during the run and at its end, count as not sent.
constexpr int64_t kMaxLagNs = 1'000'000'000;
constexpr int64_t kMaxFinalLagNs = 100'000'000;
constexpr int64_t kMaxWaitNs = 2'000'000;

Tenant& ToTenant(uint64_t address) {
  return *reinterpret_cast<Tenant*>(address);  // NOLINT(performance-no-int-to-ptr)
}

}  // namespace

uint64_t MakeForwardTag(const Tenant& tenant) { return reinterpret_cast<uintptr_t>(&tenant); }

uint64_t MakeTagPrefix(const Tenant& tenant) {
  return kOwnTagFlag | MakeForwardTag(tenant) << kOwnTagShift;
}

Worker::Worker(RunState& state, std::unique_ptr<SocketGroup> sockets, uint64_t stream)
    : state_(state),
      sockets_(std::move(sockets)),
      random_(state.workload.seed, stream),
      // A worker that is behind the schedule fills a batch for each of its switches in every round.
      drawn_arrivals_(std::clamp<size_t>(96 * sockets_->GetLaneCount(), 384, 8192)),
      sorted_arrivals_(drawn_arrivals_.size()),
      phase_stats_(state.workload.phases.size()) {
  EnterPhase(0);
}

void Worker::SetTenantSet(std::shared_ptr<const TenantSet> tenant_set) {
  const std::lock_guard lock(next_tenant_set_mutex_);
  next_tenant_set_ = std::move(tenant_set);
  has_next_tenant_set_ = true;
}

void Worker::Run(const std::stop_token& stop_token, std::optional<int> dedicated_core) {
  // The default of 50 us would be added to every sleep.
  prctl(PR_SET_TIMERSLACK, 1000);
  if (dedicated_core) ConfineThread(0, {&*dedicated_core, 1});
  state_.SleepUntil(0);
  int64_t round_start_ns = 0;
  bool is_behind = true;
  while (!stop_token.stop_requested()) {
    const auto readable_endpoints = sockets_->WaitForEvents(
        is_behind ? Duration::zero()
                  : WaitForNextRound(round_start_ns, dedicated_core.has_value()));
    round_start_ns = state_.GetNowNs();
    for (const uint32_t socket_index : readable_endpoints) ServeEndpoint(socket_index);
    sockets_->GetEndpoints().front()->Flush();
    is_behind = SendDueCapsules(state_.GetNowNs());
    for (Channel* channel : sockets_->CollectDueChannels(Clock::now())) PollChannel(*channel);
    // The origins acknowledge writes while they handle completions.
    sockets_->GetEndpoints().front()->Flush();
    published_verified_count_.store(verified_count_, std::memory_order_relaxed);
    if (schedule_ns_ == state_.GetEndNs() && free_request_indexes_.size() == requests_.size()) {
      is_drained_ = true;
    }
  }
}

Duration Worker::WaitForNextRound(int64_t round_start_ns, bool is_polling) const {
  const int64_t next_round_ns = round_start_ns + state_.workload.generator.poll_interval_us * 1000;
  int64_t now_ns = state_.GetNowNs();
  if (is_polling) {
    while (now_ns < next_round_ns) now_ns = state_.GetNowNs();
    return Duration::zero();
  }
  int64_t wake_ns = std::min<double>(arrivals_.GetNextTime(), now_ns + kMaxWaitNs);
  if (const TimePoint deadline = sockets_->GetNextDeadline(); deadline != TimePoint::max()) {
    wake_ns = std::min(wake_ns, state_.ToRunTime(deadline));
  }
  if (wake_ns > next_round_ns) return Duration(wake_ns - now_ns);
  if (next_round_ns > now_ns) state_.SleepUntil(next_round_ns);
  return Duration::zero();
}

void Worker::EnterPhase(size_t phase_index) {
  phase_index_ = phase_index;
  phase_ = &state_.workload.phases[phase_index];
  phase_end_ns_ = RunState::ToNanoseconds(phase_->end_s);
  const TrafficConfig& traffic = phase_->traffic;
  key_ranks_ = ZipfSampler(traffic.key_count, traffic.key_zipf);
  rotated_key_count_ = std::min(traffic.key_count, state_.tracked_key_count);
  // Steps of the golden ratio keep successive sets of hot keys far apart.
  key_offset_ = std::fmod(traffic.key_rotation * 0.381966, 1.0) * rotated_key_count_;
  sockets_->SelectPhase(phase_index);
  UpdateRate(true);
}

void Worker::UpdateRate(bool force) {
  if (has_next_tenant_set_) {
    const std::lock_guard lock(next_tenant_set_mutex_);
    tenant_set_ = std::move(next_tenant_set_);
    tenant_set_version_ = tenant_set_->version;
    has_next_tenant_set_ = false;
  }
  const double weight = tenant_set_->weight;
  const double share = weight > 0 ? weight / std::max(weight, state_.total_weight.load()) : 0;
  double rate = tenant_set_->fixed_rate.value_or(share * state_.GetTotalRate(*phase_));
  if (schedule_ns_ == state_.GetEndNs()) rate = 0;
  if (rate == rate_ && !force) return;
  rate_ = rate;
  arrivals_.SetRate(phase_->traffic.arrival, rate, schedule_ns_, random_);
}

void Worker::SkipCapsulesUntil(int64_t time_ns) {
  phase_stats_[phase_index_][CapsuleResult::kNotSent] += rate_ * (time_ns - schedule_ns_) / 1e9;
  schedule_ns_ = time_ns;
  UpdateRate(true);
}

bool Worker::SendDueCapsules(int64_t now_ns) {
  UpdateRate(false);
  int64_t limit_ns = std::min(now_ns, phase_end_ns_);
  if (now_ns > state_.GetEndNs() + kMaxFinalLagNs) {
    SkipCapsulesUntil(limit_ns);
  } else if (now_ns - schedule_ns_ > kMaxLagNs) {
    SkipCapsulesUntil(std::min(limit_ns, now_ns - kMaxLagNs * 9 / 10));
  }
  const bool is_compared = phase_->churn.rate > 0 && phase_->churn.interleave &&
                           schedule_ns_ >= state_.comparison_resume_ns;
  const uint8_t sample_set =
      is_compared ? BystanderSamples::GetSampleSet(state_.workload.seed, schedule_ns_)
                  : kNoSampleSet;
  // A round stays within one window of the comparison.
  limit_ns = std::min(limit_ns, (schedule_ns_ / kWindowNs + 1) * kWindowNs);
  const std::span<const Arrival> arrivals = DrawArrivals(limit_ns);
  // The requests of a group are prepared together, so that their cache misses overlap.
  for (size_t begin = 0; begin < arrivals.size(); begin += kGroupSize) {
    std::array<uint32_t, kGroupSize> indexes;
    const size_t count = std::min(kGroupSize, arrivals.size() - begin);
    for (size_t offset = 0; offset < count; ++offset) {
      indexes[offset] = PrepareRequest(arrivals[begin + offset], sample_set);
    }
    for (const uint32_t index : std::span(indexes).first(count)) SubmitRequest(index);
  }
  lock_holder_.Release();
  if (arrivals_.GetNextTime() < limit_ns) return true;
  schedule_ns_ = limit_ns;
  if (limit_ns < phase_end_ns_ || phase_index_ + 1 == phase_stats_.size()) return false;
  EnterPhase(phase_index_ + 1);
  return true;
}

// In the order of arrival the service of the next capsule is unpredictable, and every branch on it,
// from here to the check of the answer, is mispredicted.
std::span<const Worker::Arrival> Worker::DrawArrivals(int64_t limit_ns) {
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
    process.Advance(random);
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

uint32_t Worker::PrepareRequest(const Arrival& arrival, uint8_t sample_set) {
  if (free_request_indexes_.IsEmpty()) {
    free_request_indexes_.Add(requests_.size(), requests_.size());
    requests_.emplace_back();
  }
  const uint32_t index =
      free_request_indexes_.Take([this](uint32_t later) { __builtin_prefetch(&requests_[later]); });

  uint32_t key = key_ranks_.DrawRank(random_);
  if (key_offset_ != 0 && key < rotated_key_count_) key = (key + key_offset_) % rotated_key_count_;
  const TenantSet::Entry& entry = tenant_set_->entries[arrival.entry_index];
  __builtin_prefetch(entry.tenant);

  PendingRequest& request = requests_[index];
  request.key_state = entry.driver->PrefetchKey(key);
  request.operation.scheduled_ns = arrival.time_ns;
  request.operation.key = key;
  request.operation.is_write = random_.DrawFraction() < phase_->traffic.write_fraction;
  request.tenant = entry.tenant;
  request.phase_index = phase_index_;
  request.sample_set = sample_set;
  return index;
}

void Worker::SubmitRequest(uint32_t request_index) {
  PendingRequest& request = requests_[request_index];
  Tenant& tenant = *request.tenant;
  lock_holder_.Acquire(tenant);
  request.epoch = tenant.epoch;
  if (tenant.is_changing) request.sample_set = kNoSampleSet;
  if (tenant.driver->Submit(sockets_->GetChannel(tenant.lane, true), request.operation,
                            request_index, phase_->traffic)) {
    ++tenant.pending_count;
    return;
  }
  ++phase_stats_[phase_index_][CapsuleResult::kNotSent];
  free_request_indexes_.Add(request_index, request_index);
}

void Worker::ServeEndpoint(uint32_t socket_index) {
  // One poll reads up to 32 sends of the switches, so fewer forwards mean an empty socket.
  constexpr size_t kMinForwardsOfFullPoll = 32;
  size_t total_count = 0;
  for (size_t count = kMinForwardsOfFullPoll;
       count >= kMinForwardsOfFullPoll && total_count < drawn_arrivals_.size();
       total_count += count) {
    count = HandleForwards(socket_index);
  }
}

size_t Worker::HandleForwards(uint32_t socket_index) {
  // Every answer leaves through one socket, so that a round has one send for each client.
  Endpoint& endpoint = *sockets_->GetEndpoints().front();
  const std::span<const Forward> forwards = sockets_->GetEndpoints()[socket_index]->Poll();
  for (const Forward& forward : forwards) {
    Tenant& tenant = ToTenant(forward.tag);
    lock_holder_.Acquire(tenant);
    if (!tenant.driver) continue;
    tenant.driver->HandleForward(forward, socket_index, endpoint,
                                 sockets_->GetChannel(tenant.lane, false));
  }
  lock_holder_.Release();
  return forwards.size();
}

void Worker::PollChannel(Channel& channel) {
  const std::span<const Completion> completions = channel.Poll();
  const int64_t now_ns = state_.GetNowNs();
  const auto find_request = [&](size_t index) {
    const bool exists = index < completions.size() && completions[index].tag < requests_.size();
    return exists ? &requests_[completions[index].tag] : nullptr;
  };
  for (size_t index = 0; index < completions.size(); ++index) {
    if (const PendingRequest* request = find_request(index + 2 * kPrefetchDistance)) {
      __builtin_prefetch(request);
    }
    if (const PendingRequest* request = find_request(index + kPrefetchDistance)) {
      __builtin_prefetch(request->key_state);
      __builtin_prefetch(request->tenant);
    }
    HandleCompletion(completions[index], channel, now_ns);
  }
  lock_holder_.Release();
}

void Worker::HandleCompletion(const Completion& completion, Channel& channel, int64_t now_ns) {
  if ((completion.tag & kOwnTagFlag) != 0) {
    Tenant& tenant = ToTenant((completion.tag & ~kOwnTagFlag) >> 16 << (16 - kOwnTagShift));
    lock_holder_.Acquire(tenant);
    if (!tenant.driver) return;
    tenant.driver->HandleOwnCompletion(completion, *sockets_->GetEndpoints().front(), channel);
    return;
  }
  const PendingRequest& request = requests_[completion.tag];
  free_request_indexes_.Add(completion.tag, completion.tag);
  Tenant& tenant = *request.tenant;
  lock_holder_.Acquire(tenant);
  --tenant.pending_count;
  const CapsuleResult result = JudgeCompletion(completion, request, now_ns);
  TrafficStats& stats = phase_stats_[request.phase_index];
  ++stats[result];
  const int64_t latency_ns = now_ns - request.operation.scheduled_ns;
  if (result == CapsuleResult::kVerified) {
    ++verified_count_;
    stats.latencies.Record(latency_ns);
  }
  if (request.sample_set == kNoSampleSet || tenant.is_changing) return;
  BystanderSamples& samples = tenant.samples ? *tenant.samples : samples_;
  if (result == CapsuleResult::kVerified) {
    samples.RecordAnswer(request.sample_set, latency_ns);
  } else {
    samples.RecordLoss(request.sample_set);
  }
}

CapsuleResult Worker::JudgeCompletion(const Completion& completion, const PendingRequest& request,
                                      int64_t now_ns) {
  Tenant& tenant = *request.tenant;
  if (completion.outcome == Outcome::kTimeout) return CapsuleResult::kTimeout;
  if (completion.outcome == Outcome::kLost || request.epoch != tenant.epoch) {
    return CapsuleResult::kLostEpoch;
  }
  if (completion.outcome > Outcome::kFaulted) {
    if (completion.outcome >= Outcome::kThrottled) tenant.driver->HandleNotExecuted();
    if (completion.outcome == Outcome::kThrottled) return CapsuleResult::kThrottled;
    return completion.outcome == Outcome::kUnavailable ? CapsuleResult::kUnavailable
                                                       : CapsuleResult::kRejected;
  }
  const Judgement judgement = completion.epoch == request.epoch
                                  ? tenant.driver->Check(completion, request.operation, now_ns)
                                  : MakeJudgement("another epoch answered");
  if (judgement.verdict == Verdict::kWrong) [[unlikely]] {
    state_.wrong_answers.Add(fmt::format("allocation {:#x}, epoch {}, version {}: {}",
                                         tenant.allocation_id, request.epoch, completion.version,
                                         judgement.error));
    return CapsuleResult::kWrong;
  }
  TrafficStats& stats = phase_stats_[request.phase_index];
  stats.cache_hit_count += judgement.verdict == Verdict::kCacheHit ? 1 : 0;
  stats.cache_miss_count += judgement.verdict == Verdict::kCacheMiss ? 1 : 0;
  return judgement.verdict == Verdict::kDeclined ? CapsuleResult::kDeclined
                                                 : CapsuleResult::kVerified;
}

}  // namespace capsule::loadgen
