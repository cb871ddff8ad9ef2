// The version by which programs recognize those of an earlier release.
#pragma once

#include <cstdint>

namespace capsule {

// Rises with each release whose allocators and libraries must not run beside earlier ones. Releases
// before 0.3.0 send none, which reads as 0.
inline constexpr uint32_t kProtocolVersion = 3;

// Named by each refusal of an earlier release.
inline constexpr char kUpgradeDocument[] = "docs/deployment.md#upgrade";

}  // namespace capsule
