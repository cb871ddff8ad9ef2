// Keeps a front end supplied with a cache allocation, whenever the fleet can provide one.
#pragma once

#include <absl/status/statusor.h>

#include <functional>
#include <memory>
#include <string>

#include "capsule/client.h"
#include "memcached/front_end.h"

namespace capsule::memcached {

struct AllocationKeeperOptions {
  Address origin_address{};
  std::vector<TableSpec> tables{};
  std::string tenant{};
  // Called before each attempt to create the allocation, since the profile may change.
  std::function<absl::StatusOr<ClientOptions>()> load_client_options{};
  // Receives a line for each notice, failure and new allocation.
  std::function<void(const std::string&)> report{};
};

// Not thread-safe. A method may block for a few seconds while the fleet is down.
class AllocationKeeper {
 public:
  // `front_end` must outlive the keeper.
  AllocationKeeper(FrontEnd& front_end, AllocationKeeperOptions options);

  // Adopts new epochs, and creates an allocation if there is none that works. Call it several times
  // a second.
  void Maintain();
  absl::Status DeleteAllocation();

  // Null until the first has been created.
  const Allocation& allocation() const { return allocation_; }

 private:
  void HandleNotices();
  // Restarts the allocation's TTL. Returns false if no switch serves it.
  bool SendKeepAlive() const;
  absl::Status CreateAllocation();
  absl::Status DeleteLeftovers(Client& client) const;

  FrontEnd& front_end_;
  const AllocationKeeperOptions options_;
  // Identifies the origin.
  const std::string allocation_name_;
  std::unique_ptr<Client> client_;
  Allocation allocation_;
  bool needs_allocation_ = true;
  // A killed front end or a failed call may have left an allocation, which counts against the
  // quota.
  bool may_have_leftovers_ = true;
  // Of the next keep-alive, or attempt to create.
  TimePoint next_action_time_;
  absl::StatusCode reported_code_ = absl::StatusCode::kOk;
};

}  // namespace capsule::memcached
