// Joins the parts of a Configure that exceeds a message.
#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "capsule/node.pb.h"

namespace capsule::control {

class ConfigureAssembler {
 public:
  // Returns the Configure once `part` completes it. Only the first part of another Configure
  // replaces the bytes so far, and any other part that does not continue them is ignored.
  std::optional<proto::Configure> AddPart(const proto::Configure::Part& part) {
    if (part.configure_id() != configure_id_ && part.offset() == 0) {
      Clear();
      configure_id_ = part.configure_id();
    }
    if (part.configure_id() != configure_id_ || part.offset() != bytes_.size()) return std::nullopt;
    bytes_ += part.data();
    if (bytes_.size() < part.total_bytes()) return std::nullopt;
    std::optional<proto::Configure> configure(std::in_place);
    if (!configure->ParseFromString(bytes_)) configure.reset();
    Clear();
    return configure;
  }

  void Clear() {
    configure_id_ = 0;
    std::string().swap(bytes_);
  }

  void ReportProgress(proto::Heartbeat& heartbeat) const {
    heartbeat.set_partial_configure_id(configure_id_);
    heartbeat.set_partial_configure_bytes(bytes_.size());
  }

 private:
  uint64_t configure_id_ = 0;
  std::string bytes_;
};

}  // namespace capsule::control
