// A proxy's copy of the stored pool. It translates the switch's answers to servers.
#pragma once

#include <array>
#include <optional>
#include <vector>

#include "base/timing.h"
#include "services/stored_pool.h"

namespace capsule::udp_proxy {

// Not thread-safe.
class PoolView {
 public:
  // A server at `listen_address` is the proxy itself, and is never returned.
  PoolView(Allocation allocation, Address listen_address);

  // Applies the handle's latest record.
  void ReadRecord();
  // The server that `backend` meant in the pool of `generation`. Returns nothing if it may have
  // been removed or down since.
  std::optional<Address> FindServer(Word backend, Word generation) const;
  // Whether `backend` is an index to which the pool allows no pin.
  bool IsRemoved(Word backend) const { return backend < kMaxEndpoints && !servers_[backend]; }
  bool IsProxyItself(uint32_t backend) const { return own_backends_[backend]; }

  const AllocationSpec& spec() const { return spec_; }
  const services::StoredPool& stored_pool() const { return pool_; }
  const std::vector<services::Backend>& backends() const { return backends_; }
  Word GetGeneration() const { return pool_.GetGeneration(); }
  // When ReadRecord first found that generation.
  TimePoint generation_time() const { return generation_time_; }
  Duration GetIdleTimeout() const;
  TimePoint idle_timeout_change_time() const { return idle_timeout_change_time_; }

 private:
  struct Server {
    Address address;
    uint16_t removal_count = 0;
    // It has been in every pool since this one.
    Word first_generation = 0;
  };

  const Allocation allocation_;
  const Address listen_address_;
  uint64_t revision_ = UINT64_MAX;
  AllocationSpec spec_;
  services::StoredPool pool_;
  TimePoint generation_time_;
  TimePoint idle_timeout_change_time_;
  std::vector<services::Backend> backends_;
  // By backend. Absent for one that is down.
  std::array<std::optional<Server>, kMaxEndpoints> servers_;
  services::BackendSet own_backends_;
};

}  // namespace capsule::udp_proxy
