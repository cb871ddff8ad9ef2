#include "store/record_checksums.h"

#include <algorithm>
#include <cstring>

#include "base/file.h"
#include "security/crypto.h"

namespace capsule::store {
namespace {

uint64_t ComputeDigest(const std::string& bytes) {
  const std::string mac = ComputeMac(std::string(kMacKeyBytes, '\0'), bytes);
  uint64_t digest = 0;
  std::memcpy(&digest, mac.data(), sizeof(digest));
  return digest;
}

uint64_t ComputeChecksum(const etcdserverpb::KeyValue& record) {
  return ComputeDigest(fmt::format("{} {} {}{}", record.mod_revision(), record.key().size(),
                                   record.key(), record.value()));
}

}  // namespace

RecordChecksums::RecordChecksums(const std::filesystem::path& member_directory)
    : path_(member_directory / "record-checksums") {
  if (!complete_pass_.ParseFromString(ReadFile(path_).value_or(""))) complete_pass_.Clear();
  const uint64_t digest = complete_pass_.digest();
  complete_pass_.clear_digest();
  if (digest != ComputeDigest(complete_pass_.SerializeAsString())) complete_pass_.Clear();
}

bool RecordChecksums::HasChangedRecord(const etcdserverpb::RangeResponse& page,
                                       const std::optional<WriteHashes>& logged_writes) const {
  return std::ranges::any_of(page.kvs(), [&](const etcdserverpb::KeyValue& record) {
    if (record.mod_revision() > complete_pass_.revision()) {
      return logged_writes &&
             !logged_writes->contains(ComputeWriteHash(record.key(), record.value()));
    }
    return !std::ranges::binary_search(complete_pass_.checksums(), ComputeChecksum(record));
  });
}

void RecordChecksums::AddConfirmedPage(const etcdserverpb::RangeResponse& page,
                                       uint64_t log_index) {
  if (current_pass_.revision() == 0) {
    current_pass_.set_revision(page.header().revision());
    current_pass_.set_log_index(log_index);
  }
  for (const auto& record : page.kvs()) {
    current_pass_.add_checksums(ComputeChecksum(record));
  }
  if (page.more()) return;
  std::ranges::sort(*current_pass_.mutable_checksums());
  complete_pass_ = std::exchange(current_pass_, {});
  complete_pass_.set_digest(ComputeDigest(complete_pass_.SerializeAsString()));
  // After a failure the file keeps the previous pass, which is still valid.
  WriteFileAtomically(path_, complete_pass_.SerializeAsString()).IgnoreError();
}

}  // namespace capsule::store
