#include "loadgen/request_engine.h"

#include <fmt/core.h>

namespace capsule::loadgen {
namespace {

// Marks the capsules that a driver sends by itself. The peer's address follows.
constexpr uint64_t kOwnTagFlag = uint64_t{1} << 63;
constexpr int kOwnTagShift = 16 - std::countr_zero(alignof(Peer));

// Requests are handled in groups of this size, step by step, so that their cache misses overlap.
constexpr size_t kGroupSize = 64;
// The lag only explains a latency, so a sample is enough.
constexpr size_t kArrivalsPerLagSample = 8;

Peer& ToPeer(uint64_t address) {
  return *reinterpret_cast<Peer*>(address);  // NOLINT(performance-no-int-to-ptr)
}

template <typename Element>
std::span<const Element> GetGroup(const std::vector<Element>& elements, size_t first) {
  return std::span(elements).subspan(first, std::min(kGroupSize, elements.size() - first));
}

Peer& GetOwnTagPeer(uint64_t tag) {
  return ToPeer((tag & ~kOwnTagFlag) >> 16 << (16 - kOwnTagShift));
}

GapKind GetGapKind(const Peer& peer, const Operation& operation) {
  return peer.is_cache && operation.is_write ? kCacheWriteGap : kOrdinaryGap;
}

[[gnu::noinline]] void ReportWrongAnswer(RunState& state, const Peer& peer,
                                         const Completion& completion, const char* error) {
  state.wrong_answers.Add(fmt::format(
      "allocation {:#x}, epoch {}, version {}: {} (outcome {}, status {}, {} results, {} attempts)",
      peer.tenant->allocation_id, peer.epoch, completion.version, error,
      GetOutcomeName(completion.outcome), GetReplyStatusName(completion.status),
      completion.results.size(), completion.attempt_count));
}

}  // namespace

uint64_t MakeForwardTag(const Peer& peer) { return reinterpret_cast<uintptr_t>(&peer); }

uint64_t MakeTagPrefix(const Peer& peer) {
  return kOwnTagFlag | MakeForwardTag(peer) << kOwnTagShift;
}

RequestEngine::RequestEngine(RunState& state, SocketGroup& sockets, uint64_t stream)
    : state_(state),
      sockets_(&sockets),
      random_(state.workload.seed, stream),
      phase_stats_(state.workload.phases.size()),
      samples_(state.workload.phases.size()),
      gaps_(state.workload) {}

void RequestEngine::SelectPhase(size_t phase_index) {
  phase_index_ = phase_index;
  phase_ = &state_.workload.phases[phase_index];
  const TrafficConfig& traffic = phase_->traffic;
  key_ranks_ = ZipfSampler(traffic.key_count, traffic.key_zipf);
  write_threshold_ = traffic.write_fraction * 0x1p32;
  rotated_key_count_ = std::min(traffic.key_count, state_.tracked_key_count);
  // Steps of the golden ratio keep successive sets of hot keys far apart.
  key_offset_ = std::fmod(traffic.key_rotation * 0.381966, 1.0) * rotated_key_count_;
}

void RequestEngine::SubmitArrivals(std::span<const Arrival> arrivals, const TenantSet& tenant_set,
                                   uint8_t sample_set, int64_t now_ns) {
  for (size_t begin = 0; begin < arrivals.size(); begin += kGroupSize) {
    const size_t count = std::min(kGroupSize, arrivals.size() - begin);
    std::array<uint32_t, kGroupSize> indexes;
    PrepareRequests(arrivals.subspan(begin, count), tenant_set, sample_set, indexes.data());
    for (const uint32_t index : std::span(indexes).first(count)) SubmitRequest(index, now_ns);
  }
  lock_holder_.Release();
}

void RequestEngine::RecordLags(std::span<const Arrival> arrivals, size_t phase_index,
                               int64_t now_ns) {
  Histogram& lags = phase_stats_[phase_index].lags;
  for (; lag_sample_index_ < arrivals.size(); lag_sample_index_ += kArrivalsPerLagSample) {
    lags.Record(now_ns - arrivals[lag_sample_index_].time_ns);
  }
  lag_sample_index_ -= arrivals.size();
}

void RequestEngine::PrepareRequests(std::span<const Arrival> arrivals, const TenantSet& tenant_set,
                                    uint8_t sample_set, uint32_t* request_indexes) {
  std::array<uint64_t, kGroupSize> draws;
  key_ranks_.DrawRanks(random_, std::span(draws).first(arrivals.size()));
  // Local copies stay in registers across the calls.
  const TenantSet::Entry* const entries = tenant_set.entries.data();
  const uint32_t rotated_key_count = key_offset_ != 0 ? rotated_key_count_ : 0;
  const uint64_t* draw = draws.data();
  const std::span indexes(request_indexes, arrivals.size());
  std::array<const Channel*, kGroupSize> channels;
  size_t channel_count = 0;
  for (const Arrival& arrival : arrivals) {
    const uint32_t rank = *draw >> 32;
    const uint32_t key = rank < rotated_key_count ? (rank + key_offset_) % rotated_key_count : rank;
    const TenantSet::Entry& entry = entries[arrival.entry_index];
    Prefetch(entry.peer);
    PrefetchBytes(entry.driver, Driver::kHotBytes);
    Prefetch(entry.client_state);
    if (entry.own_channel != nullptr) channels[channel_count++] = entry.own_channel;

    PendingRequest& request = requests_[*request_indexes++ = requests_.Acquire()];
    request.operation.client_index = entry.client_index;
    request.operation.scheduled_ns = arrival.time_ns;
    request.operation.key = key;
    request.operation.is_write = static_cast<uint32_t>(*draw++) < write_threshold_;
    request.peer = entry.peer;
    request.phase_index = phase_index_;
    request.sample_set = sample_set;
    request.driver = entry.driver;
  }
  for (const uint32_t index : indexes) {
    requests_[index].driver->PrefetchSubmit(requests_[index].operation);
  }
  Channel::PrefetchSubmit(std::span(channels).first(channel_count));
}

inline bool RequestEngine::OfferRequest(uint32_t request_index) {
  PendingRequest& request = requests_[request_index];
  Peer& peer = *request.peer;
  request.epoch = peer.epoch;
  return peer.driver->Submit(sockets_->GetChannel(peer, true), request.operation, request_index,
                             phase_->traffic);
}

inline void RequestEngine::SubmitRequest(uint32_t request_index, int64_t now_ns) {
  PendingRequest& request = requests_[request_index];
  Peer& peer = *request.peer;
  lock_holder_.Acquire(peer.lock);
  if (peer.is_changing.Load()) request.sample_set = kNoSampleSet;
  ++peer.pending_count;
  int64_t& waiting_since_ns = peer.waiting_since_ns[GetGapKind(peer, request.operation)];
  waiting_since_ns = std::min(waiting_since_ns, now_ns);
  if ((!backlogs_.empty() && backlogs_.contains(&peer)) || !OfferRequest(request_index))
      [[unlikely]] {
    backlogs_[&peer].push_back(request_index);
  }
}

void RequestEngine::SubmitBacklogs(int64_t now_ns) {
  if (backlogs_.empty()) return;
  const int64_t offer_limit_ns = state_.GetOfferLimitNs(now_ns);
  for (auto entry = backlogs_.begin(); entry != backlogs_.end();) {
    auto& [peer, indexes] = *entry;
    lock_holder_.Acquire(peer->lock);
    for (; !indexes.empty(); indexes.pop_front()) {
      if (requests_[indexes.front()].operation.scheduled_ns < offer_limit_ns) {
        FinishRequest(indexes.front(), CapsuleResult::kBackpressure, now_ns);
      } else if (!OfferRequest(indexes.front())) {
        break;
      }
    }
    if (const auto previous = entry++; indexes.empty()) backlogs_.erase(previous);
  }
  lock_holder_.Release();
}

// All sockets are read first, while the poller's prefetches are recent and its scan covers them.
void RequestEngine::PollSockets(std::span<EndpointSocket* const> endpoints,
                                std::span<Channel* const> channels) {
  forwards_.clear();
  for (EndpointSocket* socket : endpoints) {
    for (const Forward& forward : socket->endpoint->Receive()) {
      Prefetch(&ToPeer(forward.tag));
      forwards_.push_back({&forward, socket});
    }
  }
  completions_.clear();
  for (Channel* channel : channels) {
    for (const Completion& completion : channel->Poll()) {
      if ((completion.tag & kOwnTagFlag) == 0) Prefetch(&requests_[completion.tag]);
      completions_.push_back({&completion, channel});
    }
  }
  for (size_t first = 0; first < forwards_.size(); first += kGroupSize) {
    HandleForwards(GetGroup(forwards_, first));
    lock_holder_.Release();
  }
  for (size_t first = 0; first < completions_.size(); first += kGroupSize) {
    HandleCompletions(GetGroup(completions_, first));
    lock_holder_.Release();
  }
}

void RequestEngine::HandleForwards(std::span<const ReceivedForward> forwards) {
  // A driver outlives the round in which a worker has last seen it.
  std::array<std::pair<const Driver*, const Forward*>, kGroupSize> misses;
  size_t miss_count = 0;
  for (const auto& [forward, socket] : forwards) {
    Peer& peer = ToPeer(forward->tag);
    lock_holder_.Acquire(peer.lock);
    if (!peer.driver) continue;
    PrefetchBytes(peer.driver, peer.is_cache ? Driver::kHotBytes : kCacheLineBytes);
    if (peer.is_cache) misses[miss_count++] = {peer.driver, forward};
  }
  for (const auto& miss : std::span(misses).first(miss_count)) miss.first->PrefetchOrigin();
  for (const auto& [driver, forward] : std::span(misses).first(miss_count)) {
    driver->PrefetchForward(*forward);
  }
  for (const auto& [forward, socket] : forwards) {
    Peer& peer = ToPeer(forward->tag);
    lock_holder_.Acquire(peer.lock);
    if (!peer.driver) continue;
    peer.driver->HandleForward(*forward, socket->index, *socket->endpoint,
                               peer.is_cache ? &sockets_->GetChannel(peer, false) : nullptr);
  }
}

void RequestEngine::HandleCompletions(std::span<const PolledCompletion> completions) {
  std::array<const PendingRequest*, kGroupSize> requests;
  size_t request_count = 0;
  for (const auto& [completion, channel] : completions) {
    if ((completion->tag & kOwnTagFlag) != 0) {
      Prefetch(&GetOwnTagPeer(completion->tag));
      continue;
    }
    const PendingRequest& request = requests_[completion->tag];
    PrefetchBytes(request.peer, 2 * kCacheLineBytes);
    PrefetchBytes(request.driver, Driver::kHotBytes);
    requests[request_count++] = &request;
  }
  for (const PendingRequest* request : std::span(requests).first(request_count)) {
    request->driver->PrefetchCheck(request->operation);
  }
  const int64_t now_ns = state_.GetNowNs();
  for (const auto& [completion, channel] : completions) {
    HandleCompletion(*completion, *channel, now_ns);
  }
}

inline void RequestEngine::RecordGap(const PendingRequest& request, bool is_answered,
                                     int64_t now_ns) {
  const GapKind kind = GetGapKind(*request.peer, request.operation);
  int64_t& waiting_since_ns = request.peer->waiting_since_ns[kind];
  if (waiting_since_ns == Peer::kNotWaiting) return;
  // A failure counts too, because the gap may never end. No client sends after the end of the run.
  gaps_.Record(kind, waiting_since_ns, is_answered ? now_ns : std::min(now_ns, state_.GetEndNs()));
  if (is_answered) waiting_since_ns = Peer::kNotWaiting;
}

inline void RequestEngine::HandleCompletion(const Completion& completion, Channel& channel,
                                            int64_t now_ns) {
  if ((completion.tag & kOwnTagFlag) != 0) {
    Peer& peer = GetOwnTagPeer(completion.tag);
    lock_holder_.Acquire(peer.lock);
    if (!peer.driver) return;
    peer.driver->HandleOwnCompletion(
        completion, peer.is_cache ? &sockets_->GetOriginEndpoint(peer) : nullptr, channel);
    return;
  }
  const PendingRequest& request = requests_[completion.tag];
  lock_holder_.Acquire(request.peer->lock);
  FinishRequest(completion.tag, JudgeCompletion(completion, request, now_ns), now_ns);
}

inline void RequestEngine::FinishRequest(uint32_t request_index, CapsuleResult result,
                                         int64_t now_ns) {
  const PendingRequest& request = requests_[request_index];
  requests_.Release(request_index);
  Peer& peer = *request.peer;
  --peer.pending_count;
  TrafficStats& stats = phase_stats_[request.phase_index];
  ++stats[result];
  const int64_t latency_ns = now_ns - request.operation.scheduled_ns;
  RecordGap(request, result == CapsuleResult::kVerified || result == CapsuleResult::kBypassed,
            now_ns);
  if (result == CapsuleResult::kVerified) {
    ++verified_count_;
    stats.latencies.Record(latency_ns);
    if (request.operation.scheduled_ns < peer.fault_end_ns.Load()) [[unlikely]] {
      stats.faulted_latencies.Record(latency_ns);
    }
  }
  if (request.sample_set == kNoSampleSet || peer.is_changing.Load()) return;
  const std::unique_ptr<BystanderSamples>& own_samples = peer.samples[request.phase_index];
  BystanderSamples& samples =
      own_samples ? *own_samples
                  : samples_[request.phase_index].Select(
                        state_.workload.phases[request.phase_index], peer.rack.Load());
  if (result == CapsuleResult::kVerified) {
    answer_increments_.Add(samples.GetAnswerCounter(request.sample_set, latency_ns));
  } else {
    samples.RecordLoss(request.sample_set);
  }
}

inline CapsuleResult RequestEngine::JudgeCompletion(const Completion& completion,
                                                    const PendingRequest& request, int64_t now_ns) {
  Peer& peer = *request.peer;
  if (completion.outcome == Outcome::kTimeout) return CapsuleResult::kTimeout;
  if (completion.outcome == Outcome::kLost ||
      (request.epoch != peer.epoch && !completion.bypassed)) {
    return CapsuleResult::kLostEpoch;
  }
  if (completion.outcome > Outcome::kFaulted) {
    if (completion.outcome >= Outcome::kThrottled)
      peer.driver->HandleNotExecuted(request.operation);
    if (completion.outcome == Outcome::kThrottled) return CapsuleResult::kThrottled;
    return completion.outcome == Outcome::kUnavailable ? CapsuleResult::kUnavailable
                                                       : CapsuleResult::kRejected;
  }
  const Judgement judgement = completion.epoch == request.epoch
                                  ? peer.driver->Check(completion, request.operation, now_ns)
                                  : MakeJudgement("another epoch answered");
  if (judgement.verdict == Verdict::kWrong) [[unlikely]] {
    ReportWrongAnswer(state_, peer, completion, judgement.error);
    return CapsuleResult::kWrong;
  }
  TrafficStats& stats = phase_stats_[request.phase_index];
  stats.cache_hit_count += judgement.verdict == Verdict::kCacheHit ? 1 : 0;
  stats.cache_miss_count += judgement.verdict == Verdict::kCacheMiss ? 1 : 0;
  if (judgement.verdict == Verdict::kBypassed) return CapsuleResult::kBypassed;
  return judgement.verdict == Verdict::kDeclined ? CapsuleResult::kDeclined
                                                 : CapsuleResult::kVerified;
}

}  // namespace capsule::loadgen
