// A closed-loop client for memcached or `capsule memcached`, with Zipf keys. It checks every value.
#include <CLI/CLI.hpp>
#include <algorithm>
#include <cmath>
#include <future>
#include <random>
#include <span>

#include "base/check.h"
#include "base/timing.h"
#include "memcached/tcp_stream.h"

namespace capsule::memcached {
namespace {

struct Options {
  std::string address;
  uint32_t connection_count = 1;
  uint32_t keys_per_get = 1;
  uint32_t key_count = 100'000;
  double write_fraction = 0;
  double duration_s = 3;
};

class Connection {
 public:
  explicit Connection(const Options& options)
      : stream_(TcpStream::Connect(Address::Parse(options.address).value()).value()) {}

  void Set(std::span<const uint32_t> keys) {
    for (const uint32_t key : keys) {
      stream_->output() += fmt::format("set key{0} 0 0 32\r\n{0:032}\r\n", key);
    }
    Flush();
    for (size_t count = 0; count < keys.size(); ++count) Expect("STORED\r\n");
  }

  void Get(std::span<const uint32_t> keys) {
    expected_.clear();
    stream_->output() = "get";
    for (const uint32_t key : keys) {
      fmt::format_to(std::back_inserter(stream_->output()), " key{}", key);
      fmt::format_to(std::back_inserter(expected_), "VALUE key{0} 0 32\r\n{0:032}\r\n", key);
    }
    stream_->output() += "\r\n";
    Flush();
    Expect(expected_ += "END\r\n");
  }

 private:
  void Flush() { CAPSULE_CHECK(stream_->Flush().ok(), "the server closed the connection"); }

  void Expect(std::string_view expected) {
    const std::string_view reply = stream_->ReadBytes(expected.size()).value();
    CAPSULE_CHECK(reply == expected, "wrong reply: {}", reply);
  }

  std::unique_ptr<TcpStream> stream_;
  std::string expected_;
};

// Returns the latency of each request in microseconds.
std::vector<double> RunConnection(const Options& options,
                                  std::discrete_distribution<uint32_t> distribution) {
  Connection connection(options);
  std::mt19937_64 random(std::random_device{}());
  std::vector<uint32_t> keys(options.keys_per_get);
  std::vector<double> latencies_us;
  const auto end_time = Clock::now() + std::chrono::duration<double>(options.duration_s);
  while (Clock::now() < end_time) {
    for (uint32_t& key : keys) key = distribution(random);
    const TimePoint start_time = Clock::now();
    if (std::bernoulli_distribution(options.write_fraction)(random)) {
      connection.Set(keys);
    } else {
      connection.Get(keys);
    }
    latencies_us.push_back(std::chrono::duration<double>(Clock::now() - start_time).count() * 1e6);
  }
  return latencies_us;
}

void Run(const Options& options) {
  Connection loader(options);
  std::vector<double> weights;
  std::vector<uint32_t> keys;
  for (uint32_t key = 0; key < options.key_count; ++key) {
    weights.push_back(std::pow(key + 1, -0.99));
    keys.push_back(key);
    if (keys.size() == 500 || key + 1 == options.key_count) loader.Set(std::exchange(keys, {}));
  }
  const std::discrete_distribution<uint32_t> distribution(weights.begin(), weights.end());
  std::vector<std::future<std::vector<double>>> results(options.connection_count);
  for (auto& result : results) {
    result = std::async(std::launch::async, RunConnection, options, distribution);
  }
  std::vector<double> latencies_us;
  for (auto& result : results) std::ranges::copy(result.get(), std::back_inserter(latencies_us));
  std::ranges::sort(latencies_us);
  const size_t count = latencies_us.size();
  fmt::print("{:.0f} keys/s, request p50 {:.0f} us, p99 {:.0f} us\n",
             static_cast<double>(count * options.keys_per_get) / options.duration_s,
             latencies_us.at(count / 2), latencies_us.at(count * 99 / 100));
}

}  // namespace
}  // namespace capsule::memcached

int main(int argc, char** argv) {
  capsule::memcached::Options options;
  CLI::App app("Measures a server of the memcached text protocol");
  app.option_defaults()->always_capture_default();
  app.add_option("ADDRESS", options.address, "IPv4:port")->required();
  app.add_option("--connections", options.connection_count)->check(CLI::Range(1, 1024));
  app.add_option("--keys-per-get", options.keys_per_get)->check(CLI::Range(1, 1000));
  app.add_option("--keys", options.key_count)->check(CLI::PositiveNumber);
  app.add_option("--write-fraction", options.write_fraction)->check(CLI::Range(0.0, 1.0));
  app.add_option("--seconds", options.duration_s)->check(CLI::PositiveNumber);
  CLI11_PARSE(app, argc, argv);
  capsule::memcached::Run(options);
}
