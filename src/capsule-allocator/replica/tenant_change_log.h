// Copies of the changed tenant records in the memory of some switches.
//
// A restored or rolled-back store brings back deleted tenants, lifts suspensions and lacks new
// tenants. A recovery undoes that with the copies. They have a MAC under the credential key, so a
// switch can lose an entry but cannot forge one. Every switch is told who holds the copies, so that
// a recovery knows whose answers it needs.
//
// A recovery trusts the newest announcement that it hears of, which need not be the last one sent.
// So the leader stores each set of holders before it refills them, and a change needs a copy in
// every stored set. The leader removes a set once one of its members has a newer announcement: a
// recovery that needs that member's answer then hears of it.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "replica/fleet_clock.h"
#include "replica/ledger_router.h"
#include "replica/store_tasks.h"
#include "replica/tenant_log_record.h"
#include "replica/unfiltered_logs.h"

namespace capsule::replica {

// The stored records, by tenant name.
ResultTask<std::map<std::string, proto::TenantRecord>> ReadTenantRecords(store::StoreClient& store);

// Main thread only.
class TenantChangeLog {
 public:
  // By tenant name.
  using Records = std::map<std::string, proto::TenantRecord>;

  TenantChangeLog(const Fleet& fleet, const AllocatorSecrets& secrets, const ReplicaBus& bus,
                  const LedgerHost& host, LedgerRouter& router, store::StoreClient& store)
      : fleet_(fleet), secrets_(secrets), bus_(bus), host_(host), router_(router), store_(store) {}

  // Sends the committed `record`. Returns once a holder of each stored set that a recovery would
  // trust has it, and its loss from the store would be noticed.
  Task<absl::Status> Append(std::string name, proto::TenantRecord record, TimePoint deadline);

  // Thread-safe.
  void RecordHeartbeat(Address sender, const proto::Heartbeat& heartbeat) {
    unfiltered_logs_.RecordHeartbeat(sender, heartbeat);
  }

  // Takes a switch's confirmation, or passes it on to the replica that waits for it.
  void HandleLog(Address sender, const proto::TenantLog& log);
  // Takes a switch's answer to the read of an Append.
  void ConfirmAppend(Address sender, const proto::TenantLog& log);

  // Returns the authentic entries. With a `history_id`, it skips those that name another.
  std::vector<proto::TenantLogEntry> ParseEntries(const proto::TenantLog& log,
                                                  std::optional<uint64_t> history_id) const;

  // While this replica leads a confirmed ledger, sends the stored records to each holder that
  // is new or has restarted, and announces the holders once one of them has all. Repeats both
  // until each recipient has confirmed them.
  Task<void> RefillForever(FleetClock& clock);

 private:
  // A switch that gets the copies.
  struct Holder {
    uint32_t switch_id = 0;
    Address node_address;
    uint64_t incarnation = 0;

    auto operator<=>(const Holder&) const = default;
  };
  using Holders = std::set<Holder>;

  struct Selection {
    // Registered switches that are up, evenly spaced and so in different racks.
    Holders holders;
    // Empty if `holders` is a guess from the fleet file.
    std::vector<std::string> registered_node_addresses;

    bool operator==(const Selection&) const = default;
  };

  struct PendingAppend {
    proto::TenantLogEntry entry;
    proto::NodeMessage entry_message;
    std::set<Address> confirmed_addresses;
  };

  struct Recipients {
    // The selected holders and those of `required_sets`.
    HolderSet holders;
    // A member of each must confirm its copy.
    std::vector<HolderSet> required_sets;
    uint64_t history_id = 0;
  };

  struct Refill {
    // The holders that have not confirmed `entry_messages`.
    Holders unfilled;
    uint64_t call_id = 0;
    std::vector<proto::NodeMessage> entry_messages;
    // A holder has confirmed the stored records since the holders last changed.
    bool is_confirmed = false;
  };

  struct Announcement {
    uint64_t term = 0;
    uint64_t number = 0;
    uint64_t call_id = 0;
    std::set<Address> unconfirmed_addresses;
    std::set<Address> registered_addresses;
    HolderSet holders;
  };

  uint64_t MakeCallId() { return ++call_count_ << 32 | bus_.own_id(); }
  // Sends the entry and the read of it once. FAILED_PRECONDITION: another attempt may succeed.
  Task<absl::Status> TryAppend(uint64_t call_id, bool is_repeat, TimePoint deadline);
  ResultTask<Recipients> ChooseRecipients();
  Task<Selection> ChooseHolders();
  static HolderSet MakeHolderSet(const Holders& holders);
  void StartRefill(const Holders& former_holders, const Holders& holders);
  // Sends to `refill_.unfilled`, and waits briefly for the first confirmation.
  Task<absl::Status> SendStoredRecords();
  void ConfirmRefill(Address sender, const proto::TenantLog& log);
  void StartAnnouncement(const Selection& selection, uint64_t term);
  // Sends to `announcement_.unconfirmed_addresses`.
  Task<void> SendAnnouncement(Selection selection, FleetClock& clock);
  // Requires that `announcement_` names the set that was added last.
  Task<void> RemoveObsoleteSets();
  proto::NodeMessage MakeEntryMessage(const proto::TenantLogEntry& entry) const;
  void SendToHolders(const proto::NodeMessage& message, const Holders& holders) const;
  std::string ComputeEntryMac(std::string_view body) const;

  const Fleet& fleet_;
  const AllocatorSecrets& secrets_;
  const ReplicaBus& bus_;
  const LedgerHost& host_;
  LedgerRouter& router_;
  store::StoreClient& store_;
  UnfilteredLogs unfiltered_logs_;
  SharedRead<absl::StatusOr<Recipients>> recipient_read_;
  // By call ID, whose low 32 bits are the ID of this replica.
  std::map<uint64_t, PendingAppend> appends_;
  // As this leader has last written or read it.
  proto::TenantLogRecord log_record_;
  Refill refill_;
  Announcement announcement_;
  uint64_t call_count_ = 0;
  uint64_t announcement_count_ = 0;
};

}  // namespace capsule::replica
