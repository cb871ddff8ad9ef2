// The checks of the operator's tenant calls and of tenants' credentials. None has a time limit.
#include <fmt/core.h>

#include <functional>

#include "history/check_context.h"
#include "history/order_search.h"

namespace capsule::history {
namespace {

using enum TenantCallKind;

// After a call with an unknown outcome, `stored` is 0 until a response shows it.
bool MatchOrLearn(uint64_t& stored, uint64_t returned) {
  if (stored == 0) stored = returned;
  return stored == returned;
}

// The sequential model of one tenant name.
struct TenantState {
  bool exists = false;
  TenantRecord record{};

  auto operator<=>(const TenantState&) const = default;

  std::vector<TenantState> Apply(const TenantCall& call) const {
    if (call.status == "NOT_FOUND" || call.status == "ALREADY_EXISTS") {
      return exists == (call.status == "ALREADY_EXISTS") ? std::vector{*this}
                                                         : std::vector<TenantState>{};
    }
    if (call.kind == kDelete) return {TenantState{}};
    if (exists == (call.kind == kCreate)) return {};
    TenantState next = {true, record};
    if (call.kind == kCreate || call.kind == kSetQuota) next.record.quota_words = call.value;
    if (call.kind == kCreate || call.kind == kSetRate) next.record.max_packets_per_s = call.value;
    if (call.kind == kRotate) next.record.credential = 0;
    if (call.IsOk() && !next.MatchResult(call)) return {};
    if (call.IsOk() && call.kind == kRotate && next == *this) return {};
    return {next};
  }

  bool MatchResult(const TenantCall& call) {
    return record.quota_words == call.result.quota_words &&
           record.max_packets_per_s == call.result.max_packets_per_s &&
           MatchOrLearn(record.id, call.result.id) &&
           (call.kind == kList || MatchOrLearn(record.credential, call.result.credential));
  }
};

// A read without an answer says nothing, and any other refusal must change nothing.
bool ConstrainsOrder(const TenantCall* call) {
  if (call->kind == kAuthenticate) return false;
  return call->IsOk() || call->status == "NOT_FOUND" || call->status == "ALREADY_EXISTS" ||
         (call->kind != kList && IsUnknownOutcome(call->status));
}

// A revocation reaches the replicas at different times during its call, so a credential is outside
// the sequential model. `calls` are those of the tenant name of `use`.
void CheckAuthentication(CheckContext& context, const TenantCall& use,
                         const std::vector<const TenantCall*>& calls) {
  const TenantCall* issue = nullptr;
  for (const TenantCall* call : calls) {
    if (call->result.credential != use.value) continue;
    if (!issue || call->completed < issue->completed) issue = call;
  }
  if (!issue) return context.AddViolation("coverage", "no call issued " + FormatEvent(use));
  bool may_be_revoked = false;
  for (const TenantCall* call : calls) {
    if (call == issue || (call->kind != kRotate && call->kind != kDelete)) continue;
    if (call->IsOk() && call->invoked > issue->completed && call->completed < use.invoked) {
      context.Count("revoked_credential_calls");
      if (!use.IsOk()) return;
      return context.AddViolation(
          "access", fmt::format("a revoked credential was accepted: {} after {}", FormatEvent(use),
                                FormatEvent(*call)));
    }
    may_be_revoked |=
        call->invoked <= use.completed &&
        (IsUnknownOutcome(call->status) || (call->IsOk() && call->completed >= issue->invoked));
  }
  if (use.status != "UNAUTHENTICATED" || may_be_revoked) return;
  context.AddViolation("tenants", fmt::format("a valid credential was refused: {} after {}",
                                              FormatEvent(use), FormatEvent(*issue)));
}

}  // namespace

void CheckTenantCalls(CheckContext& context) {
  std::map<std::string, std::vector<const TenantCall*>> calls_by_name;
  std::set<uint64_t> created_ids;
  for (const TenantCall& call : context.history.tenant_calls) {
    calls_by_name[call.name].push_back(&call);
    if (call.IsOk() && call.kind <= kDelete) context.Count("tenant_changes");
    if (call.kind == kCreate && call.IsOk() && !created_ids.insert(call.result.id).second) {
      context.AddViolation("tenants", "two creates returned one ID: " + FormatEvent(call));
    }
  }
  for (auto& [name, calls] : calls_by_name) {
    for (const TenantCall* call : calls) {
      if (call->kind == kAuthenticate) CheckAuthentication(context, *call, calls);
    }
    std::erase_if(calls, std::not_fn(ConstrainsOrder));
    if (const auto conflict = OrderSearch<TenantState, TenantCall>::FindConflict(calls)) {
      context.AddViolation(
          "tenants",
          fmt::format("no order of the calls explains {}; the record was {}",
                      FormatEvent(*conflict->operation),
                      conflict->state.exists ? FormatEvent(conflict->state.record) : "absent"));
    }
  }
}

}  // namespace capsule::history
