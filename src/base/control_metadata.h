// The gRPC metadata of the control API. docs/control-api.md describes it.
#pragma once

namespace capsule {

// In the trailers of a change that a replica forwarded: the API address of the replica that leads
// the cell in the allocation's ID.
inline constexpr char kLeaderMetadataKey[] = "capsule-leader";

}  // namespace capsule
