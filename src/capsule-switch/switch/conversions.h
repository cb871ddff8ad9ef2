// Conversions between the node protocol's messages and the pipeline's types.
#pragma once

#include <absl/status/statusor.h>

#include <memory>
#include <optional>
#include <string>

#include "capsule/capsule_counts.h"
#include "capsule/node.pb.h"
#include "pipeline/bounds.h"
#include "security/crypto.h"

namespace capsule::control {

// A placement that has passed every check that does not depend on the state of the switch.
struct ValidPlacement {
  proto::Placement message;
  std::shared_ptr<const pipeline::Access> access;
  // For SEND and RECEIVE.
  Address peer_node_address = {};
  Address peer_data_address = {};

  // The version that the allocation serves on this switch.
  uint32_t GetVersion() const {
    return message.role() == proto::Placement::ROLE_RECEIVE ? message.move_version()
                                                            : message.version();
  }
};

// `unix_origin` is the time on this switch's clock at which the sender's wall clock was 0.
absl::StatusOr<ValidPlacement> ValidatePlacement(const proto::Placement& placement,
                                                 TimePoint unix_origin);

// The IDs, epoch, version, row counts and block maps of `bounds`, which must have blocks.
proto::Placement DescribeBounds(const pipeline::Bounds& bounds);

proto::TrafficCounters ConvertCounters(const CapsuleCounts& counters);

// Returns nothing unless `bytes` has the size of a key.
std::optional<CipherKey> ParseCipherKey(const std::string& bytes);

absl::StatusOr<pipeline::Access> ParseAccess(const proto::Access& message, TimePoint unix_origin);

}  // namespace capsule::control
