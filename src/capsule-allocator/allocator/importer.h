// The destination cell's side of a move between cells. It grants blocks, relays what the
// destination switch reports, and takes ownership when the source cell says so. It decides nothing
// itself.
#pragma once

#include <map>
#include <utility>

#include "allocator/move_protocol.h"
#include "allocator/relocator.h"
#include "allocator/request_log.h"

namespace capsule::allocator {

class Importer {
 public:
  Importer(Context& context, Ledger& ledger, CellState& state, RequestLog& requests,
           Relocator& relocator)
      : context_(context),
        ledger_(ledger),
        state_(state),
        requests_(requests),
        relocator_(relocator) {}

  // Tells the source cell about the destination, on a change and periodically. `record` is current
  // and is being imported.
  void AdvanceImport(const Record& record);

  // Takes a message from a source cell.
  void HandleMessage(const proto::CellMessage& message);

 private:
  struct LastReport {
    MessageKind kind = proto::CellMessage::KIND_UNSPECIFIED;
    TimePoint time;
  };

  void HandleOffer(const proto::CellMessage& offer);
  // Absent while other allocations move to make room, or the answer depends on a change in
  // progress.
  absl::StatusOr<std::optional<proto::Residency>> PlanDestination(const proto::CellMessage& offer);
  // Whether to leave `offer` unanswered, because `demand` fits once the changes in progress have
  // ended. The source cell repeats the offer.
  bool WaitsForRelease(const proto::CellMessage& offer, const placement::Demand& demand);
  // True for a limited time from the first call for the move.
  bool MayDelayAnswer(const proto::CellMessage& offer);
  // Ends an import, with a commit or an abort.
  void EndImport(Record record, const proto::CellMessage& message);
  void TakeOwnership(const proto::Residency& destination, const proto::CellMessage& commit);
  void ConfirmOwnership(const proto::CellMessage& message);

  Context& context_;
  Ledger& ledger_;
  CellState& state_;
  RequestLog& requests_;
  Relocator& relocator_;
  std::map<AllocationId, LastReport> last_reports_;
  // By allocation and move version.
  std::map<std::pair<AllocationId, uint32_t>, TimePoint> delay_start_times_;
  TimePoint make_room_deadline_;
};

}  // namespace capsule::allocator
