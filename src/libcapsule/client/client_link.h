// Lets the handles of a Client call it, although they may outlive it.
#pragma once

#include <mutex>
#include <utility>

#include "capsule/client.h"
#include "client/program_callback.h"

namespace capsule::client {

// Thread-safe.
class ClientLink {
 public:
  // Must be called with null before the client is destroyed.
  void SetClient(Client* client) {
    const std::scoped_lock lock(mutex_);
    client_ = client;
  }

  void RequestUpdate(AllocationId id, const AllocationUpdate& update, StatusCallback callback) {
    const std::scoped_lock lock(mutex_);
    if (client_ == nullptr) {
      return callback(absl::FailedPreconditionError("the Client of the allocation is closed"));
    }
    client_->UpdateAllocationAsync(
        id, update, {},
        LibraryCallback<absl::StatusOr<AllocationChange>>{
            [callback = std::move(callback)](const auto& change) { callback(change.status()); }});
  }

  // Runs `action` unless the client is closed, which waits for it.
  template <typename Action>
  void RunIfOpen(const Action& action) {
    const std::scoped_lock lock(mutex_);
    if (client_ != nullptr) action();
  }

 private:
  // A callback that runs at once may request another update.
  std::recursive_mutex mutex_;
  Client* client_ = nullptr;
};

}  // namespace capsule::client
