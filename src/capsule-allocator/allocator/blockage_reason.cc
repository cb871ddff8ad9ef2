#include "allocator/blockage_reason.h"

#include "base/status.h"

namespace capsule::allocator {

std::string DescribeBlockage(const Record& record, const absl::Status& refusal,
                             const absl::Status& error, uint32_t cell_count) {
  if (!error.ok()) {
    return fmt::format("allocation {:016x} needs another rack or cell, but {}", record.id(),
                       GetMessage(error));
  }
  std::string reason =
      fmt::format("allocation {:016x} fits nowhere: {}; moving other allocations makes no room",
                  record.id(), GetMessage(refusal));
  if (!record.spec().racks().affinity_group().empty())
    reason += "; it must share the rack of its affinity group";
  if (cell_count > 1) {
    reason += IsInRackGroup(record.spec())
                  ? "; it cannot leave the cell: it is in a rack group, which one cell enforces"
                  : "; no other cell accepts it, for lack of memory or of its tenant's quota there";
  }
  return reason;
}

}  // namespace capsule::allocator
