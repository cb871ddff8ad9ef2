// The checks of what capsules and snapshots returned. None of them has a time limit.
#include <fmt/core.h>

#include <algorithm>
#include <tuple>
#include <unordered_map>

#include "history/check_context.h"
#include "history/linearizability.h"

namespace capsule::history {
namespace {

bool IsCacheOperation(const Capsule& capsule) {
  return capsule.kind == CapsuleKind::kCacheGet || capsule.kind == CapsuleKind::kCachePut;
}

bool HasRun(const Capsule& capsule) {
  return capsule.effect == Effect::kExecuted || capsule.effect == Effect::kFaulted;
}

class ResultChecker {
 public:
  explicit ResultChecker(CheckContext& context) : context_(context) {
    for (const Capsule& capsule : context.history.capsules) {
      if (capsule.value != 0) owners_[capsule.value] = {capsule.allocation, capsule.epoch};
    }
    for (const Call& call : context.history.calls) {
      if (call.kind == CallKind::kLoad) owners_[call.value] = {call.allocation, call.epoch};
      if (call.IsOk() && !call.is_repeat && call.result.state == "serving") {
        row_counts_[{call.result.allocation, call.result.version}] = call.result.row_counts.back();
      }
    }
  }

  void Run() {
    for (const Capsule& capsule : context_.history.capsules) AddCapsule(capsule);
    for (const Call& call : context_.history.calls) {
      if (call.kind == CallKind::kSnapshot && call.IsOk()) AddSnapshot(call);
    }
    for (const auto& [key, operations] : registers_) {
      const auto& [allocation, epoch, row] = key;
      context_.report.statistics[epoch == 0 ? "cache_operations" : "register_operations"] +=
          std::ssize(operations);
      if (const auto conflict = FindLinearizabilityConflict(operations)) {
        context_.AddViolation(
            epoch == 0 ? "cache" : "linearizability",
            fmt::format("allocation {}, epoch {}, row {}: {}", allocation, epoch, row, *conflict));
      }
    }
  }

 private:
  // Returns the value in `words`, which are row `row` of the arrays from `first_array` on, or
  // reports a violation about `event`.
  template <typename Event>
  std::optional<uint64_t> DecodeRow(const std::vector<uint64_t>& words, uint32_t first_array,
                                    uint32_t row, const Event& event) {
    const uint64_t value = words.empty() ? 0 : words[0] >> kValueShift;
    bool is_atomic = words.size() == (first_array == 0 ? kRegisterArrayCount : kFillArrayCount);
    for (uint32_t index = 0; index < words.size(); ++index) {
      const uint64_t word_value = words[index] >> kValueShift;
      is_atomic &= word_value == value;
      if (words[index] != MakeWord(word_value, first_array + index, row) ||
          !IsOwnValue(word_value, {event.allocation, event.epoch})) {
        context_.AddViolation("isolation", fmt::format("word {} was not written here: {}",
                                                       words[index], FormatEvent(event)));
        return std::nullopt;
      }
    }
    if (is_atomic) return value;
    context_.AddViolation("atomicity", "the arrays hold different writes: " + FormatEvent(event));
    return std::nullopt;
  }

  bool IsOwnValue(uint64_t value, EpochKey key) const {
    const auto owner = owners_.find(value);
    return value == 0 || (owner != owners_.end() && owner->second == key);
  }

  void AddScan(const Capsule& capsule) {
    context_.Count("scans");
    if (capsule.effect != Effect::kExecuted) return;
    DecodeRow(capsule.words, kRegisterArrayCount, capsule.row, capsule);
    const auto row_count = row_counts_.find({capsule.allocation, capsule.version});
    if (row_count != row_counts_.end() && capsule.row >= row_count->second) {
      context_.AddViolation("isolation", fmt::format("a read beyond the {} rows of its version: {}",
                                                     row_count->second, FormatEvent(capsule)));
    }
  }

  void AddCapsule(const Capsule& capsule) {
    if (capsule.effect == Effect::kNotExecuted || capsule.kind == CapsuleKind::kForged) return;
    if (capsule.kind == CapsuleKind::kScan) return AddScan(capsule);
    if (capsule.effect == Effect::kFaulted) {
      return context_.AddViolation("durability", "a row is missing: " + FormatEvent(capsule));
    }
    RegisterOperation operation = {.invoked = capsule.invoked};
    if (capsule.value != 0) operation.written = capsule.value;
    if (capsule.effect == Effect::kExecuted) {
      operation.completed = capsule.completed;
      if (capsule.kind == CapsuleKind::kCacheGet) operation.observed = capsule.words.at(0);
      if (!IsCacheOperation(capsule)) {
        operation.observed = DecodeRow(capsule.words, 0, capsule.row, capsule);
      }
    }
    if (operation.observed && operation.written) {
      replacement_times_[{GetKey(capsule), *operation.observed}] = capsule.completed;
    }
    if (operation.written) write_times_[capsule.value] = capsule.invoked;
    if (operation.observed || operation.written) registers_[GetKey(capsule)].push_back(operation);
  }

