// Loads one packet thread through lanes, from tenants that cost almost nothing, and checks every
// answer. Each channel keeps a fixed number of capsules pending, and each tenant has an endpoint.
#include <fmt/core.h>
#include <poll.h>

#include <CLI/CLI.hpp>
#include <deque>
#include <future>
#include <thread>

#include "base/check.h"
#include "base/process.h"
#include "dataplane/cpu_time.h"
#include "dataplane/packet_thread.h"
#include "dataplane/traffic.h"
#include "lane/frames.h"
#include "lane/tenant_lane.h"
#include "wire/udp_socket.h"

namespace capsule::bench {
namespace {

constexpr Address kAnyLoopbackPort = {0x7f000001, 0};
constexpr size_t kRequestsPerChannel = 1 << 14;

struct Options {
  uint32_t thread_count = 3;
  uint32_t channel_count = 4;
  uint32_t pending_count = 16;
  // 0: as fast as the answers arrive.
  double rate_per_s = 0;
  double duration_s = 2;
  bool is_cache_only = false;
};

class FunctionJob final : public pipeline::Job {
 public:
  explicit FunctionJob(std::function<void(pipeline::Pipeline&)> function)
      : function_(std::move(function)) {}
  Progress RunSlice(pipeline::Pipeline& pipeline) override {
    function_(pipeline);
    return Progress::kFinished;
  }

 private:
  const std::function<void(pipeline::Pipeline&)> function_;
};

void RunJob(dataplane::PacketThread& thread, std::function<void(pipeline::Pipeline&)> function) {
  thread.SubmitJob(std::make_unique<FunctionJob>(std::move(function)));
  while (thread.TakeFinishedJob() == nullptr) std::this_thread::yield();
}

struct OpenLane {
  // Asks for a lane from `socket`, and takes the offer for `role`.
  OpenLane(wire::UdpSocket& socket, Address switch_address, const Tenant& tenant, lane::Role role) {
    wire::SendBuffer request(switch_address);
    request.AppendControlRequest(
        {.type = wire::RecordType::kProbe, .flags = wire::kLaneRequestFlag | wire::kEndpointFlag},
        tenant.target, {});
    for (wire::ReceiveBuffer buffer; lane == nullptr;) {
      socket.Send(request);
      socket.WaitUntilReadable(std::chrono::milliseconds(10));
      for (const wire::Datagram& datagram : socket.Receive(buffer)) {
        const auto offer = lane::ParseOffer(datagram.bytes);
        if (lane == nullptr && offer && offer->ticket.role == role &&
            offer->ticket.allocation_id == tenant.target.allocation_id) {
          const lane::Key key =
              role == lane::Role::kChannel ? lane::MakeChannelKey(0) : tenant.target.token;
          if (const auto verified = VerifyOffer(*offer, datagram.peer, key))
            lane = lane::TenantLane::Connect(*verified);
        }
      }
    }
    pollfd grant{lane->connection_descriptor(), POLLIN, 0};
    poll(&grant, 1, /*timeout=*/-1);
    CAPSULE_CHECK(lane->Attach() == lane::TenantLane::AttachResult::kAttached, "errno {}", errno);
    writer = lane::RingWriter(lane->to_switch());
    reader.emplace(lane->to_tenant());
    lane->AddProgram(tenant.program.bytes());
  }

  void Flush() {
    reader->Release();
    if (!writer.HasUnsignaledFrames()) return;
    lane::FenceRings();
    if (writer.TakeDoorbellRequest()) lane->WakeSwitch();
  }

  std::unique_ptr<lane::TenantLane> lane;
  lane::RingWriter writer;
  std::optional<lane::RingReader> reader;
};

struct Channel : OpenLane {
  using OpenLane::OpenLane;

  // A request's ID is its address.
  std::vector<Request> requests;
  uint32_t pending_count = 0;
};

class Worker {
 public:
  explicit Worker(const Options& options) : options_(options) {}

