// What an Authority asks its caller to do. Effects may be performed in any order: a message or
// response that depends on a write is emitted only after the store has confirmed that write.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "capsule/address.h"
#include "capsule/ledger.pb.h"

namespace capsule::allocator {

// Chosen by the caller of Authority::HandleRequest, and unique among its unanswered requests.
using RequestHandle = uint64_t;

struct KeyValue {
  std::string key;
  std::string value;
};

// A linearizable read of `key`, or of every key that starts with it, at one store revision.
struct StoreRead {
  uint64_t call_id = 0;
  std::string key;
  // A prefix read loads the whole ledger, up to tens of MiB, and needs a timeout of seconds.
  bool is_prefix = false;
  // For one key only: the read need not be linearizable, and may return any earlier value.
  bool allows_stale = false;
};

// One atomic transaction: if `compare_key` has `expected_value`, apply `puts` and `deletes`;
// otherwise read `compare_key`. It has fewer than 1,024 operations on distinct keys, under 1.5 MiB.
struct StoreWrite {
  uint64_t call_id = 0;
  std::string compare_key;
  // Absent: the key must not exist.
  std::optional<std::string> expected_value;
  std::vector<KeyValue> puts;
  std::vector<std::string> deletes;
};

// Gets a result with the puts below `prefix` for each transaction after `revision`, in order. It
// may fall silent, and ends with any other outcome than kOk: kConflict if the store no longer has
// those transactions. It replaces the last watch. With a `call_id` of 0 it only ends that.
struct StoreWatch {
  uint64_t call_id = 0;
  std::string prefix;
  int64_t revision = 0;
};

// Every StoreRead and StoreWrite must get exactly one result.
struct StoreResult {
  enum class Outcome {
    kOk,
    // The comparison of a write failed.
    kConflict,
    // Timeout or any other error. A write may have been applied, or may be applied later. The
    // Authority repeats the call at its next tick.
    kUnknown,
  };
  uint64_t call_id = 0;
  Outcome outcome = Outcome::kUnknown;
  // A read: the keys found. A conflict: `compare_key`, if it exists.
  std::vector<KeyValue> entries;
  // Of a prefix read or a watch.
  int64_t revision = 0;
};

// A probe is a datagram and everything else goes over a stream. The caller sets `message.sender`.
// The placements of a Configure are already serialized: they appear once the message is parsed.
struct OutgoingMessage {
  Address node_address;
  proto::NodeMessage message;
  // Of a Configure, and valid for the other commands to that switch until the next one. Modulo the
  // number of replicas, any value but 0 selects one of the other replicas, which relays a further
  // copy and returns the switch's answers with their `sender` unchanged.
  uint32_t route_number = 0;
};

struct Response {
  RequestHandle handle = 0;
  proto::LedgerResponse response;
};

struct Effects {
  std::vector<StoreRead> store_reads;
  std::vector<StoreWrite> store_writes;
  std::optional<StoreWatch> store_watch;
  std::vector<OutgoingMessage> node_messages;
  // For Authority::HandleHeadAnnouncement on the other replicas. May be dropped.
  std::vector<proto::HeadAnnouncement> head_announcements;
  std::vector<Response> responses;
  // Committed changes, in order, for every replica's watchers.
  std::vector<proto::ChangeBatch> change_batches;
  // For the log: elections, failures, fencing, drains, halts.
  std::vector<proto::FleetEvent> events;
  // A job has work left. The caller takes the effects again after the events that already wait.
  bool needs_turn = false;
};

}  // namespace capsule::allocator
