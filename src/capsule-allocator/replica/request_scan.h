// Refuses a serialized control request that holds more than any valid one can, before it is parsed.
//
// Parsing costs up to 100 times a request's size in memory, and every later hop would pay that
// again. The scan allocates nothing for each field and stops at the first limit.
#pragma once

#include <absl/status/status.h>
#include <google/protobuf/descriptor.h>

#include <string_view>

namespace capsule::replica {

// INVALID_ARGUMENT, with the field and its limit. INTERNAL, as in gRPC, if the encoding is broken.
absl::Status ScanRequest(std::string_view serialized, const google::protobuf::Descriptor& type);

}  // namespace capsule::replica
