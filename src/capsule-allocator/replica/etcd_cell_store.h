// A CellStore over etcd.
#pragma once

#include "replica/cell_store.h"
#include "store/store_client.h"

namespace capsule::replica {

class EtcdCellStore final : public CellStore {
 public:
  // Serves the cells of `io_context` over the connections of `owner`.
  EtcdCellStore(asio::io_context& io_context, const store::StoreClient& owner)
      : client_(io_context, owner) {}

  void StartRead(const allocator::StoreRead& read, Callback callback) override;
  void StartWrite(allocator::StoreWrite write, Callback callback) override;
  void StartWatch(const allocator::StoreWatch& watch, Callback callback) override;

 private:
  store::StoreClient client_;
};

}  // namespace capsule::replica