  // A snapshot reads every register, and all at one point.
  void AddSnapshot(const Call& call) {
    std::map<uint32_t, std::vector<uint64_t>> rows;
    for (uint32_t index = 0; index < kRegisterCount; ++index) {
      rows[index * kRegisterRowStride].resize(kRegisterArrayCount);
    }
    for (const WordRun& run : call.runs) {
      const bool is_register = run.array < kRegisterArrayCount;
      if (!IsOwnValue(run.first_word >> kValueShift, {call.allocation, call.epoch}) ||
          (is_register && (run.row_count != 1 || !rows.contains(run.row)))) {
        return context_.AddViolation(
            "isolation", fmt::format("array {}, row {} was not written here: {}", run.array,
                                     run.row, FormatEvent(call)));
      }
      if (is_register) rows[run.row][run.array] = run.first_word;
    }
    Micros earliest_point = call.invoked;
    Micros latest_point = call.completed;
    for (const auto& [row, words] : rows) {
      const std::optional<uint64_t> value = DecodeRow(words, 0, row, call);
      if (!value) return;
      const RegisterKey key = {call.allocation, call.epoch, row};
      registers_[key].push_back({call.invoked, call.completed, value});
      earliest_point = std::max(earliest_point, write_times_[*value]);
      const auto replacement = replacement_times_.find({key, *value});
      if (replacement != replacement_times_.end()) {
        latest_point = std::min(latest_point, replacement->second);
      }
    }
    context_.Count("snapshots");
    if (earliest_point > latest_point) {
      context_.AddViolation("snapshot", "the rows never coexisted: " + FormatEvent(call));
    }
  }

  // Allocation, epoch and row. A cache outlives epochs, so its keys have epoch 0.
  using RegisterKey = std::tuple<uint64_t, uint32_t, uint32_t>;
  static RegisterKey GetKey(const Capsule& capsule) {
    return {capsule.allocation, IsCacheOperation(capsule) ? 0 : capsule.epoch, capsule.row};
  }

  CheckContext& context_;
  std::unordered_map<uint64_t, EpochKey> owners_;
  // Of the fill table, by allocation and version.
  std::map<std::pair<uint64_t, uint32_t>, uint32_t> row_counts_;
  std::map<RegisterKey, std::vector<RegisterOperation>> registers_;
  // When the write of a value was invoked, and when the swap that replaced it completed.
  std::unordered_map<uint64_t, Micros> write_times_;
  std::map<std::pair<RegisterKey, uint64_t>, Micros> replacement_times_;
};

// The acknowledged call that revoked the access of `capsule` before its invocation, or null.
const Call* FindRevocation(const CheckContext& context, const Capsule& capsule) {
  const auto facts = context.allocations.find(capsule.allocation);
  if (facts == context.allocations.end()) return nullptr;
  for (const Call* call : facts->second.calls) {
    if (!call->IsOk() || call->completed >= capsule.invoked) continue;
    // A switch that is cut off keeps serving its epoch until its lease expires.
    if (capsule.epoch < call->result.epoch) continue;
    if (call->kind == CallKind::kDelete) return call;
    if (call->kind == CallKind::kRotate && call->value == capsule.token) return call;
  }
  return nullptr;
}

}  // namespace

void CheckCapsuleResults(CheckContext& context) { ResultChecker(context).Run(); }

void CheckAccessControl(CheckContext& context) {
  for (const Capsule& capsule : context.history.capsules) {
    if (capsule.client != kRawClient) continue;
    const Call* revocation = FindRevocation(context, capsule);
    if (!revocation && capsule.kind != CapsuleKind::kForged) continue;
    context.Count("unauthorized_capsules");
    if (!HasRun(capsule)) continue;
    context.AddViolation("access", "an unauthorized capsule was executed: " + FormatEvent(capsule) +
                                       (revocation ? " after " + FormatEvent(*revocation) : ""));
  }
  for (const Call& call : context.history.calls) {
    if (call.kind != CallKind::kForeign) continue;
    context.Count("unauthorized_calls");
    if (call.IsOk()) context.AddViolation("access", "another tenant's call: " + FormatEvent(call));
  }
}

void CheckSupersededEpochs(CheckContext& context) {
  std::map<uint64_t, std::vector<const ClientNotice*>> loss_notices;
  // When each client opened an epoch or was notified of it.
  std::map<std::pair<uint32_t, EpochKey>, Micros> notice_times;
  for (const ClientNotice& notice : context.history.notices) {
    if (notice.kind != "opened" && notice.kind != "lost") continue;
    if (notice.kind == "lost") loss_notices[notice.allocation].push_back(&notice);
    notice_times.try_emplace({notice.client, {notice.allocation, notice.epoch}}, notice.time);
  }
  for (const Capsule& capsule : context.history.capsules) {
    const EpochKey key = {capsule.allocation, capsule.epoch};
    const Capsule* successor = nullptr;
    for (auto later = context.epochs.upper_bound(key);
         later != context.epochs.end() && later->first.first == capsule.allocation; ++later) {
      const Capsule* first = later->second.first_completed;
      if (first && first->completed < capsule.invoked) successor = first;
    }
    if (successor) context.Count("superseded_capsules");
    if (!HasRun(capsule) || capsule.IsDirectCacheRead()) continue;
    if (successor) {
      context.AddViolation("fencing", fmt::format("a superseded epoch answered: {} after {}",
                                                  FormatEvent(capsule), FormatEvent(*successor)));
    }
    for (const ClientNotice* loss : loss_notices[capsule.allocation]) {
      if (loss->epoch <= capsule.epoch || loss->time >= capsule.invoked) continue;
      context.AddViolation("fencing",
                           fmt::format("an epoch answered after client {} had its loss notice: {}",
                                       loss->client, FormatEvent(capsule)));
      break;
    }
    const auto notice = notice_times.find({capsule.client, key});
    const bool was_notified = notice != notice_times.end() && notice->second <= capsule.invoked;
    if (capsule.reply_epoch != capsule.epoch || (capsule.client != kRawClient && !was_notified)) {
      context.AddViolation("adoption", "a new epoch without a notice: " + FormatEvent(capsule));
    }
  }
}

}  // namespace capsule::history
