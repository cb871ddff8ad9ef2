#include "allocator/lister.h"

#include <algorithm>
#include <utility>

#include "allocator/queries.h"

namespace capsule::allocator {
namespace {

// About 2 ms of work.
constexpr size_t kRecordsPerSlice = 1024;

}  // namespace

void Lister::Start(RequestHandle handle, const proto::CellRequest& request) {
  PendingList list;
  list.handle = handle;
  list.includes_layout = request.list().include_layout();
  list.response.mutable_allocations();
  list.response.set_sequence(ledger_.head().sequence());
  const AllocationIndex& index = state_.allocations();
  if (request.is_operator() && !request.has_tenant()) {
    list.records = index.ListRecords();
  } else {
    const AllocationIndex::Usage& usage = index.GetTenantUsage(request.tenant().id());
    for (const AllocationId id : usage.ids) list.records.push_back(index.Find(id));
    list.response.set_tenant_words(usage.CountQuotaWords());
  }
  if (list.records.size() > kRecordsPerSlice || !BuildSlice(list))
    lists_.push_back(std::move(list));
}

void Lister::Continue() {
  if (!lists_.empty() && BuildSlice(lists_.front())) lists_.pop_front();
}

bool Lister::BuildSlice(PendingList& list) {
  const size_t end_index = std::min(list.records.size(), list.next_index + kRecordsPerSlice);
  for (; list.next_index < end_index; ++list.next_index) {
    const RecordPointer record = std::move(list.records[list.next_index]);
    if (IsVisible(*record)) {
      *list.response.mutable_allocations()->add_allocations() =
          DescribeInFull(state_, *record, list.includes_layout);
    } else if (record->has_forwarding_cell() || record->has_move()) {
      list.response.add_forwarded_allocation_ids(record->id());
    }
  }
  if (list.next_index < list.records.size()) return false;
  ledger_.RespondAfterCommit(list.handle, std::move(list.response));
  return true;
}

}  // namespace capsule::allocator
