// Cuts a Configure that exceeds a message into parts, and tracks which one the switch needs next.
#pragma once

#include <cstdint>
#include <functional>
#include <string>
#include <utility>

#include "capsule/node.pb.h"

namespace capsule::allocator {

class ConfigureSplitter {
 public:
  ConfigureSplitter(const proto::Configure& configure, size_t max_part_bytes)
      : bytes_(configure.SerializeAsString()),
        configure_id_(std::hash<std::string>()(bytes_)),
        max_part_bytes_(max_part_bytes) {}

  // Returns whether the switch has more bytes than at the previous heartbeat.
  bool HandleHeartbeat(const proto::Heartbeat& heartbeat) {
    const bool has_prefix = heartbeat.partial_configure_id() == configure_id_ &&
                            heartbeat.partial_configure_bytes() < bytes_.size();
    const size_t received_bytes = has_prefix ? heartbeat.partial_configure_bytes() : 0;
    return std::exchange(offset_, received_bytes) < received_bytes;
  }

  proto::Configure::Part MakeNextPart() const {
    proto::Configure::Part part;
    part.set_configure_id(configure_id_);
    part.set_total_bytes(bytes_.size());
    part.set_offset(offset_);
    part.set_data(bytes_.substr(offset_, max_part_bytes_));
    return part;
  }

 private:
  std::string bytes_;
  uint64_t configure_id_;
  size_t max_part_bytes_;
  size_t offset_ = 0;
};

}  // namespace capsule::allocator
