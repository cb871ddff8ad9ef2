// A closed-loop client for memcached or `capsule memcached`, with Zipf keys. It checks every value.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <cmath>
#include <ctime>
#include <future>
#include <optional>
#include <random>

#include "base/check.h"
#include "base/timing.h"
#include "memcached/poller.h"
#include "memcached/tcp_stream.h"

namespace capsule::memcached {
namespace {

constexpr uint32_t kMaxThreadCount = 4;
constexpr size_t kKeySampleCount = size_t{1} << 21;

struct Options {
  std::string address;
  uint32_t connection_count = 1;
  uint32_t keys_per_get = 1;
  uint32_t pipeline_depth = 1;
  uint32_t key_count = 100'000;
  uint32_t value_bytes = 32;
  double write_fraction = 0;
  double duration_s = 3;
  std::vector<pid_t> process_ids;
};

// The texts are prepared, so that the client costs less than the servers.
struct Item {
  std::string key;
  std::string set_command;
  std::string get_reply;
};

struct Workload {
  std::vector<Item> items;
  std::vector<uint32_t> key_samples;
};

Workload MakeWorkload(const Options& options) {
  Workload workload;
  std::vector<double> weights;
  for (uint32_t key = 0; key < options.key_count; ++key) {
    const std::string value = fmt::format("{0}\r\n{1:0{0}}\r\n", options.value_bytes, key);
    workload.items.push_back({fmt::format(" key{}", key),
                              fmt::format("set key{} 0 0 {}", key, value),
                              fmt::format("VALUE key{} 0 {}", key, value)});
    weights.push_back(std::pow(key + 1, -0.99));
  }
  std::discrete_distribution<uint32_t> distribution(weights.begin(), weights.end());
  std::mt19937_64 random(std::random_device{}());
  std::generate_n(std::back_inserter(workload.key_samples), kKeySampleCount,
                  [&] { return distribution(random); });
  return workload;
}

class Connection {
 public:
  Connection(const Options& options, const Workload& workload)
      : options_(options),
        workload_(workload),
        stream_(TcpStream::Connect(Address::Parse(options.address).value()).value()),
        random_(std::random_device{}()),
        sample_index_(random_()) {}

