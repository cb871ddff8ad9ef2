// A LedgerStore over etcd.
#pragma once

#include "replica/ledger_store.h"
#include "store/store_client.h"

namespace capsule::replica {

class EtcdLedgerStore final : public LedgerStore {
 public:
  // Serves the cells of `io_context` over the connections of `owner`.
  EtcdLedgerStore(asio::io_context& io_context, const store::StoreClient& owner)
      : client_(io_context, owner) {}

  void StartRead(const allocator::StoreRead& read, Callback callback) override;
  void StartWrite(allocator::StoreWrite write, Callback callback) override;
  void StartWatch(const allocator::StoreWatch& watch, Callback callback) override;

 private:
  store::StoreClient client_;
};

}  // namespace capsule::replica
