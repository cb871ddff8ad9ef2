#include <algorithm>

#include "base/status.h"
#include "c_api/operation_table.h"

namespace capsule::c_api {
namespace {

absl::Status ParseCapsuleResult(const Completion& completion, OperationResult& result) {
  result.results = completion.results;
  result.payload = completion.payload;
  return ToStatus(completion);
}

}  // namespace

extern "C" {

capsule_error* capsule_channel_open(uint32_t timeout_ms, capsule_channel** channel) try {
  ChannelOptions options;
  if (timeout_ms != 0) options.timeout = std::chrono::milliseconds(timeout_ms);
  absl::StatusOr<std::unique_ptr<Channel>> opened = Channel::Open(options);
  if (!opened.ok()) return ToError(opened.status());
  *channel = new capsule_channel{OperationTable(*std::move(opened))};
  return nullptr;
} catch (const std::bad_alloc&) {
  return GetMemoryError();
}

void capsule_channel_destroy(capsule_channel* channel) { delete channel; }

capsule_error* capsule_channel_submit(capsule_channel* channel,
                                      const capsule_allocation* allocation,
                                      const capsule_program* program, const uint64_t* arguments,
                                      size_t argument_count, const char* payload,
                                      size_t payload_size, uint32_t flags, uint64_t tag) {
  if ((flags & ~uint32_t{CAPSULE_IDEMPOTENT | CAPSULE_NO_REPLY}) != 0) {
    return ToError(MakeInvalidArgument("flags {:#x} has an unknown bit", flags));
  }
  return channel->table.Start(
      tag, program->program, ParseCapsuleResult, [&](Channel& target, uint64_t capsule_tag) {
        return ToSubmitStatus(target.Submit(allocation->allocation, *program->program,
                                            {.arguments = {arguments, argument_count},
                                             .payload = {payload, payload_size},
                                             .tag = capsule_tag,
                                             .idempotent = (flags & CAPSULE_IDEMPOTENT) != 0,
                                             .expect_reply = (flags & CAPSULE_NO_REPLY) == 0}));
      });
}

void capsule_channel_set_epoch_limit(capsule_channel* channel, uint32_t epoch) {
  channel->table.set_epoch_limit(epoch);
}

size_t capsule_channel_poll(capsule_channel* channel, int64_t timeout_ns,
                            const capsule_completion** completions) {
  const auto result = channel->table.Poll(std::chrono::nanoseconds(timeout_ns));
  *completions = result.data();
  return result.size();
}

int capsule_channel_get_file_descriptor(const capsule_channel* channel) {
  return channel->table.GetFileDescriptor();
}

int64_t capsule_channel_get_poll_timeout_ns(const capsule_channel* channel) {
  const std::optional<Channel::TimePoint> deadline = channel->table.GetNextDeadline();
  if (!deadline) return -1;
  const Channel::TimePoint now = std::chrono::steady_clock::now();
  return std::chrono::nanoseconds(std::max(*deadline, now) - now).count();
}
}

}  // namespace capsule::c_api
