// The objects behind the C API's handles that several of its sources use, and conversions.
#pragma once

#include <memory>
#include <new>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "capsule/capsule.h"
#include "capsule/client.h"
#include "capsule/endpoint.h"
#include "capsule/program.h"

// NOLINTBEGIN(readability-identifier-naming)
struct capsule_error {
  absl::StatusCode code;
  std::string message;
};

struct capsule_program {
  std::shared_ptr<const capsule::Program> program;
};

struct capsule_spec {
  capsule::AllocationSpec spec;
};

struct capsule_allocation {
  capsule::Allocation allocation;
};

struct capsule_client {
  std::unique_ptr<capsule::Client> client;
};

struct capsule_endpoint {
  std::unique_ptr<capsule::Endpoint> endpoint;
  std::string address;
  std::vector<capsule_forward> forwards{};
};
// NOLINTEND(readability-identifier-naming)

namespace capsule::c_api {

// Returns null for an OK status.
capsule_error* ToError(const absl::Status& status);
// For std::bad_alloc in a function that changes no existing object. Others must not catch it,
// because Abseil's hash tables are corrupt afterwards. Allocates nothing.
capsule_error* GetMemoryError();

// Stores a new handle of `value`, or returns its error.
template <typename Handle, typename Value>
capsule_error* StoreHandle(absl::StatusOr<Value> value, Handle** handle) {
  if (!value.ok()) return ToError(value.status());
  *handle = new Handle{*std::move(value)};
  return nullptr;
}

// For an object that pending operations share with its handle.
template <typename Value>
absl::StatusOr<std::shared_ptr<Value>> MakeShared(absl::StatusOr<Value> value) {
  if (!value.ok()) return value.status();
  return std::make_shared<Value>(*std::move(value));
}

inline std::string ToString(const char* text) { return text == nullptr ? "" : text; }

ReplyTarget ToReplyTarget(const capsule_reply_target& target);
// For the result of Endpoint::Reply.
capsule_error* ToReplyError(bool is_queued, size_t result_count, size_t payload_size);

}  // namespace capsule::c_api
