#include "store/lineage.h"

#include "base/file.h"
#include "security/crypto.h"

namespace capsule::store {
namespace {

namespace fs = std::filesystem;

constexpr char kLineageKey[] = "/capsule-lineage";
constexpr char kLineageFileName[] = "lineage";
constexpr int kMaxBranchCount = 128;

proto::StoreLineage ParseLineage(const std::string& data) {
  proto::StoreLineage lineage;
  if (!lineage.ParseFromString(data)) lineage.Clear();
  return lineage;
}

proto::StoreLineage AppendBranch(proto::StoreLineage lineage) {
  lineage.add_branch_ids(GenerateRandomUint64());
  if (lineage.branch_ids_size() > kMaxBranchCount) {
    lineage.mutable_branch_ids()->erase(lineage.branch_ids().begin());
    lineage.set_dropped_count(lineage.dropped_count() + 1);
  }
  return lineage;
}

}  // namespace

proto::StoreLineage LoadLineage(const fs::path& member_directory) {
  return ParseLineage(ReadFile(member_directory / kLineageFileName).value_or(""));
}

absl::Status SavePendingLineage(const fs::path& member_directory, proto::StoreLineage lineage) {
  lineage.set_is_pending(true);
  return WriteFileAtomically(member_directory / kLineageFileName, lineage.SerializeAsString());
}

absl::Status SyncLineage(const fs::path& member_directory, ClusterAdmin& admin) {
  const proto::StoreLineage saved = LoadLineage(member_directory);
  CAPSULE_ASSIGN_OR_RETURN(const auto stored, admin.ReadOwnCopy(kLineageKey));
  std::string value = stored.value_or("");
  if (saved.is_pending()) {
    value = AppendBranch(ParseLineage(value)).SerializeAsString();
    CAPSULE_RETURN_IF_ERROR(admin.CompareAndSwap(kLineageKey, stored, value));
  }
  if (value == saved.SerializeAsString()) return absl::OkStatus();
  return WriteFileAtomically(member_directory / kLineageFileName, value);
}

}  // namespace capsule::store
