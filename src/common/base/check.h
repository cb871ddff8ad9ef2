// Checks for programmer errors. They stay on in release builds. Bad input gets a Status instead.
#pragma once

#include <fmt/core.h>

#include <string_view>

namespace capsule {

[[noreturn]] void AbortOnFailedCheck(const char* file, int line, const char* condition,
                                     std::string_view message);

}  // namespace capsule

// Aborts with a formatted message that names the offending values unless `condition` holds.
#define CAPSULE_CHECK(condition, ...)                                                          \
  do {                                                                                         \
    if (!(condition)) [[unlikely]] {                                                           \
      ::capsule::AbortOnFailedCheck(__FILE__, __LINE__, #condition, fmt::format(__VA_ARGS__)); \
    }                                                                                          \
  } while (false)
