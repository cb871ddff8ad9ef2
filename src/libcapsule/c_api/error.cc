#include "c_api/handles.h"

namespace capsule::c_api {

static_assert(CAPSULE_UNAUTHENTICATED == static_cast<int>(absl::StatusCode::kUnauthenticated));

capsule_error* ToError(const absl::Status& status) {
  return status.ok() ? nullptr : new capsule_error{status.code(), std::string(status.message())};
}

extern "C" {

int32_t capsule_error_get_code(const capsule_error* error) {
  return error == nullptr ? CAPSULE_OK : static_cast<int32_t>(error->code);
}

const char* capsule_error_get_message(const capsule_error* error) {
  return error == nullptr ? "" : error->message.c_str();
}

void capsule_error_destroy(capsule_error* error) { delete error; }
}

}  // namespace capsule::c_api
