// Empties the switches that a recovery has unregistered because the fleet file lacks their node
// addresses. One that still runs may serve a lost epoch, or grant leases to a switch that does.
//
// Each is known by its node address, because a registered switch may have its ID.
#pragma once

#include <optional>
#include <string>

#include "ledger/ledger_state.h"

namespace capsule::allocator {

class RetiredSwitches {
 public:
  using Specs = google::protobuf::RepeatedPtrField<proto::SwitchSpec>;

  RetiredSwitches(Context& context, const Ledger& ledger, LedgerState& state)
      : context_(context), ledger_(ledger), state_(state) {}

  // Those that may still hold something.
  const Specs& specs() const { return state_.fleet().retired_switches(); }

  // Retires each registered switch whose node address is not among `fleet_switches`.
  void RetireUnlisted(const Specs& fleet_switches);
  std::optional<proto::SwitchSpec> Find(SwitchId switch_id) const;
  void Erase(const std::string& node_address, Mutation mutation = {});

  void Tick();
  // Returns whether `message` is from a retired switch.
  bool HandleMessage(const proto::NodeMessage& message);

 private:
  void SendEmptyConfigure(const std::string& node_address, uint64_t incarnation);

  Context& context_;
  const Ledger& ledger_;
  LedgerState& state_;
  TimePoint probe_time_;
};

}  // namespace capsule::allocator
