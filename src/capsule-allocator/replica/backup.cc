#include "replica/backup.h"

#include <absl/time/clock.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <set>

#include "allocator_limits/limits.h"
#include "base/file.h"
#include "ledger/ledger_format.h"
#include "migration/merge_steps.h"
#include "migration/store_format.h"
#include "replica/tenant_log_record.h"
#include "security/crypto.h"
#include "store/cluster_admin.h"
#include "store/etcd_process.h"

namespace capsule::replica {
namespace {

using migration::kFormatKey;
using migration::kFormatVersion;

constexpr char kKeyPrefix[] = "capsule/";
constexpr char kRestoreHaltReason[] = "the store was restored from a backup; run `capsule recover`";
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

std::string& FindOrAddValue(proto::StoreBackup& backup, const std::string& key) {
  auto& entries = *backup.mutable_entries();
  const auto found = std::ranges::find(entries, key, &proto::StoreBackup::Entry::key);
  proto::StoreBackup::Entry& entry = found == entries.end() ? *entries.Add() : *found;
  entry.set_key(key);
  return *entry.mutable_value();
}

// The ledger is older than what clients and switches have seen, so no leader may act on it until a
// recovery has moved its IDs and epochs past those. A merge of cells keeps the halt.
absl::Status HaltLedger(proto::StoreBackup& backup) {
  const std::string record_key = allocator::GetFleetRecordKey();
  std::string& record_value = FindOrAddValue(backup, record_key);
  CAPSULE_ASSIGN_OR_RETURN(auto record, ParseRecord<proto::FleetRecord>(record_key, record_value));
  record.set_halt_reason(kRestoreHaltReason);
  record.set_backup_unix_ms(backup.unix_time_ms());
  // The recovery registers the switches.
  record.set_bootstrapped(true);
  record.SerializeToString(&record_value);

  const std::string head_key = allocator::GetHeadKey();
  std::string& head_value = FindOrAddValue(backup, head_key);
  CAPSULE_ASSIGN_OR_RETURN(auto head, ParseRecord<proto::LedgerHead>(head_key, head_value));
  if (head_value.empty()) head.set_format_version(allocator::kLedgerFormatVersion);
  // Otherwise a replica could accept credentials before a leader has loaded the ledger.
  head.set_confirmation(proto::LedgerHead::CONFIRMATION_DENIED);
  head.clear_cold_start_renewal();
  head.SerializeToString(&head_value);
  return absl::OkStatus();
}

// A restored store has the history of its backup, however early that was saved.
absl::Status MarkHistoryAsUsed(proto::StoreBackup& backup) {
  for (proto::StoreBackup::Entry& entry : *backup.mutable_entries()) {
    if (entry.key() != kTenantLogKey) continue;
    CAPSULE_ASSIGN_OR_RETURN(auto record,
                             ParseRecord<proto::TenantLogRecord>(entry.key(), entry.value()));
    record.clear_is_unused();
    entry.set_value(record.SerializeAsString());
  }
  return absl::OkStatus();
}

absl::Status MakeUnconfirmedError(std::string_view state) {
  return MakeError(
      absl::StatusCode::kFailedPrecondition,
      "the ledger {}, so the store may lack acknowledged writes; see `capsule status`. "
      "No file was written",
      state);
}

// After a cold start a head keeps its old confirmation until the next election, so only its renewal
// shows that the switches have confirmed this store.
Task<absl::Status> WaitForConfirmation(store::StoreClient& store, std::string saved_value,
                                       TimePoint deadline) {
  using Head = proto::LedgerHead;
  const std::string key = allocator::GetHeadKey();
  while (Clock::now() < deadline) {
    CAPSULE_CO_ASSIGN_OR_RETURN(const auto value, co_await ReadKeyUntil(store, key, deadline));
    CAPSULE_CO_ASSIGN_OR_RETURN(const Head head, ParseRecord<Head>(key, value.value_or("")));
    if (head.confirmation() == Head::CONFIRMATION_DENIED) {
      co_return MakeUnconfirmedError("is halted");
    }
    if (value && *value != saved_value && head.confirmation() == Head::CONFIRMATION_GIVEN) {
      co_return absl::OkStatus();
    }
    co_await SleepFor(allocator::kRenewalInterval);
  }
  co_return MakeUnconfirmedError("has no leader or is waiting for its switches");
}

ResultTask<proto::StoreBackup> ReadStore(store::StoreClient& store) {
  absl::StatusOr<store::KeyRange> range = co_await ReadPrefixThroughLog(store, kKeyPrefix);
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
  if (backup.cell_count() > 1) {
    co_return absl::FailedPreconditionError(
        "the store has not been upgraded yet; save it with the release that runs the fleet");
  }
  co_return backup;
}

// Returns whether the ledger was confirmed in `backup` already.
ResultTask<bool> ConfirmLedger(store::StoreClient& store, const proto::StoreBackup& backup,
                               TimePoint deadline) {
  const auto entry =
      std::ranges::find(backup.entries(), allocator::GetHeadKey(), &proto::StoreBackup::Entry::key);
  const std::string value = entry == backup.entries().end() ? "" : entry->value();
  CAPSULE_CO_RETURN_IF_ERROR(co_await WaitForConfirmation(store, value, deadline));
  const absl::StatusOr<proto::LedgerHead> head = allocator::ParseHead(value);
  co_return head.ok() && head->confirmation() == proto::LedgerHead::CONFIRMATION_GIVEN;
}

// Any of today's members may have been replaced by the time of the restore.
Task<absl::Status> AddFormerMembers(store::StoreClient& store, const Fleet& fleet,
                                    proto::StoreBackup& backup) {
  if (fleet.external_etcd) co_return absl::OkStatus();
  const absl::StatusOr<store::KeyRange> range =
      co_await ReadPrefixThroughLog(store, store::kReplacedKeyPrefix);
  if (!range.ok()) co_return MakeStoreUnavailableError(range.status());
  std::set<std::string> keys;
  for (const store::KeyValue& entry : range->entries) keys.insert(entry.key);
  for (const AllocatorConfig& config : fleet.allocators) {
    keys.insert(store::kReplacedKeyPrefix + store::FormatUrl(config.etcd_peer_address));
  }
  for (const std::string& key : keys) backup.add_entries()->set_key(key);
  co_return absl::OkStatus();
}

absl::Status MakeStoreInUseError() {
  return absl::FailedPreconditionError(
      "--restore needs an empty store, and this one has other data. To keep that data, remove the "
      "option. To replace it, stop every allocator, move every data directory aside, and start "
      "them "
      "all with the same backup file");
}

// For a restored store: whether a recovery has ended the halt of the restore.
ResultTask<bool> IsRecovered(store::StoreClient& store) {
  const std::string key = allocator::GetFleetRecordKey();
  CAPSULE_CO_ASSIGN_OR_RETURN(const auto value,
                              co_await ReadKeyUntil(store, key, TimePoint::max()));
  CAPSULE_CO_ASSIGN_OR_RETURN(const auto record,
                              ParseRecord<proto::FleetRecord>(key, value.value_or("")));
  co_return record.halt_reason() != kRestoreHaltReason;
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
  format.set_cell_count(std::max(file.backup.cell_count(), 1U));
  format.set_backup_checksum(file.checksum);
  format.set_restored_entry_count(index);
  format.set_restoring(index < entries.size());
}

// Returns early when another replica is merging too. `format_value` is the stored format record.
Task<absl::Status> RunMergeStep(store::StoreClient& store, std::string format_value) {
  absl::StatusOr<store::KeyRange> range = co_await ReadPrefixThroughLog(store, kKeyPrefix);
  if (!range.ok()) co_return absl::OkStatus();
  migration::StoreContents contents;
  for (auto& [key, value] : range->entries) contents.emplace(std::move(key), std::move(value));
  if (contents[kFormatKey] != format_value) co_return absl::OkStatus();
  CAPSULE_CO_ASSIGN_OR_RETURN(const std::vector<store::Transaction> transactions,
                              migration::PlanMergeStep(contents));
  for (const store::Transaction& transaction : transactions) {
    const store::CommitResult result = co_await Commit(store, transaction);
    if (result.outcome != store::CommitOutcome::kCommitted) {
      co_await SleepFor(kRestorePollInterval);
      break;
    }
  }
  co_return absl::OkStatus();
}

// Returns the file that is still to be restored, or null.
ResultTask<const BackupFile*> SelectBackup(
    store::StoreClient& store, const proto::StoreFormat& format,
    const std::optional<absl::StatusOr<BackupFile>>& loaded_file) {
  if (!loaded_file) co_return nullptr;
  if (format.backup_checksum().empty() || format.restoring()) {
    CAPSULE_CO_RETURN_IF_ERROR(loaded_file->status());
    if (format.version() != 0 && (*loaded_file)->checksum != format.backup_checksum()) {
      co_return MakeStoreInUseError();
    }
    co_return &**loaded_file;
  }
  if (loaded_file->ok() && (*loaded_file)->checksum != format.backup_checksum()) {
    CAPSULE_CO_ASSIGN_OR_RETURN(const bool is_recovered, co_await IsRecovered(store));
    if (!is_recovered) co_return MakeStoreInUseError();
    spdlog::warn("store: ignoring --restore, because the store has been restored and is in use");
  }
  co_return nullptr;
}

}  // namespace

ResultTask<size_t> SaveBackup(store::StoreClient& store, const Fleet& fleet,
                              std::filesystem::path path) {
  proto::StoreBackup backup;
  for (bool is_confirmed = false; !is_confirmed;) {
    CAPSULE_CO_ASSIGN_OR_RETURN(backup, co_await ReadStore(store));
    CAPSULE_CO_ASSIGN_OR_RETURN(
        is_confirmed,
        co_await ConfirmLedger(store, backup, Clock::now() + kBackupConfirmationTimeout));
  }
  CAPSULE_CO_RETURN_IF_ERROR(co_await AddFormerMembers(store, fleet, backup));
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
  CAPSULE_RETURN_IF_ERROR(HaltLedger(file.backup));
  CAPSULE_RETURN_IF_ERROR(MarkHistoryAsUsed(file.backup));
  return file;
}

Task<absl::Status> InitializeStore(store::StoreClient& store,
                                   std::optional<absl::StatusOr<BackupFile>> loaded_file,
                                   std::function<ResultTask<bool>()> may_upgrade) {
  while (true) {
    const store::ReadResult value = co_await ReadKey(store, kFormatKey);
    if (!value.ok()) continue;
    CAPSULE_CO_ASSIGN_OR_RETURN(auto format,
                                ParseRecord<proto::StoreFormat>(kFormatKey, value->value_or("")));
    CAPSULE_CO_RETURN_IF_ERROR(CheckVersion("the store", format.version()));
    CAPSULE_CO_ASSIGN_OR_RETURN(const BackupFile* file,
                                co_await SelectBackup(store, format, loaded_file));
    if (format.restoring() && file == nullptr) {
      spdlog::info("store: waiting for a replica with --restore to finish the restore");
      co_await SleepFor(kRestorePollInterval);
      continue;
    }
    if (value->has_value() && format.version() < kFormatVersion) {
      const absl::StatusOr<bool> is_allowed = co_await may_upgrade();
      if (!absl::IsUnavailable(is_allowed.status()))
        CAPSULE_CO_RETURN_IF_ERROR(is_allowed.status());
      if (!is_allowed.value_or(false)) continue;
    }
    if (format.cell_count() > 1 && !format.restoring()) {
      spdlog::info("store: merging the ledgers of {} cells, step {} of {}", format.cell_count(),
                   format.merge_step() + 1, proto::StoreFormat::MergeStep_ARRAYSIZE);
      CAPSULE_CO_RETURN_IF_ERROR(co_await RunMergeStep(store, **value));
      continue;
    }
    if (format.version() == kFormatVersion && !format.restoring()) co_return absl::OkStatus();
    store::Transaction transaction{kFormatKey, *value, {}, {}};
    format.set_version(kFormatVersion);
    format.set_cell_count(1);
    if (file != nullptr) {
      AddRestoreBatch(*file, format, transaction);
    } else if (!value->has_value()) {
      transaction.puts.push_back(MakeFirstTenantLogRecord());
    }
    transaction.puts.push_back({kFormatKey, format.SerializeAsString()});
    co_await Commit(store, transaction);
  }
}

}  // namespace capsule::replica
