#include "replica/event_file.h"

#include "base/file.h"

namespace capsule::replica {

absl::Status EventFile::LoadEvents() {
  const absl::StatusOr<std::string> contents = ReadFile(path_);
  if (absl::IsNotFound(contents.status())) return absl::OkStatus();
  CAPSULE_RETURN_IF_ERROR(contents.status());
  proto::EventList list;
  if (!list.ParseFromString(*contents)) {
    return MakeError(absl::StatusCode::kDataLoss, "{} is damaged", path_.string());
  }
  log_.AddEvents(list);
  return absl::OkStatus();
}

absl::Status EventFile::StoreEvents() {
  const uint64_t digest = log_.GetDigest();
  if (digest == stored_digest_) return absl::OkStatus();
  CAPSULE_RETURN_IF_ERROR(WriteFileAtomically(path_, log_.ListEvents().SerializeAsString()));
  stored_digest_ = digest;
  return absl::OkStatus();
}

}  // namespace capsule::replica
