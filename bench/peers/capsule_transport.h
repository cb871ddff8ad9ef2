// The client of Capsule.
#pragma once

#include "capsule/services/cache.h"
#include "capsule/services/load_balancer.h"
#include "transport.h"

namespace capsule::peers {

using services::Cache;
using services::LoadBalancer;

inline constexpr std::string_view kCounterProgram = R"(
  .array counts
  .argument index
  .result total
  add_fetch total, counts[index], 1)";

// The tutorial's limiter, without its count of refusals.
inline constexpr std::string_view kLimiterProgram = R"(
  .array next_time
  .argument index, interval_us, burst
  .result allowed
  time now
  sub_sat slack, burst, 1
  mul slack, slack, interval_us
  add limit, now, slack
  meter old_time, next_time[index], limit, now, interval_us
  le allowed, old_time, limit
  reply)";

// A channel for each connection. One waits in Poll; several use the event loop of docs/client.md.
class CapsuleTransport : public Transport {
 public:
  CapsuleTransport(const Allocation& allocation, std::optional<LoadBalancer> balancer, Job job,
                   uint32_t channel_count)
      : allocation_(allocation),
        balancer_(std::move(balancer)),
        job_(job),
        program_(
            Check(Program::Assemble(job == Job::kLimiter ? kLimiterProgram : kCounterProgram))),
        deadlines_(channel_count) {
    if (job == Job::kCache) cache_ = Check(Cache::Open(allocation));
    for (uint32_t i = 0; i < channel_count; ++i) {
      channels_.push_back(Check(Channel::Open()));
      if (channel_count > 1) epoll_.Add(channels_[i]->GetFileDescriptor(), i);
    }
  }

  void Send(std::span<const Operation> batch) override {
    Channel& channel = *channels_[batch[0].connection];
    for (const Operation& operation : batch) {
      if (!Submit(channel, operation)) Abort("a channel refused a capsule");
    }
    channel.Flush();
    deadlines_[batch[0].connection] = 0;
  }

  void Receive(int64_t timeout_ns, AnswerSink& sink) override {
    if (channels_.size() == 1) return Poll(0, timeout_ns, sink);
    const int64_t now = ReadClock();
    for (size_t i = 0; i < channels_.size(); ++i) {
      if (deadlines_[i] == kNever) continue;
      const auto deadline = channels_[i]->GetNextDeadline();
      deadlines_[i] = deadline ? deadline->time_since_epoch().count() : kNever;
      timeout_ns = std::min(timeout_ns, std::max(deadlines_[i], now) - now);
    }
    for (const epoll_event& event : epoll_.Wait(timeout_ns)) deadlines_[event.data.u32] = 0;
    const int64_t wake_time = ReadClock();
    for (size_t i = 0; i < channels_.size(); ++i) {
      if (deadlines_[i] <= wake_time) Poll(i, 0, sink);
    }
  }

 private:
  static constexpr int64_t kNever = INT64_MAX;
  static constexpr uint64_t kWriteTag = uint64_t{1} << 32;

  bool Submit(Channel& channel, const Operation& operation) {
    const uint32_t key = operation.key;
    if (job_ == Job::kBalancer || operation.is_write) {
      const Value value = MakeValue(key, operation.version);
      if (balancer_) return balancer_->SubmitPacket(channel, key, GetBytes(value), operation.slot);
      const uint64_t tag = operation.slot | kWriteTag;
      return cache_->SubmitWrite(channel, GetKeyName(key), GetBytes(value), tag).ok();
    }
    if (cache_) return cache_->SubmitRead(channel, GetKeyName(key), operation.slot).ok();
    const Word arguments[] = {key, kLimiterIntervalUs, kLimiterBurst};
    return channel.Submit(
        allocation_, program_,
        {.arguments = {arguments, job_ == Job::kLimiter ? 3u : 1u}, .tag = operation.slot});
  }

  Answer Parse(const Completion& completion) const {
    if (!completion.IsOk() || completion.bypassed) return {};
    if (job_ == Job::kBalancer) {
      const auto packet = LoadBalancer::ParseReply(completion);
      return packet.ok() ? Answer{true, packet->backend, packet->payload} : Answer{};
    }
    if (job_ != Job::kCache) return {true, completion.results[0]};
    if (completion.tag & kWriteTag) return {Cache::ParseWrite(completion).ok()};
    const auto read = Cache::ParseRead(completion);
    return read.ok() ? Answer{true, 0, read->value.value_or(""), read->hit} : Answer{};
  }

  void Poll(size_t index, int64_t timeout_ns, AnswerSink& sink) {
    const auto completions = channels_[index]->Poll(std::chrono::nanoseconds(timeout_ns));
    if (completions.empty()) return;
    const int64_t now = ReadClock();
    for (const Completion& completion : completions) {
      sink.HandleAnswer(completion.tag & ~kWriteTag, Parse(completion), now);
    }
  }

  const Allocation allocation_;
  const std::optional<LoadBalancer> balancer_;
  const Job job_;
  const Program program_;
  std::optional<Cache> cache_;
  std::vector<std::unique_ptr<Channel>> channels_;
  std::vector<int64_t> deadlines_;
  Epoll epoll_;
};

}  // namespace capsule::peers
