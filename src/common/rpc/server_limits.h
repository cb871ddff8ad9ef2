// What the clients of a gRPC server may make it hold. docs/limits.md explains them to users.
#pragma once

#include <cstddef>
#include <cstdint>

#include "base/timing.h"

namespace capsule::rpc {

// A client is all connections with one identity. Its bytes are those of its open calls: metadata,
// requests, and responses that it has not read.
struct ServerLimits {
  // Of one connection. A client library queues further calls.
  uint32_t max_stream_count = 4096;
  size_t max_header_bytes = 8192;
  size_t max_request_bytes = size_t{4} << 20;

  size_t max_client_connection_count = 1024;
  size_t max_connection_count = 131'072;

  // A request over 16 KiB is refused with UNAVAILABLE if it would take its client's bytes past
  // this.
  size_t max_client_request_bytes = size_t{32} << 20;
  // A connection is closed beyond either of these.
  size_t max_client_bytes = size_t{64} << 20;
  size_t max_bytes = size_t{256} << 20;

  // For a request to arrive, and for the client to read one response message.
  Duration transfer_timeout = std::chrono::seconds(30);
  // For a connection without calls.
  Duration idle_timeout = std::chrono::minutes(10);
};

}  // namespace capsule::rpc
