// Reads a list of allocations, which the leader answers one page at a time.
#pragma once

#include <functional>

#include "replica/ledger_router.h"

namespace capsule::replica {

// Removes the fields that the reader does not need, so that a long list never holds them all.
using ShortenAllocation = std::function<void(proto::Allocation&)>;

// `response` answers the list request `request`. Appends the pages that follow it. Its sequence
// stays that of the first page, so the list still has every change up to that sequence.
inline Task<absl::Status> AppendRemainingPages(LedgerRouter& router, proto::LedgerRequest request,
                                               proto::LedgerResponse& response, TimePoint deadline,
                                               ShortenAllocation shorten = nullptr) {
  proto::AllocationList& list = *response.mutable_allocations();
  while (list.next_after_id() != 0) {
    request.mutable_list()->set_after_id(list.next_after_id());
    CAPSULE_CO_ASSIGN_OR_RETURN(auto page, co_await router.Call(request, deadline));
    for (proto::Allocation& allocation : *page.mutable_allocations()->mutable_allocations()) {
      if (shorten != nullptr) shorten(allocation);
      *list.add_allocations() = std::move(allocation);
    }
    list.set_next_after_id(page.allocations().next_after_id());
  }
  co_return absl::OkStatus();
}

}  // namespace capsule::replica
