// The control clients of one tenant that has its own credential.
#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "capsule/client.h"

namespace capsule::loadgen {

// Each client has its own connections, and watches the tenant's allocation. Thread-safe.
class TenantClients {
 public:
  // Runs on a thread of the client with `client_index`.
  using NoticeCallback = std::function<void(uint32_t client_index, const Notice&)>;

  struct Handles {
    Allocation own;
    // One for each further client, which gets notices while its handle exists.
    std::vector<Allocation> others;
  };

  static absl::StatusOr<std::unique_ptr<TenantClients>> Connect(ClientOptions options,
                                                                uint32_t client_count,
                                                                const NoticeCallback& on_notice);

  // The client that makes the tenant's changes.
  Client& GetFirst() { return *clients_.front(); }

  // All handles start from the same record, so each is due the same notices.
  absl::StatusOr<Handles> CreateAllocation(const AllocationSpec& spec);

 private:
  std::vector<std::unique_ptr<Client>> clients_;
};

}  // namespace capsule::loadgen
