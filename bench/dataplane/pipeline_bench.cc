// The cost of a capsule without sockets: each schedule of the scalar interpreter, and the whole
// pipeline, whose window is in groups.
//
// switches    The number that take turns on this core. With 1 the hot rows stay in the caches. With
//             48 they come from DRAM, as when a machine hosts the whole fleet.
// mix         A Mix: 0 mixed, 1 cache only, 2 scattered, 3 many programs.
// grouped     Each batch is sorted by program, as the client library sends it.
#include <benchmark/benchmark.h>

#include <deque>
#include <functional>
#include <map>

#include "dataplane/cpu_time.h"
#include "dataplane/schedules.h"
#include "isa/validator.h"

namespace capsule::bench {
namespace {

constexpr Address kClient = {1, 1};
constexpr Address kEndpoint = {1, 2};
// Requests are drawn, untimed, this many batches at a time, and never reused.
constexpr size_t kBatchesPerRound = 96;

// Checks every answer, at the cost that a send's copy would have.
class CheckingSink final : public wire::DatagramSink {
 public:
  void Send(std::span<const wire::SendBuffer> buffers) override {
    for (const wire::SendBuffer& buffer : buffers) {
      for (size_t index = 0; index < buffer.datagram_count(); ++index) {
        wire::RecordReader reader(buffer.GetDatagram(index));
        while (const auto reply = reader.ReadReply()) {
          Check(reply->header->request_id, reply->header->status, reply->results);
        }
        while (const auto forward = reader.ReadForward()) {
          Check(forward->header->request_id, ReplyStatus::kForwarded, forward->results);
        }
      }
    }
  }

  std::span<const Request> requests;
  size_t correct_count = 0;

 private:
  void Check(uint64_t request_id, ReplyStatus status, std::span<const Word> results) {
    correct_count += IsCorrectAnswer(requests[request_id], status, results) ? 1 : 0;
  }
};

class Fleet {
 public:
  Fleet(const benchmark::State& state, const pipeline::PipelineOptions& options)
      : traffic_(static_cast<Mix>(state.range(1)), {kEndpoint}) {
    for (int64_t index = 0; index < state.range(0); ++index) {
      pipeline::Pipeline& pipeline = pipelines_.emplace_back(sink, options);
      pipeline.memory().MakeResident();
      traffic_.Install(pipeline);
    }
  }

  // `prepare` runs untimed for each batch. `run` returns the number of wrong answers.
  void Measure(
      benchmark::State& state, const std::function<void(size_t, std::span<const Request>)>& prepare,
      const std::function<size_t(size_t, std::span<const Request>, pipeline::Pipeline&)>& run) {
    std::vector<std::array<Request, kBatchSize>> batches(kBatchesPerRound);
    std::vector<double> round_times;
    size_t wrong_count = 0;
    while (state.KeepRunningBatch(kBatchesPerRound * kBatchSize)) {
      state.PauseTiming();
      time_us_ += 20000;
      for (size_t index = 0; index < kBatchesPerRound; ++index) {
        for (Request& request : batches[index]) request = traffic_.DrawRequest(random_, 0);
        if (state.range(2) != 0) {
          std::ranges::stable_sort(batches[index], [](const Request& left, const Request& right) {
            return std::ranges::lexicographical_compare(left.tenant->program.bytes(),
                                                        right.tenant->program.bytes());
          });
        }
        prepare(index, batches[index]);
      }
      state.ResumeTiming();
      const double start_s = GetCpuSeconds(CLOCK_THREAD_CPUTIME_ID);
      for (size_t index = 0; index < kBatchesPerRound; ++index) {
        wrong_count += run(index, batches[index], GetPipeline(index));
      }
      round_times.push_back(GetCpuSeconds(CLOCK_THREAD_CPUTIME_ID) - start_s);
    }
    // The fastest rounds are those that other work on the machine disturbed least.
    std::ranges::sort(round_times);
    state.counters["p10_ns"] =
        1e9 * round_times[round_times.size() / 10] / (kBatchesPerRound * kBatchSize);
    if (wrong_count > 0) state.SkipWithError("wrong answers");
  }

  pipeline::Pipeline& GetPipeline(size_t batch_index) {
    return pipelines_[batch_index % pipelines_.size()];
  }
  const Traffic& traffic() const { return traffic_; }
  uint64_t time_us() const { return time_us_; }

  CheckingSink sink;

