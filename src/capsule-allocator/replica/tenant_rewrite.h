// Changes many tenant records in few transactions.
#pragma once

#include <functional>
#include <string>

#include "capsule/store.pb.h"
#include "replica/store_tasks.h"

namespace capsule::replica {

// Gets a key and its record. Returns false if that needs no change.
using RecordRewrite = std::function<bool(const std::string&, proto::TenantRecord&)>;
// Returns false if the write conflicted or its outcome is unknown.
using BatchCommit = std::function<ResultTask<bool>(store::Transaction)>;

// Each batch invalidates the replicas' caches. After a conflict `rewrite` gets every record again.
Task<absl::Status> RewriteTenantRecords(store::StoreClient& store, RecordRewrite rewrite,
                                        BatchCommit commit);

}  // namespace capsule::replica
