// The allocator replicas that a client knows: those of its options, and those that the fleet lists.
#pragma once

#include <deque>
#include <optional>
#include <string>

#include "capsule/client.h"
#include "rpc/control_methods.h"

namespace capsule::client {

// A replica keeps its index. Use it on the thread of the io_context only.
class ReplicaSet {
 public:
  struct Replica {
    Replica(asio::io_context& io_context, const rpc::ChannelOptions& options)
        : address(options.address.ToString()), channel(io_context, options) {}

    const std::string address;
    rpc::Channel channel;
    // When it last completed a call that needs a quorum.
    TimePoint success_time;
    uint32_t attempt_count = 0;
    // An address that the fleet has never listed may be a proxy's, so it stays in use.
    bool was_listed = false;
    bool is_removed = false;
  };

  // Requires valid addresses in `options`.
  ReplicaSet(asio::io_context& io_context, const ClientOptions& options,
             const rpc::TlsContext& tls_context);

  size_t size() const { return replicas_.size(); }
  Replica& operator[](size_t index) { return replicas_[index]; }
  const Replica& operator[](size_t index) const { return replicas_[index]; }

  std::optional<size_t> FindIndex(std::string_view address) const;
  // These skip the removed replicas. At least one always remains.
  size_t GetNextIndex(size_t index) const;
  std::vector<std::string> ListAddresses() const;
  size_t CountMembers() const;

  // Whether no replica is connected, and a connection attempt is in progress.
  bool IsAwaitingConnection() const;

  // Adds the new addresses, and removes those that only earlier lists had.
  void ApplyList(const proto::AllocatorList& list);

 private:
  Replica& FindOrAdd(Address address);

  asio::io_context& io_context_;
  rpc::ChannelOptions channel_options_;
  std::deque<Replica> replicas_;
};

}  // namespace capsule::client
