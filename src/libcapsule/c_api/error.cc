#include "c_api/handles.h"

namespace capsule::c_api {
namespace {

// It exists before memory runs out. Never destroyed, because a call may fail during exit.
capsule_error* const kMemoryError = new capsule_error{
    absl::StatusCode::kResourceExhausted,
    "the process is out of memory; check its limits of address space and of locked memory"};

}  // namespace

static_assert(CAPSULE_UNAUTHENTICATED == static_cast<int>(absl::StatusCode::kUnauthenticated));

capsule_error* ToError(const absl::Status& status) {
  return status.ok() ? nullptr : new capsule_error{status.code(), std::string(status.message())};
}

capsule_error* GetMemoryError() { return kMemoryError; }

extern "C" {

int32_t capsule_error_get_code(const capsule_error* error) {
  return error == nullptr ? CAPSULE_OK : static_cast<int32_t>(error->code);
}

const char* capsule_error_get_message(const capsule_error* error) {
  return error == nullptr ? "" : error->message.c_str();
}

void capsule_error_destroy(capsule_error* error) {
  if (error != kMemoryError) delete error;
}
}

}  // namespace capsule::c_api
