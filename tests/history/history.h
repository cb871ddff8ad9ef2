// The events of a history. This is all that the recorder and the checker share.
//
// Times are microseconds on the recorder's monotonic clock. An operation is one event that holds
// its invocation and its response.
#pragma once

#include <absl/status/statusor.h>

#include <cstdint>
#include <filesystem>
#include <limits>
#include <map>
#include <string>
#include <vector>

namespace capsule::history {

using Micros = int64_t;
inline constexpr Micros kNever = std::numeric_limits<Micros>::max() / 2;
inline constexpr Micros kMillisecond = 1000;

// A register allocation has two direct tables. A register is one row of the first table, across its
// arrays. The second table is bulk-loaded, so that freed blocks hold words that are not zero.
inline constexpr uint32_t kRegisterArrayCount = 3;
inline constexpr uint32_t kFillArrayCount = 2;
inline constexpr uint32_t kRegisterCount = 6;
inline constexpr uint32_t kRegisterRowStride = 47;

// Every write has a unique value. The stored word also encodes its array and row. Value 0 is the
// initial state.
inline constexpr uint32_t kValueShift = 24;
inline constexpr uint32_t kArrayShift = 20;
constexpr uint64_t MakeWord(uint64_t value, uint32_t array, uint32_t row) {
  return value == 0 ? 0 : (value << kValueShift) + (uint64_t{array} << kArrayShift) + row;
}

struct Header {
  uint32_t format = 4;
  std::string scenario{};
  uint64_t seed = 0;
  // False when the recorder did not control the fleet. Checks that need fault times are skipped.
  bool has_faults = true;
  uint32_t allocator_count = 0;
  std::map<uint32_t, uint32_t> switch_cells{};
  // Of each tenant. 0: unlimited.
  uint64_t quota_words = 0;
  // An unrecorded tenant made expensive requests, and no node had a fault.
  bool has_expensive_tenant = false;
  // The fleet was large and full enough for the leader to move allocations by itself.
  bool has_consolidation = false;
  // The history has not tested its scenario if one of these statistics of the report is 0.
  std::vector<std::string> required_statistics{"register_operations", "acknowledged_calls",
                                               "listings"};
};

enum class CapsuleKind : uint8_t {
  kRead,
  // Writes `value` to a register and returns the previous words.
  kSwap,
  // Reads any row of the fill table, in range or not.
  kScan,
  // A swap with the token or the tenant ID of another allocation.
  kForged,
  // `row` is the key, and a get returns one word: the value.
  kCacheGet,
  kCachePut,
};

enum class Effect : uint8_t { kExecuted, kFaulted, kNotExecuted, kUnknown };

struct Capsule {
  // kRawClient bypasses the client library.
  uint32_t client = 0;
  CapsuleKind kind = CapsuleKind::kRead;
  uint64_t allocation = 0;
  uint32_t epoch = 0;
  uint32_t row = 0;
  uint64_t value = 0;
  // A hash of the token. For a library client, the token that its handle had up to 10 ms earlier.
  uint64_t token = 0;
  Micros invoked = 0;
  Micros completed = kNever;
  Effect effect = Effect::kUnknown;
  // The name of the library's outcome, or of the reply status for the raw client.
  std::string status{};
  uint32_t reply_epoch = 0;
  uint32_t version = 0;
  std::vector<uint64_t> words{};

  // The origin answered without a switch, so the answer belongs to no epoch.
  bool IsDirectCacheRead() const { return kind == CapsuleKind::kCacheGet && status == "bypassed"; }
};
inline constexpr uint32_t kRawClient = 0;

// The allocator's record of an allocation, as received at `time`.
struct Record {
  Micros time = 0;
  uint64_t allocation = 0;
  std::string name{};
  uint64_t revision = 0;
  uint32_t epoch = 0;
  uint32_t version = 0;
  std::string state{};
  uint32_t switch_id = 0;
  uint32_t destination_id = 0;
  std::vector<uint32_t> row_counts{};
  std::vector<uint32_t> blocks{};

  bool IsInstalled() const {
    return state == "serving" || state == "resizing" || state == "moving";
  }
};

// `row_count` consecutive rows that hold first_word, first_word + 1, and so on.
struct WordRun {
  uint32_t array = 0;
  uint32_t row = 0;
  uint32_t row_count = 0;
  uint64_t first_word = 0;

  bool operator==(const WordRun&) const = default;
};

// The call may take effect at any later time, or never.
inline bool IsUnknownOutcome(const std::string& status) {
  return status == "UNAVAILABLE" || status == "DEADLINE_EXCEEDED" || status == "UNKNOWN";
}

// The call has changed nothing and never will.
inline bool IsRefusal(const std::string& status) {
  return status == "RESOURCE_EXHAUSTED" || status == "DATA_LOSS" || status == "INVALID_ARGUMENT" ||
         status == "CANCELLED";
}

enum class CallKind : uint8_t {
  kCreate,
  kResize,
  kMove,
  // Revokes the token whose hash is `value`, at once.
  kRotate,
  kDelete,
  kSnapshot,
  // Loads `value` into the fill table.
  kLoad,
  // A get, snapshot or delete with the credential of another tenant.
  kForeign,
};

// A control call with all of its retries. The calls for one allocation are sequential, except
// kForeign. The status UNAVAILABLE means that the recorder gave up.
struct Call {
  CallKind kind = CallKind::kCreate;
  std::string request_id{};
  // The request ID already had a definite answer.
  bool is_repeat = false;
  uint64_t allocation = 0;
  // Of a create. Unique.
  std::string name{};
  uint32_t epoch = 0;
  uint64_t value = 0;
  std::vector<uint32_t> row_counts{};
  Micros invoked = 0;
  Micros completed = 0;
  std::string status{};
  std::string message{};
  // A snapshot fills only its epoch, version and row counts.
  Record result{};
  // Every word of a snapshot that is not zero.
  std::vector<WordRun> runs{};
  uint32_t tenant = 0;
  // Of a create or resize: the words of the allocation's blocks, and how long it may wait for
  // memory.
  uint64_t word_count = 0;
  Micros queue_timeout = 0;
  // The answer to a cancellation that was sent during the call. Empty if none was sent.
  std::string cancellation_status{};

