// Answers list requests. A list of a whole cell takes too long for one turn of the event loop, so
// it is built in slices, from the records as they were when the request arrived.
#pragma once

#include <deque>
#include <vector>

#include "allocator/cell_state.h"

namespace capsule::allocator {

class Lister {
 public:
  Lister(Ledger& ledger, CellState& state) : ledger_(ledger), state_(state) {}

  // A list of one slice is built at once.
  void Start(RequestHandle handle, const proto::CellRequest& request);

  // Builds the next slice of the oldest unfinished list.
  void Continue();

 private:
  struct PendingList {
    RequestHandle handle = 0;
    bool includes_layout = false;
    std::vector<RecordPointer> records;
    size_t next_index = 0;
    proto::CellResponse response;
  };

  // Returns true when the list is finished and its answer is queued.
  bool BuildSlice(PendingList& list);

  Ledger& ledger_;
  CellState& state_;
  std::deque<PendingList> lists_;
};

}  // namespace capsule::allocator
