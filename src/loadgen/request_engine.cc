#include "loadgen/request_engine.h"

#include <fmt/core.h>

namespace capsule::loadgen {
namespace {

// Marks the capsules that a driver sends by itself. The tenant's address follows.
constexpr uint64_t kOwnTagFlag = uint64_t{1} << 63;
constexpr int kOwnTagShift = 16 - std::countr_zero(alignof(Tenant));

// Requests are handled in groups of this size, step by step, so that their cache misses overlap.
constexpr size_t kGroupSize = 64;

Tenant& ToTenant(uint64_t address) {
  return *reinterpret_cast<Tenant*>(address);  // NOLINT(performance-no-int-to-ptr)
}

[[gnu::noinline]] void ReportWrongAnswer(RunState& state, const Tenant& tenant,
                                         const Completion& completion, const char* error) {
  state.wrong_answers.Add(fmt::format(
      "allocation {:#x}, epoch {}, version {}: {} (outcome {}, status {}, {} results, {} attempts)",
      tenant.allocation_id, tenant.epoch, completion.version, error,
      GetOutcomeName(completion.outcome), GetReplyStatusName(completion.status),
      completion.results.size(), completion.attempt_count));
}

}  // namespace

uint64_t MakeForwardTag(const Tenant& tenant) { return reinterpret_cast<uintptr_t>(&tenant); }

uint64_t MakeTagPrefix(const Tenant& tenant) {
  return kOwnTagFlag | MakeForwardTag(tenant) << kOwnTagShift;
}

RequestEngine::RequestEngine(RunState& state, SocketGroup& sockets, uint64_t stream)
    : state_(state),
      sockets_(&sockets),
      random_(state.workload.seed, stream),
      phase_stats_(state.workload.phases.size()) {}

void RequestEngine::SelectPhase(size_t phase_index) {
  phase_index_ = phase_index;
  phase_ = &state_.workload.phases[phase_index];
  const TrafficConfig& traffic = phase_->traffic;
  key_ranks_ = ZipfSampler(traffic.key_count, traffic.key_zipf);
  rotated_key_count_ = std::min(traffic.key_count, state_.tracked_key_count);
  // Steps of the golden ratio keep successive sets of hot keys far apart.
  key_offset_ = std::fmod(traffic.key_rotation * 0.381966, 1.0) * rotated_key_count_;
}

void RequestEngine::SubmitArrivals(std::span<const Arrival> arrivals, const TenantSet& tenant_set,
                                   uint8_t sample_set) {
  for (size_t begin = 0; begin < arrivals.size(); begin += kGroupSize) {
    const size_t count = std::min(kGroupSize, arrivals.size() - begin);
    std::array<uint32_t, kGroupSize> ranks;
    key_ranks_.DrawRanks(random_, std::span(ranks).first(count));
    std::array<uint32_t, kGroupSize> indexes;
    for (size_t offset = 0; offset < count; ++offset) {
      indexes[offset] =
          PrepareRequest(arrivals[begin + offset], tenant_set, ranks[offset], sample_set);
    }
    for (const uint32_t index : std::span(indexes).first(count)) SubmitRequest(index);
  }
  lock_holder_.Release();
}

inline uint32_t RequestEngine::PrepareRequest(const Arrival& arrival, const TenantSet& tenant_set,
                                              uint32_t rank, uint8_t sample_set) {
  const uint32_t index = requests_.Acquire();
  const bool is_rotated = key_offset_ != 0 && rank < rotated_key_count_;
  const uint32_t key = is_rotated ? (rank + key_offset_) % rotated_key_count_ : rank;
  const TenantSet::Entry& entry = tenant_set.entries[arrival.entry_index];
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

inline void RequestEngine::SubmitRequest(uint32_t request_index) {
  PendingRequest& request = requests_[request_index];
  Tenant& tenant = *request.tenant;
  lock_holder_.Acquire(tenant.lock);
  request.epoch = tenant.epoch;
  if (tenant.is_changing) request.sample_set = kNoSampleSet;
  if (tenant.driver->Submit(sockets_->GetChannel(tenant.lane, true), request.operation,
                            request_index, phase_->traffic)) {
    ++tenant.pending_count;
    return;
  }
  ++phase_stats_[phase_index_][CapsuleResult::kNotSent];
  requests_.Release(request_index);
}

size_t RequestEngine::HandleForwards(uint32_t socket_index) {
  Endpoint& endpoint = *sockets_->GetEndpoints().front();
  const std::span<const Forward> forwards = sockets_->GetEndpoints()[socket_index]->Receive();
  for (const Forward& forward : forwards) {
    Tenant& tenant = ToTenant(forward.tag);
    lock_holder_.Acquire(tenant.lock);
    if (!tenant.driver) continue;
    tenant.driver->HandleForward(forward, socket_index, endpoint,
                                 sockets_->GetChannel(tenant.lane, false));
  }
  lock_holder_.Release();
  return forwards.size();
}

void RequestEngine::PrefetchRequests(std::span<const Completion> completions) const {
  std::array<const PendingRequest*, kGroupSize> requests;
  size_t count = 0;
  for (const Completion& completion : completions) {
    if ((completion.tag & kOwnTagFlag) != 0) continue;
    requests[count] = &requests_[completion.tag];
    Prefetch(requests[count++]);
  }
  for (const PendingRequest* request : std::span(requests).first(count)) {
    Prefetch(request->key_state);
    Prefetch(request->tenant);
  }
}

void RequestEngine::PollChannel(Channel& channel) {
  const std::span<const Completion> completions = channel.Poll();
  const int64_t now_ns = state_.GetNowNs();
  for (size_t begin = 0; begin < completions.size(); begin += kGroupSize) {
    const auto group = completions.subspan(begin, std::min(kGroupSize, completions.size() - begin));
    PrefetchRequests(group);
    for (const Completion& completion : group) HandleCompletion(completion, channel, now_ns);
  }
  lock_holder_.Release();
}

inline void RequestEngine::HandleCompletion(const Completion& completion, Channel& channel,
                                            int64_t now_ns) {
  if ((completion.tag & kOwnTagFlag) != 0) {
    Tenant& tenant = ToTenant((completion.tag & ~kOwnTagFlag) >> 16 << (16 - kOwnTagShift));
    lock_holder_.Acquire(tenant.lock);
    if (!tenant.driver) return;
    tenant.driver->HandleOwnCompletion(completion, *sockets_->GetEndpoints().front(), channel);
    return;
  }
  const PendingRequest& request = requests_[completion.tag];
  requests_.Release(completion.tag);
  Tenant& tenant = *request.tenant;
  lock_holder_.Acquire(tenant.lock);
  --tenant.pending_count;
  const CapsuleResult result = JudgeCompletion(completion, request, now_ns);
  TrafficStats& stats = phase_stats_[request.phase_index];
  ++stats[result];
  const int64_t latency_ns = now_ns - request.operation.scheduled_ns;
  if (result == CapsuleResult::kVerified) {
    ++verified_count_;
    stats.latencies.Record(latency_ns);
    if (request.operation.scheduled_ns < tenant.fault_end_ns) [[unlikely]] {
      stats.faulted_latencies.Record(latency_ns);
    }
  }
  if (request.sample_set == kNoSampleSet || tenant.is_changing) return;
  BystanderSamples& samples = tenant.samples ? *tenant.samples : samples_;
  if (result == CapsuleResult::kVerified) {
    samples.RecordAnswer(request.sample_set, latency_ns);
  } else {
    samples.RecordLoss(request.sample_set);
  }
}

inline CapsuleResult RequestEngine::JudgeCompletion(const Completion& completion,
                                                    const PendingRequest& request, int64_t now_ns) {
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
    ReportWrongAnswer(state_, tenant, completion, judgement.error);
    return CapsuleResult::kWrong;
  }
  TrafficStats& stats = phase_stats_[request.phase_index];
  stats.cache_hit_count += judgement.verdict == Verdict::kCacheHit ? 1 : 0;
  stats.cache_miss_count += judgement.verdict == Verdict::kCacheMiss ? 1 : 0;
  return judgement.verdict == Verdict::kDeclined ? CapsuleResult::kDeclined
                                                 : CapsuleResult::kVerified;
}

}  // namespace capsule::loadgen
