// Client threads that load one server over loopback, and what they measure.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "base/timing.h"
#include "dataplane/cpu_time.h"
#include "dataplane/traffic.h"
#include "loadgen/histogram.h"
#include "wire/udp_socket.h"

namespace capsule::bench {

struct LoadOptions {
  double duration_s = 2;
  uint32_t thread_count = 4;
  // Over all the threads.
  uint32_t socket_count = 4;
  // Capsules per send.
  uint32_t batch_size = 64;
  // Over all the threads, in an open loop. 0: a closed loop with `window` sends per thread.
  double rate_per_s = 0;
  uint32_t window = 4;
  // The first tenant sends this many capsules a second more, which are not measured.
  double flood_per_s = 0;
  uint32_t flood_batch_size = 64;
  uint32_t flood_thread_count = 1;
  bool has_random_flood_tokens = false;
  // Client threads take these cores in turn, and poll if each has its own. Empty: any core.
  std::vector<int> client_cores;

  uint32_t GetTotalThreadCount() const {
    return thread_count + (flood_per_s > 0 ? flood_thread_count : 0);
  }
};

struct LoadResult {
  uint64_t sent_count = 0;
  uint64_t verified_count = 0;
  uint64_t wrong_count = 0;
  uint64_t throttled_count = 0;
  // Not part of the other counts.
  uint64_t flood_sent_count = 0;
  uint64_t flood_verified_count = 0;
  // From the scheduled time of the first capsule of a send, so it includes the batch fill time.
  loadgen::Histogram latency;
  // The part of the latency by which the client threads were behind their schedule.
  loadgen::Histogram send_delay;
  // Of the client threads.
  double cpu_s = 0;

  void Add(const LoadResult& other);
};

// The sockets of the client threads. Each thread also has an endpoint that receives forwards.
class UdpLoad {
 public:
  UdpLoad(const LoadOptions& options, uint32_t client_ip);

  std::vector<Address> GetEndpoints() const;

  // An echo server's answer is verified if it equals the request.
  LoadResult Run(const Traffic& traffic, Address server);

 private:
  const LoadOptions options_;
  // By thread. The first socket is the endpoint.
  std::vector<std::vector<std::unique_ptr<wire::UdpSocket>>> sockets_;
};

}  // namespace capsule::bench
