// Helpers for absl::Status, the one error type.
#pragma once

#include <absl/status/status.h>
#include <absl/status/statusor.h>
#include <fmt/core.h>

#include <string>
#include <utility>

namespace capsule {

template <typename... Arguments>
absl::Status MakeError(absl::StatusCode code, fmt::format_string<Arguments...> format,
                       Arguments&&... arguments) {
  return {code, fmt::format(format, std::forward<Arguments>(arguments)...)};
}

template <typename... Arguments>
absl::Status MakeInvalidArgument(fmt::format_string<Arguments...> format,
                                 Arguments&&... arguments) {
  return MakeError(absl::StatusCode::kInvalidArgument, format,
                   std::forward<Arguments>(arguments)...);
}

// Debian's absl::string_view is not std::string_view, so fmt cannot print Status::message().
inline std::string GetMessage(const absl::Status& status) { return std::string(status.message()); }

}  // namespace capsule

#define CAPSULE_RETURN_IF_ERROR(expression)                             \
  do {                                                                  \
    if (absl::Status macro_status = (expression); !macro_status.ok()) { \
      return macro_status;                                              \
    }                                                                   \
  } while (false)

#define CAPSULE_CONCAT_TOKENS(left, right) left##right
#define CAPSULE_CONCAT(left, right) CAPSULE_CONCAT_TOKENS(left, right)

// CAPSULE_ASSIGN_OR_RETURN(auto value, ReturnsStatusOr());
#define CAPSULE_ASSIGN_OR_RETURN(declaration, expression)     \
  auto CAPSULE_CONCAT(macro_result, __LINE__) = (expression); \
  if (!CAPSULE_CONCAT(macro_result, __LINE__).ok()) {         \
    return CAPSULE_CONCAT(macro_result, __LINE__).status();   \
  }                                                           \
  declaration = *std::move(CAPSULE_CONCAT(macro_result, __LINE__))
