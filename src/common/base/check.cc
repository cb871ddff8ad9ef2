#include "base/check.h"

#include "base/output_queue.h"

namespace capsule {

void AbortOnFailedCheck(const char* file, int line, const char* condition,
                        std::string_view message) {
  AbortWithMessage(fmt::format("{}:{}: check failed: {}: {}\n", file, line, condition, message));
}

}  // namespace capsule