  void AddTenant(const Traffic& traffic, const Tenant& tenant, wire::UdpSocket& socket,
                 Address switch_address) {
    endpoints_.emplace_back(socket, switch_address, tenant, lane::Role::kEndpoint);
    for (uint32_t index = 0; index < options_.channel_count; ++index) {
      Channel& channel =
          channels_.emplace_back(socket, switch_address, tenant, lane::Role::kChannel);
      loadgen::Random random(tenant.target.tenant_id, index);
      while (channel.requests.size() < kRequestsPerChannel) {
        channel.requests.push_back(traffic.DrawRequest(random, 0, tenant));
      }
    }
  }

  // Returns the number of verified capsules.
  uint64_t Run() {
    const TimePoint start = Clock::now();
    for (double elapsed_s = 0; elapsed_s < options_.duration_s;
         elapsed_s = std::chrono::duration<double>(Clock::now() - start).count()) {
      for (Channel& channel : channels_)
        channel.reader->PrefetchFrame(channel.reader->LoadHeader());
      for (Channel& channel : channels_) Receive(channel);
      if (options_.rate_per_s == 0) {
        for (Channel& channel : channels_) Send(channel, options_.pending_count);
      } else if (sent_count_ < elapsed_s * options_.rate_per_s / options_.thread_count) {
        Send(channels_[sent_count_ % channels_.size()], 1);
      }
      for (OpenLane& endpoint : endpoints_) Serve(endpoint);
      for (Channel& channel : channels_) channel.Flush();
      for (OpenLane& endpoint : endpoints_) endpoint.Flush();
    }
    return verified_count_;
  }

 private:
  static void Check(uint64_t request_id, ReplyStatus status, std::span<const Word> results) {
    CAPSULE_CHECK(IsCorrectAnswer(*std::bit_cast<const Request*>(request_id), status, results),
                  "a wrong answer has the status {}", GetReplyStatusName(status));
  }

  void Send(Channel& channel, uint32_t max_count) {
    for (; max_count > 0 && channel.pending_count < options_.pending_count &&
           channel.writer.HasRoom();
         --max_count, ++channel.pending_count, ++sent_count_) {
      const Request& request = channel.requests[channel.writer.write_count() % kRequestsPerChannel];
      const Tenant& tenant = *request.tenant;
      lane::WriteCapsule(channel.writer, 0, std::bit_cast<uint64_t>(&request), tenant.target, 0,
                         std::span(request.arguments).first(tenant.program.argument_count()), {});
    }
  }

  void Receive(Channel& channel) {
    for (lane::RingReader& reader = *channel.reader; reader.HasFrame(); ++verified_count_) {
      const lane::FrameHeader header = reader.LoadHeader();
      reader.PrefetchFrame(header);
      const wire::ReplyView reply = lane::ParseReply(header, reader.frame()).value();
      if ((reply.header->flags & wire::kEndpointFlag) == 0) {
        Check(reply.header->request_id, reply.header->status, reply.results);
      }
      reader.Consume(header);
      --channel.pending_count;
    }
  }

  static void Serve(OpenLane& endpoint) {
    for (lane::RingReader& reader = *endpoint.reader;
         reader.HasFrame() && endpoint.writer.HasRoom();) {
      const lane::FrameHeader header = reader.LoadHeader();
      reader.PrefetchFrame(header);
      const lane::EndpointView forward =
          lane::ParseEndpointFrame(lane::FrameType::kForward, header, reader.frame()).value();
      Check(forward.frame->request_id, ReplyStatus::kForwarded, forward.results);
      lane::WriteEndpointReply(endpoint.writer, lane::FrameType::kEndpointReply, 0, *forward.frame,
                               forward.results, {});
      reader.Consume(header);
    }
  }