 private:
  const Traffic traffic_;
  std::deque<pipeline::Pipeline> pipelines_;
  loadgen::Random random_{1, 1};
  uint64_t time_us_ = uint64_t{1} << 30;
};

void MeasureSchedule(benchmark::State& state, const std::function<size_t(const Batch&)>& schedule) {
  Fleet fleet(state, {});
  std::vector<uint32_t> accessed_arrays;
  for (const Tenant& tenant : fleet.traffic().tenants()) {
    const auto* header = reinterpret_cast<const isa::ProgramHeader*>(tenant.program.bytes().data());
    accessed_arrays.push_back(isa::ValidateProgram(*header).accessed_arrays);
  }
  fleet.Measure(
      state, [](size_t, auto) {},
      [&](size_t, auto requests, pipeline::Pipeline& pipeline) {
        Environment environment{pipeline.memory(), 0, fleet.time_us()};
        return schedule({requests, accessed_arrays, environment});
      });
}

// From request datagrams to checked answers. Each sender acknowledges its previous send.
void MeasurePipeline(benchmark::State& state, const pipeline::PipelineOptions& options,
                     size_t capsules_per_send) {
  Fleet fleet(state, options);
  const size_t sender_count = kBatchSize / capsules_per_send;
  std::map<std::pair<pipeline::Pipeline*, size_t>, wire::Numbering> numberings;
  // By batch. The datagrams lie back to back, as a receive leaves them.
  std::vector<std::vector<std::byte>> storage(kBatchesPerRound);
  std::vector<std::vector<wire::Datagram>> datagrams(kBatchesPerRound);
  wire::SendBuffer buffer;
  const auto prepare = [&](size_t index, std::span<const Request> requests) {
    storage[index].clear();
    storage[index].reserve(kBatchSize * kMaxDatagramBytes);
    datagrams[index].clear();
    for (size_t sender = 0; sender < sender_count; ++sender) {
      wire::Numbering& numbering = numberings[{&fleet.GetPipeline(index), sender}];
      if (numbering.sender_id == 0)
        numbering.sender_id = fleet.GetPipeline(index).OpenSender(sender / 4);
      numbering.first_unacknowledged = numbering.next_sequence;
      buffer.Clear();
      buffer.numbering() = numbering;
      for (const Request& request :
           requests.subspan(sender * capsules_per_send, capsules_per_send)) {
        buffer.AppendCapsule(request.tenant->target, &request - requests.data(),
                             request.tenant->program, request.arguments);
      }
      numbering = buffer.numbering();
      for (size_t number = 0; number < buffer.datagram_count(); ++number) {
        const std::span<const std::byte> bytes = buffer.GetDatagram(number);
        const auto start = storage[index].insert(storage[index].end(), bytes.begin(), bytes.end());
        datagrams[index].push_back({kClient, {start, bytes.size()}});
      }
    }
  };
  fleet.Measure(state, prepare, [&](size_t index, auto requests, pipeline::Pipeline& pipeline) {
    fleet.sink.requests = requests;
    fleet.sink.correct_count = 0;
    pipeline.SetTime(TimePoint(std::chrono::microseconds(fleet.time_us())), fleet.time_us());
    pipeline.Process(datagrams[index]);
    return kBatchSize - fleet.sink.correct_count;
  });
}

template <typename... Arguments>
void Register(const std::string& name, const Arguments&... arguments) {
  benchmark::RegisterBenchmark(name.c_str(), arguments...)
      ->ArgNames({"switches", "mix", "grouped"})
      ->Args({1, 0, 1})
      ->Args({48, 0, 1})
      ->Args({48, 0, 0})
      ->Args({48, 1, 1})
      ->Args({48, 2, 1})
      ->Args({1, 3, 1})
      ->Args({48, 3, 1})
      ->Iterations(400 * kBatchesPerRound * kBatchSize);
}

void RegisterAll() {
  for (const uint32_t window : {1, 2, 4, 8, 16, 32}) {
    Register(window == 1 ? "packet_major" : "interleaved/window:" + std::to_string(window),
             MeasureSchedule,
             [window](const Batch& batch) { return RunInterleaved(batch, window); });
  }
  Register("stage_major", MeasureSchedule, RunStageMajor);
  if (IsVectorizedSupported()) Register("simd", MeasureSchedule, RunVectorized);
  for (const uint32_t window : {1, 2, 4, 8, 16, 32}) {
    Register("pipeline/window:" + std::to_string(window), MeasurePipeline,
             pipeline::PipelineOptions{.max_in_flight = window}, kBatchSize);
  }
  Register("pipeline/unbatched", MeasurePipeline, pipeline::PipelineOptions(),
           /*capsules_per_send=*/1);
  const auto register_extension = [](const std::string& name, pipeline::VectorExtension extension) {
    Register("pipeline/extension:" + name, MeasurePipeline,
             pipeline::PipelineOptions{.vector_extension = extension}, kBatchSize);
  };
  register_extension("none", pipeline::VectorExtension::kNone);
  if (pipeline::DetectVectorExtension() >= pipeline::VectorExtension::kAvx2) {
    register_extension("avx2", pipeline::VectorExtension::kAvx2);
  }
}

}  // namespace
}  // namespace capsule::bench

int main(int argc, char** argv) {
  benchmark::Initialize(&argc, argv);
  if (benchmark::ReportUnrecognizedArguments(argc, argv)) return 2;
  capsule::bench::RegisterAll();
  benchmark::RunSpecifiedBenchmarks();
}