  bool IsOk() const { return status == "OK"; }
};

// A memory command or a swap capsule, on an allocation of one word.
struct MemoryOperation {
  // Empty for a capsule. A later operation with the same ID is a repeat.
  std::string request_id{};
  uint64_t allocation = 0;
  uint32_t epoch = 0;
  // A command reads with a snapshot. It writes 0 with a clear, and a unique value with a load.
  bool reads = true;
  bool writes = true;
  uint64_t written = 0;
  Micros invoked = 0;
  Micros completed = 0;
  // For a capsule: OK, UNKNOWN, or CANCELLED if it was not executed.
  std::string status{};
  uint64_t observed = 0;
};

enum class TenantCallKind : uint8_t {
  // With `value` as both the quota and the rate limit.
  kCreate,
  kSetQuota,
  kSetRate,
  kRotate,
  kDelete,
  // One name of a tenant list. The status NOT_FOUND means that the list lacks it.
  kList,
  // Any call with the credential whose hash is `value`.
  kAuthenticate,
};

struct TenantRecord {
  uint64_t id = 0;
  uint64_t quota_words = 0;
  uint64_t max_packets_per_s = 0;
  // A hash. 0 in a list.
  uint64_t credential = 0;

  auto operator<=>(const TenantRecord&) const = default;
};

// The calls for one name may be concurrent.
struct TenantCall {
  TenantCallKind kind = TenantCallKind::kCreate;
  std::string name{};
  uint64_t value = 0;
  Micros invoked = 0;
  Micros completed = 0;
  std::string status{};
  TenantRecord result{};

  bool IsOk() const { return status == "OK"; }
};

// A successful list call to one allocator replica.
struct Listing {
  uint32_t replica = 0;
  Micros invoked = 0;
  Micros completed = 0;
  std::vector<Record> records{};
};

// A notice from the client library, or the kind "opened" when a client opens a handle.
struct ClientNotice {
  Micros time = 0;
  uint32_t client = 0;
  uint64_t allocation = 0;
  std::string kind{};
  uint32_t epoch = 0;
  std::string reason{};
};

struct Fault {
  // As in FaultStep.
  std::string kind{};
  bool is_switch = true;
  uint32_t node_id = 0;
  // The fault takes effect between `started` and `injected`.
  Micros started = 0;
  Micros injected = 0;
  Micros recovered = 0;
  // When the launcher next found the whole fleet ready.
  Micros ready = kNever;
  // The fault ends between `recovery_started` and `recovered`.
  Micros recovery_started = 0;
};

// What the network did to datagrams during the whole history. A delay is a drop and a copy.
struct DatagramFaultCounts {
  int64_t copied_count = 0;
  int64_t dropped_count = 0;
};

// The operator drains a switch, sees it empty and adds it again.
struct Drain {
  uint32_t switch_id = 0;
  Micros invoked = 0;
  Micros acknowledged = 0;
  // When the fleet status first showed no allocation on the switch.
  Micros emptied = kNever;
  // The invocation of the call that ends the drain.
  Micros ended = 0;
};

enum class StallKind : uint8_t {
  // A sleeping thread of the recorder woke late.
  kScheduler,
  // An fsync of the recorder was slow.
  kDisk,
  // The event loop of an allocator was runnable and waited for a CPU.
  kAllocator,
};

struct Stall {
  StallKind kind = StallKind::kScheduler;
  Micros started = 0;
  Micros ended = 0;
};

// A UDP round trip between two threads of the recorder: what the machine alone adds to a capsule.
struct Echo {
  Micros invoked = 0;
  Micros completed = 0;
};

// The last event. Its absence means that the history is truncated.
struct Summary {
  // From `capsule verify`, node exits, readiness and the final reads.
  std::vector<std::string> problems{};
};

struct History {
  Header header{};
  std::vector<Fault> faults{};
  std::vector<DatagramFaultCounts> datagram_faults{};
  std::vector<Drain> drains{};
  std::vector<Stall> stalls{};
  std::vector<Echo> echoes{};
  std::vector<ClientNotice> notices{};
  // From the watch stream.
  std::vector<Record> records{};
  std::vector<Call> calls{};
  std::vector<TenantCall> tenant_calls{};
  std::vector<MemoryOperation> memory_operations{};
  std::vector<Listing> listings{};
  std::vector<Capsule> capsules{};
  Summary summary{};
};

// The file has one event on each line: the name of its type, a space and a JSON object.
absl::Status WriteHistory(const History& history, const std::filesystem::path& path);
absl::StatusOr<History> ReadHistory(const std::filesystem::path& path);

// The JSON object of an event, for the description of a violation.
template <typename Event>
std::string FormatEvent(const Event& event);

}  // namespace capsule::history
