#include "history/history.h"

#include <fstream>
#include <nlohmann/json.hpp>
#include <type_traits>

#include "base/status.h"

namespace capsule::history {

NLOHMANN_JSON_SERIALIZE_ENUM(CapsuleKind, {{CapsuleKind::kRead, "read"},
                                           {CapsuleKind::kSwap, "swap"},
                                           {CapsuleKind::kScan, "scan"},
                                           {CapsuleKind::kForged, "forged"},
                                           {CapsuleKind::kCacheGet, "cache_get"},
                                           {CapsuleKind::kCachePut, "cache_put"}})
NLOHMANN_JSON_SERIALIZE_ENUM(Effect, {{Effect::kExecuted, "executed"},
                                      {Effect::kFaulted, "faulted"},
                                      {Effect::kNotExecuted, "not_executed"},
                                      {Effect::kUnknown, "unknown"}})
NLOHMANN_JSON_SERIALIZE_ENUM(CallKind, {{CallKind::kCreate, "create"},
                                        {CallKind::kResize, "resize"},
                                        {CallKind::kMove, "move"},
                                        {CallKind::kRotate, "rotate"},
                                        {CallKind::kDelete, "delete"},
                                        {CallKind::kSnapshot, "snapshot"},
                                        {CallKind::kLoad, "load"},
                                        {CallKind::kForeign, "foreign"}})
NLOHMANN_JSON_SERIALIZE_ENUM(TenantCallKind, {{TenantCallKind::kCreate, "create"},
                                              {TenantCallKind::kSetQuota, "set_quota"},
                                              {TenantCallKind::kSetRate, "set_rate"},
                                              {TenantCallKind::kRotate, "rotate"},
                                              {TenantCallKind::kDelete, "delete"},
                                              {TenantCallKind::kList, "list"},
                                              {TenantCallKind::kAuthenticate, "authenticate"}})
NLOHMANN_JSON_SERIALIZE_ENUM(StallKind, {{StallKind::kScheduler, "scheduler"},
                                         {StallKind::kDisk, "disk"},
                                         {StallKind::kAllocator, "allocator"}})
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Header, format, scenario, seed, has_faults, allocator_count,
                                   switch_cells, quota_words, has_expensive_tenant,
                                   has_consolidation, required_statistics)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Capsule, client, kind, allocation, epoch, row, value, token,
                                   invoked, completed, effect, status, reply_epoch, version, words)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Record, time, allocation, name, revision, epoch, version, state,
                                   switch_id, destination_id, row_counts, blocks)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(WordRun, array, row, row_count, first_word)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Call, kind, request_id, is_repeat, allocation, name, epoch,
                                   value, row_counts, invoked, completed, status, message, result,
                                   runs, tenant, word_count, queue_timeout, cancellation_status)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(MemoryOperation, request_id, allocation, epoch, reads, writes,
                                   written, invoked, completed, status, observed)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(TenantRecord, id, quota_words, max_packets_per_s, credential)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(TenantCall, kind, name, value, invoked, completed, status,
                                   result)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(DatagramFaultCounts, copied_count, dropped_count)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Listing, replica, invoked, completed, records)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ClientNotice, time, client, allocation, kind, epoch, reason)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Fault, kind, is_switch, node_id, started, injected, recovered,
                                   ready, recovery_started)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Drain, switch_id, invoked, acknowledged, emptied, ended)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Stall, kind, started, ended)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Echo, invoked, completed)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Summary, problems)

template <typename Event>
std::string FormatEvent(const Event& event) {
  return nlohmann::json(event).dump();
}
template std::string FormatEvent(const Capsule&);
template std::string FormatEvent(const Record&);
template std::string FormatEvent(const Call&);
template std::string FormatEvent(const MemoryOperation&);
template std::string FormatEvent(const TenantRecord&);
template std::string FormatEvent(const TenantCall&);
template std::string FormatEvent(const ClientNotice&);
template std::string FormatEvent(const Fault&);
template std::string FormatEvent(const Drain&);

namespace {

// Calls visit(type_name, events) for each event list of `history`.
template <typename AnyHistory, typename Visitor>
void VisitEventLists(AnyHistory& history, Visitor visit) {
  visit("fault", history.faults);
  visit("datagram_faults", history.datagram_faults);
  visit("drain", history.drains);
  visit("stall", history.stalls);
  visit("echo", history.echoes);
  visit("notice", history.notices);
  visit("record", history.records);
  visit("call", history.calls);
  visit("tenant_call", history.tenant_calls);
  visit("memory_operation", history.memory_operations);
  visit("listing", history.listings);
  visit("capsule", history.capsules);
}

// Returns false for an unknown `type`. Throws nlohmann::json::exception for a malformed `event`.
bool AddEvent(const std::string& type, const nlohmann::json& event, History& history) {
  if (type == "header") event.get_to(history.header);
  if (type == "summary") event.get_to(history.summary);
  bool is_known = type == "header" || type == "summary";
  VisitEventLists(history, [&](const char* name, auto& events) {
    if (type != name) return;
    event.get_to(events.emplace_back());
    is_known = true;
  });
  return is_known;
}

}  // namespace

absl::Status WriteHistory(const History& history, const std::filesystem::path& path) {
  std::ofstream file(path);
  file << "header " << FormatEvent(history.header) << '\n';
  VisitEventLists(history, [&](const char* name, const auto& events) {
    for (const auto& event : events) file << name << ' ' << FormatEvent(event) << '\n';
  });
  file << "summary " << FormatEvent(history.summary) << '\n';
  file.close();
  if (!file) return MakeError(absl::StatusCode::kInternal, "cannot write {}", path.string());
  return absl::OkStatus();
}

absl::StatusOr<History> ReadHistory(const std::filesystem::path& path) {
  std::ifstream file(path);
  if (!file) return MakeInvalidArgument("cannot open {}", path.string());
  History history;
  std::string type;
  std::string text;
  for (size_t line_number = 1; file >> type && std::getline(file, text); ++line_number) {
    try {
      if (!AddEvent(type, nlohmann::json::parse(text), history)) {
        return MakeInvalidArgument("{}:{}: unknown event type {}", path.string(), line_number,
                                   type);
      }
    } catch (const nlohmann::json::exception& error) {
      return MakeInvalidArgument("{}:{}: {}", path.string(), line_number, error.what());
    }
    if (history.header.format != Header{}.format) {
      return MakeInvalidArgument("{}: unsupported format {}", path.string(), history.header.format);
    }
  }
  if (type != "summary") return MakeInvalidArgument("{} is truncated: no summary", path.string());
  return history;
}

}  // namespace capsule::history