  const Options& options_;
  std::vector<Channel> channels_;
  std::vector<OpenLane> endpoints_;
  uint64_t sent_count_ = 0;
  uint64_t verified_count_ = 0;
};

// `socket` is the address of every endpoint.
void AnswerChallenges(wire::UdpSocket& socket, const Traffic& traffic,
                      wire::ReceiveBuffer& buffer) {
  for (const wire::Datagram& datagram : socket.Receive(buffer)) {
    const auto challenge = lane::ParseAddressChallenge(datagram.bytes);
    for (const Tenant& tenant : traffic.tenants()) {
      if (!challenge || challenge->allocation_id != tenant.target.allocation_id) continue;
      wire::Target target = tenant.target;
      const lane::AddressProof proof = ProveAddress(*challenge, target.token, /*has_lane=*/true);
      target.token = wire::MakeEndpointToken(target.token, proof.forward_secret);
      wire::SendBuffer answer(datagram.peer);
      answer.AppendControlRequest(
          {.type = wire::RecordType::kClockQuery, .flags = wire::kLaneRequestFlag}, target,
          std::bit_cast<lane::AddressProof::Words>(proof));
      socket.Send(answer);
    }
  }
}

void Measure(const Options& options) {
  const auto socket = wire::UdpSocket::Bind(kAnyLoopbackPort).value();
  const Traffic traffic(options.is_cache_only ? Mix::kCacheOnly : Mix::kMixed,
                        {socket->local_address()});
  const auto thread = dataplane::PacketThread::Start({.address = kAnyLoopbackPort}).value();
  thread->SetLeaseDeadline(TimePoint::max());
  RunJob(*thread, [&](pipeline::Pipeline& pipeline) { traffic.Install(pipeline); });
  std::deque<Worker> workers;
  while (workers.size() < options.thread_count) workers.emplace_back(options);
  for (size_t index = 0; const Tenant& tenant : traffic.tenants()) {
    workers[index++ % workers.size()].AddTenant(traffic, tenant, *socket, thread->local_address());
  }

  double cpu_s = 0;
  const auto measure_cpu = [&](pipeline::Pipeline& /*pipeline*/) {
    cpu_s = GetCpuSeconds(CLOCK_THREAD_CPUTIME_ID) - cpu_s;
  };
  RunJob(*thread, measure_cpu);
  std::vector<std::future<uint64_t>> counts;
  counts.reserve(workers.size());
  for (Worker& worker : workers) counts.push_back(std::async(&Worker::Run, &worker));
  uint64_t count = 0;
  wire::ReceiveBuffer buffer;
  for (std::future<uint64_t>& future : counts) {
    while (future.wait_for(std::chrono::milliseconds(100)) != std::future_status::ready)
      AnswerChallenges(*socket, traffic, buffer);
    count += future.get();
  }
  RunJob(*thread, measure_cpu);
  fmt::print("verified {} capsules, {:.3f} M/s, on {:.2f} cores: {:.0f} ns each\n", count,
             count / options.duration_s / 1e6, cpu_s / options.duration_s, cpu_s / count * 1e9);
}

}  // namespace
}  // namespace capsule::bench

int main(int argc, char** argv) {
  capsule::bench::Options options;
  CLI::App app("Measures a switch's packet thread on lanes.");
  app.add_option("--threads", options.thread_count, "Of the tenants")->check(CLI::Range(1, 15));
  app.add_option("--channels", options.channel_count, "For each tenant")->check(CLI::Range(1, 64));
  app.add_option("--pending", options.pending_count, "Capsules of each channel")
      ->check(CLI::Range(1, 1000));
  app.add_option("--rate", options.rate_per_s, "Capsules/s. By default, as many as possible");
  app.add_option("--duration", options.duration_s, "In seconds");
  app.add_flag("--cache-only", options.is_cache_only, "One cache instead of 15 mixed tenants");
  CLI11_PARSE(app, argc, argv);
  if (options.is_cache_only) options.thread_count = 1;
  capsule::ReserveFileDescriptors();
  capsule::bench::Measure(options);
}
