// The cost of a Channel for each capsule, in the thread that submits and polls.
//
// An echo server runs in the same thread and is not timed, so no figure includes a wake-up. A
// loopback send includes the delivery to the server's socket. See journal/client-channel.md.
#include <benchmark/benchmark.h>
#include <fmt/core.h>
#include <malloc.h>

#include "base/check.h"
#include "base/process.h"
#include "capsule/channel.h"
#include "wire/outbox.h"
#include "wire/udp_socket.h"

namespace capsule {
namespace {

constexpr size_t kDistinctProgramCount = 4;
constexpr size_t kCapsulesPerRound = 512;

// About 250 bytes, like the programs of the services.
Program MakeProgram(size_t variant) {
  std::string source = ".argument key[3]\n.result out[4]\n.array a, b\n";
  for (const char* array : {"a", "b"}) {
    for (int i = 0; i < 12; ++i) source += fmt::format("add out.0, key.0, {}\n", variant);
    source += fmt::format("read out.1, {}[0]\n", array);
  }
  return Program::Assemble(source).value();
}

class EchoServer {
 public:
  Address address() const { return socket_->local_address(); }

  void Serve() {
    do {
      for (const wire::Datagram& datagram : socket_->Receive(buffer_)) Echo(datagram);
    } while (buffer_.IsFull());
    outbox_.Flush();
  }

  uint64_t received_bytes = 0;

 private:
  void Echo(const wire::Datagram& datagram) {
    received_bytes += datagram.bytes.size();
    for (wire::RecordReader reader(datagram.bytes); !reader.IsComplete();) {
      if (reader.ReadProgram() != nullptr) continue;
      const wire::RequestView request = reader.ReadRequest().value();
      if (reader.sender().sender_id == 0) {
        return outbox_.AddReply(
            datagram.peer,
            {.status = ReplyStatus::kUnknownSender, .request_id = request.header->request_id},
            {{1}});
      }
      outbox_.AddReply(datagram.peer, {.request_id = request.header->request_id},
                       request.arguments);
    }
  }

  std::unique_ptr<wire::UdpSocket> socket_ = wire::UdpSocket::Bind({0x7f000001, 0}).value();
  wire::ReceiveBuffer buffer_;
  wire::Outbox outbox_{*socket_};
};

class Workload {
 public:
  // With many more Program objects than a batch has capsules, they are sent almost in submission
  // order.
  Workload(uint32_t max_batch, size_t channel_count, size_t program_object_count,
           size_t allocation_count) {
    ReserveFileDescriptors();
    for (size_t i = 0; i < program_object_count; ++i) {
      programs_.push_back(MakeProgram(i % kDistinctProgramCount));
    }
    for (AllocationId id = 1; id <= allocation_count; ++id) {
      allocations_.emplace_back(AllocationInfo{.id = id, .switch_address = server.address()});
    }
    for (size_t i = 0; i < channel_count; ++i) {
      channels_.push_back(Channel::Open({.max_batch = max_batch}).value());
      // Obtains a sender ID.
      CAPSULE_CHECK(channels_.back()->Submit(allocations_[0], programs_[0], {}),
                    "the channel is full");
      while (channels_.back()->Poll().empty()) server.Serve();
    }
  }

  // Returns the time spent in the channels.
  Duration RunRound() {
    const TimePoint start = Clock::now();
    const size_t used_count = std::min(channels_.size(), kCapsulesPerRound);
    first_channel_ = (first_channel_ + used_count) % channels_.size();
    const auto used = std::span(channels_).subspan(first_channel_, used_count);
    for (size_t i = 0; i < kCapsulesPerRound; ++i) {
      const Word draw = HashWords(++sequence_, 0);
      const bool is_accepted = used[i & (used_count - 1)]->Submit(
          allocations_[(draw & UINT32_MAX) * allocations_.size() >> 32],
          programs_[(draw >> 32) & (programs_.size() - 1)],
          {.arguments = std::array<Word, 3>{draw, 0, 0}, .tag = draw});
      CAPSULE_CHECK(is_accepted, "the channel is full");
    }
    for (const auto& channel : used) channel->Flush();
    Duration server_time{};
    size_t completed_count = 0;
    // More than once only while the congestion window is below a round's datagrams.
    while (completed_count < kCapsulesPerRound) {
      const TimePoint serve_start = Clock::now();
      server.Serve();
      server_time += Clock::now() - serve_start;
      for (const auto& channel : used) {
        for (const Completion& completion : channel->Poll()) {
          CAPSULE_CHECK(completion.IsOk() && completion.results[0] == completion.tag,
                        "capsule {} got no correct reply", completion.tag);
          ++completed_count;
        }
      }
    }
    return Clock::now() - start - server_time;
  }

  EchoServer server;

 private:
  std::vector<Program> programs_;
  std::vector<Allocation> allocations_;
  std::vector<std::unique_ptr<Channel>> channels_;
  size_t first_channel_ = 0;
  Word sequence_ = 0;
};

// channels and program_objects are powers of two. With one allocation most capsules are short.
void SubmitAndPoll(benchmark::State& state) {
  Workload workload(state.range(0), state.range(1), state.range(2), state.range(3));
  for ([[maybe_unused]] auto iteration : state) {
    state.SetIterationTime(std::chrono::duration<double>(workload.RunRound()).count());
  }
  const auto capsule_count = static_cast<double>(state.iterations() * kCapsulesPerRound);
  state.counters["time_per_capsule"] = {capsule_count,
                                        benchmark::Counter::kIsRate | benchmark::Counter::kInvert};
  state.counters["request_bytes"] = workload.server.received_bytes / capsule_count;
}
BENCHMARK(SubmitAndPoll)
    ->ArgNames({"max_batch", "channels", "program_objects", "allocations"})
    ->ArgsProduct({{1, 8, 32, 64, 256}, {1}, {4}, {700}})
    ->Args({256, 1, 4, 1})
    ->Args({64, 1, 1024, 700})
    ->Args({1, 4096, 4, 700})
    ->UseManualTime();

void OpenChannel(benchmark::State& state) {
  const size_t initial_bytes = mallinfo2().uordblks;
  std::vector<std::unique_ptr<Channel>> channels;
  for ([[maybe_unused]] auto iteration : state) channels.push_back(Channel::Open().value());
  state.counters["heap_bytes"] =
      static_cast<double>(mallinfo2().uordblks - initial_bytes) / channels.size();
}
BENCHMARK(OpenChannel)->Iterations(512);

}  // namespace
}  // namespace capsule
