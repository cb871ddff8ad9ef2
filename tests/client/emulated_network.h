// Two real pipelines behind a network that loses, repeats, delays and rate-limits datagrams. It
// runs on the caller's thread, between its calls to channels and to the endpoint.
#pragma once

#include <array>
#include <map>
#include <random>

#include "capsule/allocation.h"
#include "pipeline/test_switch.h"
#include "wire/udp_socket.h"

namespace capsule {

// Each applies to every hop: client, switch and endpoint, in both directions.
struct NetworkConditions {
  double loss = 0;
  double duplication = 0;
  // The fraction of datagrams that take up to `reorder_delay` longer.
  double reordering = 0;
  Duration reorder_delay{};
  Duration one_way_delay{};
  // The link from the clients, and how long a datagram may wait for it. 0: unlimited.
  double bytes_per_s = 0;
  Duration max_queueing_delay{};
  // Clients receive from switches only.
  bool has_nat = false;
};

// The allocation has one array of kRowCount rows, and one endpoint.
class EmulatedNetwork {
 public:
  static constexpr uint32_t kRowCount = kBlockWords;

  EmulatedNetwork(const NetworkConditions& initial_conditions, Address endpoint);

  const Allocation& allocation() const { return allocation_; }

  // Receives what has been sent, and delivers what is due.
  void RunTurn();
  // Moves the allocation to the other switch. Clients learn of it only from the first.
  void MoveAllocation();
  // Makes the current switch forget its senders, as a full table does.
  void EvictSenders();
  Word& GetWord(uint32_t row) { return switches_[home_index_].pipeline.GetWord(bounds_, 0, row); }

  size_t max_datagram_bytes() const { return max_datagram_bytes_; }
  size_t direct_reply_count() const { return direct_reply_count_; }

  NetworkConditions conditions;

 private:
  static constexpr uint32_t kMaxSenderCount = 256;

  struct Switch {
    std::unique_ptr<wire::UdpSocket> socket = BindSocket();
    pipeline::TestSwitch pipeline{{.sender_limits = {.tenant_window_count = kMaxSenderCount}}};
  };

  struct DelayedDatagram {
    // The switch that receives it from `peer`, or else the socket that sends it to `peer`.
    Switch* receiver;
    wire::UdpSocket* socket;
    Address peer;
    std::vector<std::byte> bytes;
  };

  static std::unique_ptr<wire::UdpSocket> BindSocket();
  void ReceiveAtSwitch(Switch& receiver, const wire::Datagram& datagram, TimePoint now);
  void Transmit(const DelayedDatagram& datagram, TimePoint departure_time);
  void Execute(const DelayedDatagram& datagram);

  const Address endpoint_;
  std::array<Switch, 2> switches_;
  size_t home_index_ = 0;
  pipeline::Bounds bounds_ = pipeline::MakeBounds(1, 1, kRowCount);
  Allocation allocation_;
  // By client: the socket whose address stands for it, so that endpoints reply through the network.
  std::map<Address, std::unique_ptr<wire::UdpSocket>> aliases_;
  std::map<Address, Address> clients_by_alias_;
  std::multimap<TimePoint, DelayedDatagram> datagrams_;
  TimePoint link_free_time_;
  wire::ReceiveBuffer buffer_;
  std::mt19937_64 random_{1};
  size_t max_datagram_bytes_ = 0;
  size_t direct_reply_count_ = 0;
};

}  // namespace capsule
