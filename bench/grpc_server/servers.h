// The same service on src/common/rpc and on grpc++. It ignores the request, and answers with as
// many bytes as the header kResponseBytesKey says.
#pragma once

#include <functional>

#include "capsule/address.h"
#include "security/secrets.h"

namespace capsule::bench {

inline constexpr uint32_t kServerIp = 0x7f000001;
inline constexpr char kClientKey[] = "authorization";
inline constexpr char kResponseBytesKey[] = "response-bytes";

enum class ServerKind {
  kNghttp2,
  // Hands each call to an event loop, as the allocator's single-threaded handlers need.
  kGrpcWithEventLoop,
  // Answers on the library's own threads, which is a lower bound for its cost.
  kGrpcInline,
};

// Serves until the process is killed. `on_listening` gets the port.
void RunServer(ServerKind kind, const TlsIdentity& identity,
               const std::function<void(uint16_t)>& on_listening);

// A gRPC message of about `byte_count` bytes, with its prefix.
std::string EncodePayload(size_t byte_count);

}  // namespace capsule::bench
