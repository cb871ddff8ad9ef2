// The servers that socket_bench compares. Each runs on threads of this process until destroyed.
#pragma once

#include <memory>

#include "dataplane/load.h"
#include "dataplane/traffic.h"

namespace capsule::bench {

inline constexpr uint32_t kLoopbackIp = 0x7f000001;

class Server {
 public:
  virtual ~Server() = default;
  virtual Address GetAddress() const = 0;
};

// The production packet thread.
std::unique_ptr<Server> StartSwitch(const Traffic& traffic, uint32_t overflow_thread_count);

// The roofline: returns each message unread, with the same system calls as a switch.
std::unique_ptr<Server> StartEchoServer();

enum class SocketSharing {
  // On one port, with SO_REUSEPORT.
  kSocketPerThread,
  // All threads but the first sleep until it backs up.
  kOneSocket,
};
// Threads that share a pipeline under a mutex, without flood isolation.
std::unique_ptr<Server> StartLockingSwitch(const Traffic& traffic, uint32_t thread_count,
                                           SocketSharing sharing);

// Moves the process to a new network namespace with a veth pair, and returns the clients' IP
// address in it. Needs root. Call it before any thread starts.
uint32_t CreateXdpNetwork();
// One thread that takes frames from an AF_XDP socket. Requires CreateXdpNetwork().
std::unique_ptr<Server> StartXdpSwitch(const Traffic& traffic);

struct MemcachedResult {
  LoadResult load;
  double server_cpu_s = 0;
};
// Starts memcached with one worker and reads 128-byte values, options.batch_size keys per get.
MemcachedResult MeasureMemcached(const LoadOptions& options);

// Sets both clocks of `pipeline`.
void SetCurrentTime(pipeline::Pipeline& pipeline);

}  // namespace capsule::bench
