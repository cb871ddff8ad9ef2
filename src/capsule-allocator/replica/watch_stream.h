// One WatchAllocations call, on the front-end thread of its connection. An idle stream of the
// client library needs no other thread.
#pragma once

#include <functional>

#include "replica/call_slots.h"
#include "replica/watch_table.h"
#include "rpc/server.h"

namespace capsule::replica {

// What a stream may send, and whether that still holds. The tasks may switch threads.
class WatchGrant {
 public:
  virtual ~WatchGrant() = default;

  // Absent: every tenant.
  virtual std::optional<uint32_t> GetTenantId() const = 0;
  // Whether the table had every allocation when the grant was made.
  virtual bool IsTableComplete() const = 0;
  // Whether the next message needs Confirm(). `has_tokens`: it has allocations.
  virtual bool NeedsConfirmation(bool has_tokens) const = 0;
  // An error ends the stream.
  virtual Task<absl::Status> Confirm(bool has_tokens) = 0;
};

// Everything here must outlive the stream.
struct WatchStreamParts {
  rpc::ServerCall& call;
  WatchGrant& grant;
  WatchTable& table;
  // Of the call's thread.
  CallSlots& slots;
  std::optional<uint64_t> limit_key;
  // Encodes long lists.
  asio::thread_pool& pool;
  const std::function<proto::AllocatorList()>& list_allocators;
};

// Sends lists until the stream must end, and returns the reason.
Task<absl::Status> RunWatchStream(WatchStreamParts parts, proto::ListAllocationsRequest request);

inline absl::Status MakeClosedStreamError() {
  return absl::CancelledError("the client closed the stream");
}

}  // namespace capsule::replica
