#include "ledger/switch_session.h"

#include <algorithm>
#include <utility>

#include "allocator_limits/limits.h"

namespace capsule::allocator {
namespace {

// With more, each change would cost the switch enough time to lengthen its backlog further.
constexpr size_t kMaxRepeatedChangeCount = 16;
// The copies of a part would delay the next one on a slow link.
constexpr Duration kPartResendInterval = std::chrono::milliseconds(500);

// A mismatch between two builds costs a complete Configure, so this need not be portable.
uint64_t HashBytes(std::string_view bytes) {
  return bytes.empty() ? 0 : std::hash<std::string_view>()(bytes);
}

}  // namespace

void SwitchSession::SetRecord(proto::SwitchRecord record, uint64_t sequence) {
  if (record.generation() != record_.generation()) {
    progress_ = {};
    progress_.start_sequence = progress_.last_change_sequence = sequence;
  }
  record_ = std::move(record);
  ScheduleFlush();
}

void SwitchSession::BeginTerm(uint64_t sequence) {
  progress_.start_sequence = progress_.last_change_sequence = sequence;
}

void SwitchSession::SetMembership(std::string membership, uint64_t sequence) {
  if (membership == membership_) return;
  membership_ = std::move(membership);
  membership_digest_ = HashBytes(membership_);
  membership_sequence_ = progress_.last_change_sequence = sequence;
  ScheduleFlush();
}

void SwitchSession::SetPlacement(AllocationId id, std::string placement, uint64_t sequence) {
  std::string& current = progress_.placements[id];
  if (placement == current) return;
  progress_.placement_digest += HashBytes(placement) - HashBytes(current);
  current = std::move(placement);
  RecordChange(id, sequence);
}

void SwitchSession::RemovePlacement(AllocationId id, uint64_t sequence) {
  if (const auto removed = progress_.placements.extract(id)) {
    progress_.placement_digest -= HashBytes(removed.mapped());
  }
  progress_.sealed_move_versions.erase(id);
  RecordChange(id, sequence);
}

void SwitchSession::RecordChange(AllocationId id, uint64_t sequence) {
  progress_.last_change_sequence = sequence;
  // Otherwise the first Configure covers the change.
  if (progress_.sent_sequence != 0) progress_.unconfirmed_changes[id] = sequence;
  ScheduleFlush();
}

void SwitchSession::HandleHeartbeat(const proto::Heartbeat& heartbeat, bool counts_lag) {
  if (!std::exchange(has_heartbeat_, true)) ScheduleFlush();
  if (heartbeat.incarnation() != record_.incarnation()) return;
  progress_.holds_lease = heartbeat.holds_lease();
  progress_.reported_digest = heartbeat.configure_digest();
  for (const proto::Heartbeat::SealedMove& move : heartbeat.sealed_moves()) {
    if (progress_.placements.contains(move.allocation_id()))
      progress_.sealed_move_versions[move.allocation_id()] = move.move_version();
  }
  if (progress_.splitter && progress_.splitter->HandleHeartbeat(heartbeat)) {
    progress_.lagging_heartbeat_count = 0;
    resend_time_ = context_->now;
  }
  const bool is_behind = progress_.confirmed_sequence < progress_.last_change_sequence ||
                         progress_.report_number < heartbeat.report_number();
  if (is_behind && counts_lag) ++progress_.lagging_heartbeat_count;
  route_.HandleHeartbeat(context_->now, progress_.lagging_heartbeat_count);
  if (is_behind && context_->now >= resend_time_) {
    is_resend_due_ = true;
    ScheduleFlush();
  }
}

bool SwitchSession::HandleReport(const proto::Report& report) {
  if (report.incarnation() != record_.incarnation() ||
      report.report_number() <= progress_.report_number ||
      report.sequence() < progress_.start_sequence || progress_.sent_sequence == 0) {
    return false;
  }
  if (report.sequence() > progress_.confirmed_sequence ||
      report.sequence() >= progress_.last_change_sequence) {
    progress_.lagging_heartbeat_count = 0;
  }
  if (report.sequence() > progress_.confirmed_sequence && HasLongBacklog()) {
    resend_time_ = context_->now + kMinSwitchResendInterval;
  }
  progress_.report_number = report.report_number();
  progress_.confirmed_sequence = report.sequence();
  if (report.sequence() >= progress_.sent_sequence) progress_.splitter.reset();
  progress_.holds_lease = report.holds_lease();
  absl::erase_if(progress_.unconfirmed_changes,
                 [&](const auto& change) { return change.second <= report.sequence(); });
  progress_.statuses.clear();
  for (const proto::PlacementStatus& status : report.statuses()) {
    progress_.statuses[status.allocation_id()] = status;
  }
  ScheduleFlush();
  return true;
}

void SwitchSession::Flush(const proto::LedgerHead& head) {
  is_flush_scheduled_ = false;
  if (!IsSendDue()) return;
  const bool is_resend = std::exchange(is_resend_due_, false);
  if (progress_.splitter) return SendNextPart(*progress_.splitter, head.term());
  const bool repeats_changes = is_resend || progress_.confirmed_sequence == 0 || !HasLongBacklog();
  const uint64_t base_sequence =
      repeats_changes ? progress_.confirmed_sequence : progress_.sent_sequence;
  const bool is_base_confirmed = base_sequence == progress_.confirmed_sequence;
  if (is_base_confirmed) resend_time_ = context_->now + kMinSwitchResendInterval;
  progress_.sent_sequence = head.sequence();

  proto::Configure configure = MakeConfigure(head, base_sequence);
  if (configure.ByteSizeLong() <= context_->options.max_configure_bytes)
    return SendConfigure(std::move(configure));
  // The switch may never get another base, so that delta is left to the next resend.
  if (!is_base_confirmed) return;
  SendNextPart(progress_.splitter.emplace(configure, context_->options.configure_part_bytes),
               head.term());
}

proto::Configure SwitchSession::MakeConfigure(const proto::LedgerHead& head,
                                              uint64_t base_sequence) const {
  const bool is_first = progress_.confirmed_sequence == 0;
  // Never 0, which a switch without a Configure reports.
  const uint64_t digest = (progress_.placement_digest + membership_digest_) | 1;
  const bool is_complete = is_first && progress_.reported_digest != digest;
  proto::Configure configure;
  configure.set_incarnation(record_.incarnation());
  configure.set_term(head.term());
  configure.set_sequence(head.sequence());
  configure.set_complete(is_complete);
  configure.set_digest(digest);
  configure.set_base_sequence(base_sequence);
  // An unknown field is serialized as it is, so the receiver finds it in the field of that number.
  auto& fields = *configure.GetReflection()->MutableUnknownFields(&configure);
  if (is_first ? is_complete : !HasConfirmedMembership()) {
    fields.AddLengthDelimited(proto::Configure::kMembershipFieldNumber, membership_);
  }
  const auto add_placement = [&fields](const std::string& placement) {
    fields.AddLengthDelimited(proto::Configure::kPlacementsFieldNumber, placement);
  };
  if (is_complete) {
    for (const AllocationId id : ListPlacedIds()) add_placement(progress_.placements.at(id));
  } else if (!is_first) {
    for (const auto& [id, sequence] : progress_.unconfirmed_changes) {
      if (base_sequence != progress_.confirmed_sequence && sequence <= base_sequence) continue;
      if (const auto entry = progress_.placements.find(id); entry != progress_.placements.end()) {
        add_placement(entry->second);
      } else {
        configure.add_removed_allocation_ids(id);
      }
    }
  }
  return configure;
}

void SwitchSession::SendNextPart(const ConfigureSplitter& splitter, uint64_t term) {
  resend_time_ = context_->now + kPartResendInterval;
  proto::Configure configure;
  configure.set_incarnation(record_.incarnation());
  configure.set_term(term);
  configure.set_base_sequence(UINT64_MAX);
  *configure.mutable_part() = splitter.MakeNextPart();
  SendConfigure(std::move(configure));
}

void SwitchSession::SendConfigure(proto::Configure configure) {
  configure.set_unix_time_ms(context_->GetSteadyTimeMs());
  proto::NodeMessage message;
  *message.mutable_configure() = std::move(configure);
  context_->Send(record_.spec().node_address(), std::move(message), route_.TakeNumber());
}

const proto::PlacementStatus* SwitchSession::FindStatus(AllocationId id) const {
  static const proto::PlacementStatus kUnlisted = [] {
    proto::PlacementStatus status;
    status.set_phase(proto::PlacementStatus::PHASE_SERVING);
    return status;
  }();
  if (progress_.confirmed_sequence == 0 || progress_.unconfirmed_changes.contains(id)) {
    return nullptr;
  }
  const auto status = progress_.statuses.find(id);
  return status == progress_.statuses.end() ? &kUnlisted : &status->second;
}

bool SwitchSession::IsAccessPending(AllocationId id) const {
  const auto status = progress_.statuses.find(id);
  return status != progress_.statuses.end() && status->second.is_access_pending();
}

bool SwitchSession::HasSealedMove(AllocationId id, uint32_t move_version) const {
  const auto entry = progress_.sealed_move_versions.find(id);
  return entry != progress_.sealed_move_versions.end() && entry->second == move_version;
}

bool SwitchSession::HasConfirmedMembership() const {
  return progress_.confirmed_sequence != 0 && progress_.confirmed_sequence >= membership_sequence_;
}

bool SwitchSession::IsStalled() const {
  return progress_.lagging_heartbeat_count > kMaxLaggingHeartbeats;
}

std::vector<proto::Placement> SwitchSession::ListPlacements() const {
  std::vector<proto::Placement> placements;
  for (const AllocationId id : ListPlacedIds()) {
    placements.emplace_back().ParseFromString(progress_.placements.at(id));
  }
  return placements;
}

bool SwitchSession::IsQuiescent() const {
  return progress_.confirmed_sequence != 0 && progress_.unconfirmed_changes.empty() &&
         progress_.statuses.empty();
}

bool SwitchSession::IsSendDue() const {
  // Changes made while the first Configure, or one in parts, is in flight wait for its
  // confirmation.
  const bool has_unsent_changes = progress_.confirmed_sequence == 0 || progress_.splitter
                                      ? progress_.sent_sequence == 0
                                      : progress_.sent_sequence < progress_.last_change_sequence;
  return has_heartbeat_ && record_.state() != proto::SWITCH_STATE_JOINING &&
         !record_.has_cold_start_sequence() && (has_unsent_changes || is_resend_due_);
}

bool SwitchSession::HasLongBacklog() const {
  return progress_.unconfirmed_changes.size() > kMaxRepeatedChangeCount;
}

void SwitchSession::ScheduleFlush() {
  if (IsSendDue() && !std::exchange(is_flush_scheduled_, true)) {
    due_switch_ids_->push_back(record_.spec().id());
  }
}

std::vector<AllocationId> SwitchSession::ListPlacedIds() const {
  std::vector<AllocationId> ids;
  ids.reserve(progress_.placements.size());
  for (const auto& [id, placement] : progress_.placements) ids.push_back(id);
  std::ranges::sort(ids);
  return ids;
}

}  // namespace capsule::allocator
