// Creates spdlog's registry before any thread starts. The library is not instrumented, so TSan
// cannot see the guard of that initialization, and would report a race with its first user.
#include <spdlog/spdlog.h>

namespace {

[[maybe_unused]] const spdlog::logger* const kDefaultLogger = spdlog::default_logger_raw();

}  // namespace
