#include "replica/backup.h"

#include <absl/time/clock.h>
#include <spdlog/spdlog.h>

#include <set>

#include "allocator/ledger_format.h"
#include "allocator_limits/limits.h"
#include "base/file.h"
#include "security/crypto.h"

namespace capsule::replica {
namespace {

constexpr uint32_t kFormatVersion = 1;
constexpr char kKeyPrefix[] = "capsule/";
constexpr std::string_view kFileHeader = "capsule-backup\n";

std::string ComputeChecksum(std::string_view contents) {
  return ComputeMac(std::string(kMacKeyBytes, '\0'), contents);
}

absl::Status CheckVersion(std::string_view subject, uint32_t version) {
  if (version <= kFormatVersion) return absl::OkStatus();
  return MakeError(absl::StatusCode::kFailedPrecondition,
                   "{} has format version {} and this program supports up to {}; upgrade it",
                   subject, version, kFormatVersion);
}

// The ledger is older than what clients and switches have seen, so no cell may act on it until a
// recovery has moved its IDs and epochs past those.
void HaltCells(proto::StoreBackup& backup) {
  std::set<std::string> cell_keys;
  std::set<std::string> head_keys;
  for (uint32_t cell = 0; cell < backup.cell_count(); ++cell) {
    cell_keys.insert(allocator::GetCellRecordKey(cell));
    head_keys.insert(allocator::GetHeadKey(cell));
  }
  for (proto::StoreBackup::Entry& entry : *backup.mutable_entries()) {
    if (proto::CellRecord record;
        cell_keys.contains(entry.key()) && record.ParseFromString(entry.value())) {
      record.set_halt_reason("the store was restored from a backup; run `capsule recover`");
      record.SerializeToString(entry.mutable_value());
    }
    // Otherwise a cell that the backup lacks could confirm its credentials before the others load.
    if (proto::LedgerHead head;
        head_keys.contains(entry.key()) && head.ParseFromString(entry.value())) {
      head.set_confirmation(proto::LedgerHead::CONFIRMATION_DENIED);
      head.SerializeToString(entry.mutable_value());
    }
  }
}

// Adds the next entries of `file` to `transaction`, and records the progress in `format`.
void AddRestoreBatch(const BackupFile& file, proto::StoreFormat& format,
                     store::Transaction& transaction) {
  const auto& entries = file.backup.entries();
  int index = static_cast<int>(format.restored_entry_count());
  size_t byte_count = 0;
  for (; index < entries.size() && transaction.puts.size() + 2 < store::kMaxTransactionOperations;
       ++index) {
    byte_count += entries[index].ByteSizeLong();
    if (byte_count > store::kMaxTransactionBytes / 2 && !transaction.puts.empty()) break;
    transaction.puts.push_back({entries[index].key(), entries[index].value()});
  }
  format.set_backup_checksum(file.checksum);
  format.set_restored_entry_count(index);
  format.set_restoring(index < entries.size());
}

}  // namespace

ResultTask<size_t> SaveBackup(store::StoreClient& store, std::filesystem::path path) {
  absl::StatusOr<store::KeyRange> range = co_await ReadPrefix(store, kKeyPrefix);
  if (!range.ok()) co_return MakeStoreUnavailableError(range.status());
  proto::StoreBackup backup;
  backup.set_unix_time_ms(absl::ToUnixMillis(absl::Now()));
  for (auto& [key, value] : range->entries) {
    if (key == kFormatKey) {
      CAPSULE_CO_ASSIGN_OR_RETURN(const auto format, ParseRecord<proto::StoreFormat>(key, value));
      backup.set_cell_count(format.cell_count());
      if (!format.restoring()) backup.set_version(format.version());
      continue;
    }
    proto::StoreBackup::Entry& entry = *backup.add_entries();
    entry.set_key(std::move(key));
    entry.set_value(std::move(value));
  }
  if (backup.version() == 0) {
    co_return absl::FailedPreconditionError("the store is empty or is being restored");
  }
  const std::string body = backup.SerializeAsString();
  CAPSULE_CO_RETURN_IF_ERROR(
      WriteFileAtomically(path, std::string(kFileHeader) + ComputeChecksum(body) + body));
  co_return backup.entries().size();
}

absl::StatusOr<BackupFile> LoadBackup(const std::filesystem::path& path) {
  CAPSULE_ASSIGN_OR_RETURN(const std::string contents, ReadFile(path, kMaxBackupFileBytes));
  if (!contents.starts_with(kFileHeader) || contents.size() < kFileHeader.size() + kMacBytes) {
    return MakeInvalidArgument("{} is not a Capsule backup", path.string());
  }
  BackupFile file;
  file.checksum = contents.substr(kFileHeader.size(), kMacBytes);
  const std::string_view body = std::string_view(contents).substr(kFileHeader.size() + kMacBytes);
  if (ComputeChecksum(body) != file.checksum ||
      !file.backup.ParseFromArray(body.data(), static_cast<int>(body.size()))) {
    return MakeError(absl::StatusCode::kDataLoss, "{} is damaged: its checksum does not match",
                     path.string());
  }
  CAPSULE_RETURN_IF_ERROR(CheckVersion(path.string(), file.backup.version()));
  HaltCells(file.backup);
  return file;
}

Task<absl::Status> InitializeStore(store::StoreClient& store, uint32_t cell_count,
                                   std::optional<BackupFile> file) {
  while (true) {
    const store::ReadResult value = co_await ReadKey(store, kFormatKey);
    if (!value.ok()) continue;
    CAPSULE_CO_ASSIGN_OR_RETURN(auto format,
                                ParseRecord<proto::StoreFormat>(kFormatKey, value->value_or("")));
    CAPSULE_CO_RETURN_IF_ERROR(CheckVersion("the store", format.version()));
    if (value->has_value() && file && file->checksum != format.backup_checksum()) {
      co_return absl::FailedPreconditionError(
          "--restore needs an empty store: stop every allocator, empty every data directory, and "
          "start them all with the same backup file");
    }
    const uint32_t stored_cell_count =
        std::max(format.cell_count(), file ? file->backup.cell_count() : 0);
    if (cell_count < stored_cell_count) {
      co_return MakeInvalidArgument(
          "the store has {} cells but the fleet file only {}; cells cannot be removed",
          stored_cell_count, cell_count);
    }
    if (format.cell_count() == cell_count && !format.restoring()) co_return absl::OkStatus();
    if (format.restoring() && !file) {
      spdlog::info("store: waiting for a replica with --restore to finish the restore");
      co_await SleepFor(kRestorePollInterval);
      continue;
    }
    store::Transaction transaction;
    transaction.guard_key = kFormatKey;
    transaction.expected_value = *value;
    format.set_version(kFormatVersion);
    format.set_cell_count(cell_count);
    if (file) AddRestoreBatch(*file, format, transaction);
    transaction.puts.push_back({kFormatKey, format.SerializeAsString()});
    co_await Commit(store, transaction);
  }
}

}  // namespace capsule::replica
