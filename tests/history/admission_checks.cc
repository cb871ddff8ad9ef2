// The checks of what the allocator admits: quotas, the queue, and placements during a drain.
#include <fmt/core.h>

#include <algorithm>

#include "history/check_context.h"

namespace capsule::history {
namespace {

// How long after its timeout a queued call may end, while no node is faulty.
constexpr Micros kQueueTimeoutSlack = 1000 * kMillisecond;

bool HasMessage(const Call& call, std::string_view text) {
  return call.message.find(text) != std::string::npos;
}

// The calls of one tenant are sequential, so its usage is known exactly before each of them.
void CheckTenantQuota(CheckContext& context, const std::vector<const Call*>& calls) {
  std::map<uint64_t, uint64_t> word_counts;
  uint64_t used_words = 0;
  for (const Call* call : calls) {
    const uint64_t id =
        call->kind == CallKind::kCreate ? call->result.allocation : call->allocation;
    const uint64_t requested_words = used_words - word_counts[id] + call->word_count;
    const bool is_over_quota = requested_words > context.history.header.quota_words;
    const bool is_quota_refusal = HasMessage(*call, "quota");
    if (is_quota_refusal) context.Count("quota_refusals");
    if (is_over_quota ? call->IsOk() : is_quota_refusal) {
      return context.AddViolation("quota", fmt::format("the tenant would use {} words after {}",
                                                       requested_words, FormatEvent(*call)));
    }
    if (!call->IsOk()) continue;
    used_words = requested_words;
    word_counts[id] = call->word_count;
  }
}

void CheckQueueTimeout(CheckContext& context, const Call& call) {
  const Micros overrun = call.completed - call.invoked - call.queue_timeout;
  const bool has_faulty_allocator =
      !context.GetFaultyNodes(false, call.invoked, call.completed).empty();
  if (HasMessage(call, "queue timeout")) {
    context.Count("queue_timeouts");
    // A retry asks for the rest of the timeout, in whole milliseconds.
    if (overrun < -2 * kMillisecond) {
      context.AddViolation("queue", "the call expired before its timeout: " + FormatEvent(call));
    }
  }
  if (overrun <= kQueueTimeoutSlack || has_faulty_allocator ||
      !context.GetFaultyNodes(true, call.invoked, call.completed).empty()) {
    return;
  }
  context.AddLateness("queue", "the call outlasted its timeout: " + FormatEvent(call), call.invoked,
                      call.completed, overrun - kQueueTimeoutSlack, true);
}

void CheckDrain(CheckContext& context, const Drain& drain) {
  const auto add_violation = [&](const char* problem, const Record& record) {
    context.AddViolation(
        "drain", fmt::format("{}: {} during {}", problem, FormatEvent(record), FormatEvent(drain)));
  };
  if (drain.emptied == kNever) {
    return context.AddViolation("drain", "the switch did not become empty: " + FormatEvent(drain));
  }
  for (const Call& call : context.history.calls) {
    if (call.kind == CallKind::kCreate && !call.is_repeat && call.invoked > drain.acknowledged &&
        call.completed < drain.ended && call.result.switch_id == drain.switch_id) {
      return add_violation("a create chose a draining switch", call.result);
    }
  }
  for (const Listing& listing : context.history.listings) {
    if (listing.invoked < drain.emptied || listing.completed > drain.ended) continue;
    for (const Record& record : listing.records) {
      if (record.IsInstalled() &&
          (record.switch_id == drain.switch_id || record.destination_id == drain.switch_id)) {
        return add_violation("a drained switch is not empty", record);
      }
    }
  }
}

}  // namespace

void CheckQuotas(CheckContext& context) {
  if (context.history.header.quota_words == 0) return;
  std::map<uint32_t, std::vector<const Call*>> tenant_calls;
  for (const Call& call : context.history.calls) {
    if (call.is_repeat || (call.word_count == 0 && call.kind != CallKind::kDelete)) continue;
    tenant_calls[call.tenant].push_back(&call);
  }
  for (const auto& [tenant, calls] : tenant_calls) CheckTenantQuota(context, calls);
}

void CheckQueuedCalls(CheckContext& context) {
  for (const Call& call : context.history.calls) {
    if (call.queue_timeout == 0 || call.is_repeat) continue;
    CheckQueueTimeout(context, call);
    const bool is_cancelled = call.status == "CANCELLED";
    if (is_cancelled) context.Count("cancelled_calls");
    // A cancellation that got no definite answer may have had either effect.
    if (call.cancellation_status == "UNAVAILABLE") continue;
    if (is_cancelled != (call.cancellation_status == "OK")) {
      context.AddViolation("queue", "the call and its cancellation disagree: " + FormatEvent(call));
    }
  }
}

void CheckDrains(CheckContext& context) {
  for (const Drain& drain : context.history.drains) {
    context.Count("drains");
    CheckDrain(context, drain);
  }
}

}  // namespace capsule::history
