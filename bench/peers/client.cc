// Sends one job, and prints its results as one JSON object.

#include <sys/prctl.h>

#include <barrier>
#include <deque>
#include <sstream>

#include "capsule_transport.h"
#include "tcp_transport.h"
#include "udp_transport.h"

namespace capsule::peers {

namespace {

struct Load {
  Job job;
  uint32_t thread_count;
  // Of each thread.
  uint32_t connection_count;
  // A connection sends this many requests at once, and awaits all of them.
  uint32_t depth;
  // Poisson arrivals each second. 0: closed loop.
  double rate;
  double write_fraction;
};

struct Results {
  // Within the measured interval.
  uint64_t verified = 0, switch_hits = 0, writes = 0;
  // Over the whole run.
  uint64_t wrong = 0, unanswered = 0;
  Histogram latencies;
};

class Worker final : public AnswerSink {
 public:
  Worker(const Load& load, uint32_t index, const std::vector<uint32_t>& keys, Model& model)
      : load_(load),
        index_(index),
        keys_(keys),
        model_(model),
        next_sample_(kSampleCount / load.thread_count * index),
        operations_(load.connection_count * load.depth),
        pending_counts_(load.connection_count),
        random_(index + 1) {
    for (uint32_t i = 0; i < load.connection_count; ++i) idle_connections_.push_back(i);
  }

  // Answers count from `start_ns`. With a rate, latency runs from the scheduled time.
  Results Run(Transport& transport, int64_t start_ns, int64_t end_ns) {
    start_ns_ = start_ns;
    end_ns_ = end_ns;
    const bool is_paced = load_.rate > 0;
    std::exponential_distribution<double> gaps(is_paced ? load_.rate / kSecondNs : 1);
    int64_t next_ns = ReadClock();
    for (int64_t now = next_ns; now < end_ns; now = ReadClock()) {
      while (!idle_connections_.empty() && next_ns <= now) {
        SendBatch(transport, is_paced ? next_ns : now);
        if (is_paced) next_ns += gaps(random_);
        if (!idle_connections_.empty()) now = ReadClock();
      }
      transport.Receive(idle_connections_.empty() ? kSecondNs / 10 : next_ns - now, *this);
    }
    while (idle_connections_.size() < load_.connection_count &&
           ReadClock() < end_ns + 3 * kSecondNs) {
      transport.Receive(kSecondNs / 10, *this);
    }
    results_.unanswered += std::accumulate(pending_counts_.begin(), pending_counts_.end(), 0u);
    return results_;
  }

  void HandleAnswer(uint32_t slot, const Answer& answer, int64_t now) override {
    const Operation& operation = operations_.at(slot);
    if (!answer.received) {
      ++results_.unanswered;
    } else if (!model_.IsCorrect(operation, answer, now)) {
      ++results_.wrong;
    } else if (start_ns_ <= now && now < end_ns_) {
      ++results_.verified;
      results_.switch_hits += answer.switch_hit;
      results_.writes += operation.is_write;
      results_.latencies.Add(now - operation.start_ns);
    }
    if (--pending_counts_[operation.connection] == 0) {
      idle_connections_.push_back(operation.connection);
    }
  }

 private:
  void SendBatch(Transport& transport, int64_t time_ns) {
    const uint32_t connection = idle_connections_.front();
    idle_connections_.pop_front();
    const uint32_t first_slot = connection * load_.depth;
    uint32_t key = 0;
    for (uint32_t slot = first_slot; slot < first_slot + load_.depth; ++slot) {
      if (load_.job != Job::kBalancer) {
        key = keys_[next_sample_++ % kSampleCount];
      } else if (slot == first_slot) {
        // A batch belongs to one flow, and a flow to one thread.
        key = keys_[next_sample_++ % kSampleCount] + kFlowCount / load_.thread_count * index_;
      }
      operations_[slot] = {
          .slot = slot,
          .connection = connection,
          .key = key,
          .is_write = load_.write_fraction > 0 && random_() < load_.write_fraction * 0x1p64,
          .version = static_cast<uint64_t>(time_ns) + slot - first_slot,
          .start_ns = time_ns};
      model_.Start(operations_[slot]);
    }
    pending_counts_[connection] = load_.depth;
    transport.Send({&operations_[first_slot], load_.depth});
  }