  void LoadItems() {
    for (const Item& item : workload_.items) {
      QueueSet(item);
      if (&item != &workload_.items.back() && stream_->output().size() < 30'000) continue;
      Flush();
      CheckReply();
    }
  }

  // Sends one pipeline of commands.
  void SendRequest() {
    for (uint32_t command = 0; command < options_.pipeline_depth; ++command) {
      if (std::bernoulli_distribution(options_.write_fraction)(random_)) {
        for (uint32_t count = 0; count < options_.keys_per_get; ++count) QueueSet(DrawItem());
      } else {
        QueueGet();
      }
    }
    start_time_ = Clock::now();
    Flush();
  }

  // Returns the latency once the reply is complete.
  std::optional<Duration> ReceiveReply(uint32_t events) {
    stream_->RecordEvents(events);
    while (stream_->is_readable()) {
      CAPSULE_CHECK(stream_->ReceiveWithoutWaiting().ok(), "the server closed the connection");
    }
    if (expected_.empty() || stream_->GetInput().size() < expected_.size()) return std::nullopt;
    CheckReply();
    return Clock::now() - start_time_;
  }

  int GetDescriptor() const { return stream_->socket().get(); }

 private:
  const Item& DrawItem() {
    return workload_.items[workload_.key_samples[sample_index_++ % kKeySampleCount]];
  }

  void QueueSet(const Item& item) {
    stream_->output() += item.set_command;
    expected_ += "STORED\r\n";
  }

  void QueueGet() {
    stream_->output() += "get";
    for (uint32_t count = 0; count < options_.keys_per_get; ++count) {
      const Item& item = DrawItem();
      stream_->output() += item.key;
      expected_ += item.get_reply;
    }
    stream_->output() += "\r\n";
    expected_ += "END\r\n";
  }

  void Flush() { CAPSULE_CHECK(stream_->Flush().ok(), "the server closed the connection"); }

  void CheckReply() {
    const std::string_view reply = stream_->ReadBytes(expected_.size()).value();
    CAPSULE_CHECK(reply == expected_, "wrong reply: {}", reply.substr(0, 1000));
    expected_.clear();
  }

  const Options& options_;
  const Workload& workload_;
  std::unique_ptr<TcpStream> stream_;
  std::minstd_rand random_;
  size_t sample_index_;
  std::string expected_;
  TimePoint start_time_;
};

// Returns the latency of each request.
std::vector<Duration> RunConnections(std::span<Connection> connections, double duration_s) {
  Poller poller;
  for (Connection& connection : connections) {
    CAPSULE_CHECK(poller.AddStream(connection.GetDescriptor(), &connection).ok(), "epoll failed");
    connection.SendRequest();
  }
  std::vector<Duration> latencies;
  const auto end_time = Clock::now() + std::chrono::duration<double>(duration_s);
  for (size_t active_count = connections.size(); active_count > 0;) {
    for (const epoll_event& event : poller.Wait(-1)) {
      Connection& connection = *static_cast<Connection*>(event.data.ptr);
      const std::optional<Duration> latency = connection.ReceiveReply(event.events);
      if (!latency) continue;
      latencies.push_back(*latency);
      if (Clock::now() < end_time) {
        connection.SendRequest();
      } else {
        --active_count;
      }
    }
  }
  return latencies;
}

std::vector<double> ReadCpuTimesUs(const std::vector<pid_t>& process_ids) {
  std::vector<double> times_us;
  for (const pid_t process_id : process_ids) {
    clockid_t clock = 0;
    timespec time{};
    CAPSULE_CHECK(clock_getcpuclockid(process_id, &clock) == 0 && clock_gettime(clock, &time) == 0,
                  "process {} does not exist", process_id);
    times_us.push_back(static_cast<double>(time.tv_sec * 1'000'000'000 + time.tv_nsec) / 1e3);
  }
  return times_us;
}

void Run(const Options& options) {
  const Workload workload = MakeWorkload(options);
  Connection(options, workload).LoadItems();
  std::vector<Connection> connections;
  connections.reserve(options.connection_count);
  while (connections.size() < options.connection_count) connections.emplace_back(options, workload);

  const std::vector<double> start_times_us = ReadCpuTimesUs(options.process_ids);
  const size_t thread_count = std::min(options.connection_count, kMaxThreadCount);
  std::vector<std::future<std::vector<Duration>>> results;
  for (size_t index = 0; index < thread_count; ++index) {
    const std::span share(connections.data() + connections.size() * index / thread_count,
                          connections.data() + connections.size() * (index + 1) / thread_count);
    results.push_back(std::async(std::launch::async, RunConnections, share, options.duration_s));
  }
  std::vector<Duration> latencies;
  for (auto& result : results) std::ranges::copy(result.get(), std::back_inserter(latencies));
  const std::vector<double> end_times_us = ReadCpuTimesUs(options.process_ids);

  std::ranges::sort(latencies);
  const size_t count = latencies.size();
  const auto key_count = static_cast<double>(count * options.keys_per_get * options.pipeline_depth);
  fmt::print("{:.0f} keys/s, p50 {} us, p99 {} us, CPU us/key", key_count / options.duration_s,
             latencies.at(count / 2).count() / 1000, latencies.at(count * 99 / 100).count() / 1000);
  for (size_t index = 0; index < end_times_us.size(); ++index) {
    fmt::print(" {:.2f}", (end_times_us[index] - start_times_us[index]) / key_count);
  }
  fmt::print("\n");
}

}  // namespace
}  // namespace capsule::memcached

int main(int argc, char** argv) {
  capsule::memcached::Options options;
  CLI::App app("Measures a server of the memcached text protocol");
  app.option_defaults()->always_capture_default();
  app.add_option("ADDRESS", options.address, "IPv4:port")->required();
  app.add_option("--connections", options.connection_count)->check(CLI::Range(1, 1000));
  app.add_option("--keys-per-get", options.keys_per_get)->check(CLI::Range(1, 1000));
  app.add_option("--pipeline", options.pipeline_depth)->check(CLI::Range(1, 100));
  app.add_option("--keys", options.key_count)->check(CLI::Range(1, 1'000'000));
  app.add_option("--value-bytes", options.value_bytes)->check(CLI::Range(6, 1'000'000));
  app.add_option("--write-fraction", options.write_fraction)->check(CLI::Range(0.0, 1.0));
  app.add_option("--seconds", options.duration_s)->check(CLI::PositiveNumber);
  app.add_option("--process-ids", options.process_ids, "Report the CPU time of each");
  CLI11_PARSE(app, argc, argv);
  capsule::memcached::Run(options);
}
