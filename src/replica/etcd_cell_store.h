// A CellStore over etcd.
#pragma once

#include <memory>

#include "replica/cell_store.h"
#include "store/store_client.h"

namespace capsule::replica {

class EtcdCellStore final : public CellStore {
 public:
  // `client` runs on `io_context`.
  EtcdCellStore(asio::io_context& io_context, std::unique_ptr<store::StoreClient> client);

  void StartRead(const allocator::StoreRead& read, Callback callback) override;
  void StartWrite(allocator::StoreWrite write, Callback callback) override;

 private:
  const std::unique_ptr<store::StoreClient> client_;
};

}  // namespace capsule::replica