  const Load load_;
  const uint32_t index_;
  const std::vector<uint32_t>& keys_;
  Model& model_;
  size_t next_sample_;
  std::vector<Operation> operations_;
  std::vector<uint32_t> pending_counts_;
  std::deque<uint32_t> idle_connections_;
  std::mt19937_64 random_;
  int64_t start_ns_ = 0, end_ns_ = 0;
  Results results_;
};

// User and system time of the processes in a list such as "12,13".
double ReadCpuSeconds(const std::string& process_ids) {
  double seconds = 0;
  std::istringstream list(process_ids);
  for (std::string id; std::getline(list, id, ',');) {
    clockid_t clock;
    if (clock_getcpuclockid(std::stoi(id), &clock) != 0) Abort("process " + id + " has ended");
    seconds += ReadClock(clock) / 1e9;
  }
  return seconds;
}

Load ParseLoad(const Options& options) {
  const std::map<std::string, Job> jobs = {{"counter", Job::kCounter},
                                           {"limiter", Job::kLimiter},
                                           {"cache", Job::kCache},
                                           {"balancer", Job::kBalancer}};
  return {jobs.at(options.GetText("job")),
          static_cast<uint32_t>(options.GetNumber("threads", 1)),
          static_cast<uint32_t>(options.GetNumber("connections", 1)),
          static_cast<uint32_t>(options.GetNumber("depth", 1)),
          options.GetNumber("rate"),
          options.GetNumber("writes")};
}

// The time, and the CPU seconds of the client, servers, backends and control processes.
using Times = std::array<double, 5>;

void PrintResults(const std::vector<Results>& thread_results, const Model& model, double seconds,
                  const Times& before, const Times& after) {
  Results total;
  for (const Results& results : thread_results) {
    total.verified += results.verified;
    total.switch_hits += results.switch_hits;
    total.writes += results.writes;
    total.wrong += results.wrong;
    total.unanswered += results.unanswered;
    total.latencies.Merge(results.latencies);
  }
  if (total.unanswered == 0) total.wrong += model.CountWrongTotals();
  const auto count_cores = [&](int i) { return (after[i] - before[i]) / (after[0] - before[0]); };
  std::printf(
      R"({"verified":%lu,"per_s":%.0f,"wrong":%lu,"unanswered":%lu,"switch_hits":%lu,"writes":%lu,)"
      R"("p50_us":%.1f,"p99_us":%.1f,"p999_us":%.1f,"client_cores":%.4f,"server_cores":%.4f,)"
      R"("backend_cores":%.4f,"control_cores":%.4f})"
      "\n",
      total.verified, total.verified / seconds, total.wrong, total.unanswered, total.switch_hits,
      total.writes, total.latencies.GetQuantileUs(0.5), total.latencies.GetQuantileUs(0.99),
      total.latencies.GetQuantileUs(0.999), count_cores(1), count_cores(2), count_cores(3),
      count_cores(4));
}

}  // namespace

int RunClient(const Options& options) {
  const Load load = ParseLoad(options);
  const std::string protocol = options.GetText("protocol");
  const int port = options.GetNumber("port");
  const uint32_t flow_count = kFlowCount / load.thread_count;
  const std::vector<uint32_t> keys = DrawZipfKeys(
      load.job == Job::kBalancer ? flow_count : kKeyCount, options.GetNumber("seed", 1));
  prctl(PR_SET_TIMERSLACK, 1);

  const bool resets =
      options.GetNumber("reset", load.job == Job::kCounter || load.job == Job::kLimiter);
  std::unique_ptr<Client> client;
  Allocation allocation;
  std::optional<LoadBalancer> balancer;
  if (protocol == "capsule") {
    client = ConnectToFleet();
    allocation = Check(client->OpenAllocation(GetAllocationId(options)));
    if (load.job == Job::kBalancer) balancer = Check(LoadBalancer::Open(allocation));
    if (resets && load.job != Job::kCache) {
      Check(client->AccessMemory(allocation.GetId(),
                                 {.epoch = allocation.GetEpoch(), .clear = true}));
    }
  } else if (resets && protocol != "udp") {
    TcpTransport(protocol == "resp", load.job, port, 1, false).Preload();
  }
  const auto open_transport = [&]() -> std::unique_ptr<Transport> {
    const uint32_t count = load.connection_count;
    if (client) return std::make_unique<CapsuleTransport>(allocation, balancer, load.job, count);
    if (protocol == "udp") return std::make_unique<UdpTransport>(port, flow_count);
    return std::make_unique<TcpTransport>(protocol == "resp", load.job, port, count,
                                          options.GetNumber("multiget"));
  };

  Model model(load.job);
  const double seconds = options.GetNumber("seconds", 2);
  int64_t start_ns = 0, end_ns = 0;
  std::barrier ready(load.thread_count + 1, [&]() noexcept {
    model.SetStartTime(ReadClock());
    start_ns = ReadClock() + options.GetNumber("warmup", 0.4) * kSecondNs;
    end_ns = start_ns + seconds * kSecondNs;
  });
  std::vector<Results> thread_results(load.thread_count);
  std::vector<std::thread> threads;
  threads.reserve(load.thread_count);
  for (uint32_t i = 0; i < load.thread_count; ++i) {
    threads.emplace_back([&, i] {
      const std::unique_ptr<Transport> transport = open_transport();
      Worker worker(load, i, keys, model);
      ready.arrive_and_wait();
      thread_results[i] = worker.Run(*transport, start_ns, end_ns);
    });
  }
  const auto read_times = [&] {
    return std::array{ReadClock() / 1e9, ReadClock(CLOCK_PROCESS_CPUTIME_ID) / 1e9,
                      ReadCpuSeconds(options.GetText("server_pids")),
                      ReadCpuSeconds(options.GetText("backend_pids")),
                      ReadCpuSeconds(options.GetText("control_pids"))};
  };
  ready.arrive_and_wait();
  SleepUntil(start_ns);
  const auto before = read_times();
  SleepUntil(end_ns);
  const auto after = read_times();
  for (std::thread& thread : threads) thread.join();

  PrintResults(thread_results, model, seconds, before, after);
  return 0;
}

}  // namespace capsule::peers
