#include <algorithm>
#include <cstring>

#include "base/status.h"
#include "c_api/handles.h"

namespace capsule::c_api {

static_assert(CAPSULE_MAX_RESULT_WORDS == kMaxResultWords &&
              CAPSULE_MAX_PAYLOAD_BYTES == kMaxPayloadBytes);
static_assert(sizeof(ReplyTarget) <= sizeof(capsule_reply_target) &&
              std::is_trivially_copyable_v<ReplyTarget>);

ReplyTarget ToReplyTarget(const capsule_reply_target& target) {
  ReplyTarget result;
  std::memcpy(static_cast<void*>(&result), &target, sizeof(result));
  return result;
}

capsule_error* ToReplyError(bool is_queued, size_t result_count, size_t payload_size) {
  if (is_queued) return nullptr;
  return ToError(
      MakeInvalidArgument("the reply has {} results and {} payload bytes; the limits are {} and {}",
                          result_count, payload_size, kMaxResultWords, kMaxPayloadBytes));
}

extern "C" {

capsule_error* capsule_endpoint_open(const char* address, capsule_endpoint** endpoint) try {
  const absl::StatusOr<Address> local_address = Address::Resolve(ToString(address));
  if (!local_address.ok()) return ToError(local_address.status());
  absl::StatusOr<std::unique_ptr<Endpoint>> opened = Endpoint::Open(*local_address);
  if (!opened.ok()) return ToError(opened.status());
  std::string bound_address = (*opened)->GetAddress().ToString();
  *endpoint = new capsule_endpoint{*std::move(opened), std::move(bound_address)};
  return nullptr;
} catch (const std::bad_alloc&) {
  return GetMemoryError();
}

void capsule_endpoint_destroy(capsule_endpoint* endpoint) { delete endpoint; }

const char* capsule_endpoint_get_address(const capsule_endpoint* endpoint) {
  return endpoint->address.c_str();
}

capsule_error* capsule_endpoint_accept(capsule_endpoint* endpoint,
                                       const capsule_allocation* allocation) {
  return ToError(endpoint->endpoint->Accept(allocation->allocation));
}

void capsule_endpoint_remove(capsule_endpoint* endpoint, uint64_t allocation_id) {
  endpoint->endpoint->Remove(allocation_id);
}

size_t capsule_endpoint_poll(capsule_endpoint* endpoint, int64_t timeout_ns,
                             const capsule_forward** forwards) {
  endpoint->forwards.clear();
  const std::chrono::nanoseconds timeout(std::max<int64_t>(timeout_ns, 0));
  for (const Forward& forward : endpoint->endpoint->Poll(timeout)) {
    endpoint->forwards.push_back({.target = {},
                                  .allocation_id = forward.target.allocation_id,
                                  .arguments = forward.arguments.data(),
                                  .argument_count = forward.arguments.size(),
                                  .words = forward.words.data(),
                                  .word_count = forward.words.size(),
                                  .payload = forward.payload.data(),
                                  .payload_size = forward.payload.size()});
    std::memcpy(&endpoint->forwards.back().target, &forward.target, sizeof(forward.target));
  }
  *forwards = endpoint->forwards.data();
  return endpoint->forwards.size();
}

capsule_error* capsule_endpoint_reply(capsule_endpoint* endpoint,
                                      const capsule_reply_target* target, const uint64_t* results,
                                      size_t result_count, const char* payload,
                                      size_t payload_size) {
  return ToReplyError(endpoint->endpoint->Reply(ToReplyTarget(*target), {results, result_count},
                                                {payload, payload_size}),
                      result_count, payload_size);
}

int capsule_endpoint_get_file_descriptor(const capsule_endpoint* endpoint) {
  return endpoint->endpoint->GetFileDescriptor();
}
}

}  // namespace capsule::c_api
