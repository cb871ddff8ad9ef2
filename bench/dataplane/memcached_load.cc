// Multi-key gets against a real memcached, with the keys, skew and value size of Mix::kCacheOnly.
#include <asio.hpp>
#include <future>
#include <thread>

#include "base/check.h"
#include "dataplane/servers.h"
#include "fleet/child_process.h"

namespace capsule::bench {
namespace {

using asio::ip::tcp;

constexpr size_t kKeyBytes = 16;
constexpr size_t kValueBytes = kValueWords * sizeof(Word);

// The value repeats the key.
void AppendValue(std::string_view key, std::string& text) {
  for (size_t count = 0; count < kValueBytes / kKeyBytes; ++count) text += key;
  text += "\r\n";
}

tcp::socket Connect(asio::io_context& context, const tcp::endpoint& endpoint) {
  for (int attempt = 0;; ++attempt) {
    tcp::socket socket(context);
    asio::error_code error;
    error = socket.connect(endpoint, error);
    if (!error) {
      socket.set_option(tcp::no_delay(true));
      return socket;
    }
    CAPSULE_CHECK(attempt < 500, "cannot connect to memcached: {}", error.message());
    std::this_thread::sleep_for(std::chrono::milliseconds(10));
  }
}

// Stores every key, so that every get hits.
void Fill(tcp::socket socket) {
  std::string text;
  for (uint32_t rank = 0; rank < kKeyCount; ++rank) {
    const std::string key = fmt::format("{:016}", rank);
    text += fmt::format("set {} 0 0 {} noreply\r\n", key, kValueBytes);
    AppendValue(key, text);
  }
  text += "mn\r\n";
  asio::write(socket, asio::buffer(text));
  asio::read(socket, asio::buffer(text.data(), std::strlen("MN\r\n")));
}

LoadResult RunClient(tcp::socket socket, const LoadOptions& options, uint32_t index) {
  const loadgen::ZipfSampler sampler(kKeyCount, kKeyZipfExponent);
  loadgen::Random random(1, index);
  LoadResult result;
  std::string request, expected, response;
  const TimePoint start = Clock::now();
  while (Clock::now() - start < std::chrono::duration<double>(options.duration_s)) {
    request = "get";
    expected.clear();
    for (uint32_t count = 0; count < options.batch_size; ++count) {
      const std::string key = fmt::format("{:016}", sampler.DrawRank(random));
      request.append(" ").append(key);
      expected += fmt::format("VALUE {} 0 {}\r\n", key, kValueBytes);
      AppendValue(key, expected);
    }
    request += "\r\n";
    expected += "END\r\n";
    response.resize(expected.size());
    const TimePoint sent_at = Clock::now();
    asio::write(socket, asio::buffer(request));
    asio::read(socket, asio::buffer(response));
    result.latency.Record((Clock::now() - sent_at).count());
    result.sent_count += options.batch_size;
    (response == expected ? result.verified_count : result.wrong_count) += options.batch_size;
  }
  return result;
}

}  // namespace

MemcachedResult MeasureMemcached(const LoadOptions& options) {
  asio::io_context context;
  const tcp::endpoint endpoint =
      tcp::acceptor(context, {asio::ip::address_v4::loopback(), 0}).local_endpoint();
  ProcessOptions process;
  process.arguments = {"memcached",
                       "--user=nobody",
                       "--threads=1",
                       "--memory-limit=1024",
                       "--enable-largepages",
                       "--listen=127.0.0.1",
                       fmt::format("--port={}", endpoint.port())};
  const std::unique_ptr<ChildProcess> memcached = ChildProcess::Start(process).value();
  Fill(Connect(context, endpoint));
  // Lets the hash table finish growing.
  std::this_thread::sleep_for(std::chrono::seconds(3));

  clockid_t clock = 0;
  CAPSULE_CHECK(clock_getcpuclockid(memcached->pid(), &clock) == 0, "memcached has exited");
  MemcachedResult result{{}, -GetCpuSeconds(clock)};
  std::vector<std::future<LoadResult>> threads(options.thread_count);
  for (uint32_t index = 0; index < threads.size(); ++index) {
    threads[index] =
        std::async(std::launch::async, RunClient, Connect(context, endpoint), options, index);
  }
  for (auto& thread : threads) result.load.Add(thread.get());
  result.server_cpu_s += GetCpuSeconds(clock);
  return result;
}

}  // namespace capsule::bench
