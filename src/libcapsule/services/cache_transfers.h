// The values over kMaxCapsuleValueBytes that are on their way between clients and an origin.
// See journal/cache-transfer-queue.md.
#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <deque>
#include <string>
#include <tuple>
#include <vector>

#include "services/cache_miss.h"
#include "services/cache_origin_io.h"

namespace capsule::services {

// Holds up to kMaxTransferBytes. Beyond that, new transfers replace the downloads that are complete
// or that no client has begun, or else wait in the order of their arrival. A transfer ends when its
// client has sent no part for kTransferTimeoutCount timeouts, or when it blocks the waiting ones
// and no part of any transfer has arrived for kTransferIdleTimeout. Not thread-safe.
class CacheTransfers {
 public:
  // `io` must outlive it. `generation` makes the IDs differ from those of the cache's other
  // origins.
  CacheTransfers(OriginIo& io, Word generation) : io_(io), id_counter_(MixWord(generation)) {}

  // Returns the ID by which the client of `miss` fetches `value`. Without room no copy is kept, and
  // the client's first part waits for room and then makes it read again.
  Word AddDownload(const CacheMiss& miss, std::string_view value, TimePoint now);
  // For a read whose answer is not a large value: frees the room that is reserved for it, if any.
  void CancelRefetch(const CacheMiss& miss, TimePoint now) {
    if (MayBeRefetch(miss) && ReleaseRefetchRoom(miss)) [[unlikely]] {
      AdmitWaitingTransfers(now);
    }
  }
  // Ends a transfer and returns its value, unless a part is missing.
  std::optional<std::string> TakeUpload(Word id);
  // Answers a forward for which IsCachePart is true. Returns false if it is malformed.
  bool HandlePart(const Forward& forward);
  // Also answers every part that waits.
  void Maintain(TimePoint now);

 private:
  enum class State : uint8_t {
    // The only state without room.
    kWaiting,
    // No part has arrived since it got room.
    kReserved,
    // A download whose client reads the key again. The answer to that read ends it.
    kRefetching,
    // A download that may never be requested, as by the caller of SubmitRead.
    kOffered,
    kActive,
  };
  struct Transfer {
    // Allocates `value` and `is_transferred`.
    void Start(State new_state);

    State state = State::kWaiting;
    bool is_upload = false;
    size_t byte_count = 0;
    Address client{};
    // Later transfers have higher numbers.
    uint64_t sequence_number = 0;
    // Of its last part or reply.
    TimePoint use_time{};
    TimePoint expiry_time{};
    // While it waits: a part whose reply is delayed, which paces the client and wakes it.
    std::optional<ReplyTarget> held_part{};
    std::string value{};
    // By part.
    std::vector<bool> is_transferred{};
    size_t missing_count = 0;
  };
  // The client's IP and port, and the ID.
  using RefetchKey = std::tuple<uint32_t, uint16_t, Word>;

  static RefetchKey MakeRefetchKey(Address client, Word id) { return {client.ip, client.port, id}; }
  // Only the switch's words tell a refetch from the client's other reads of the key.
  static bool MayBeRefetch(const CacheMiss& miss) {
    return miss.source != CacheMiss::Source::kSwitch ||
           miss.words[kMissState] == kMissingChunkState;
  }
  // Frees the room that is reserved for the client and the key of `miss`, or returns false.
  bool ReleaseRefetchRoom(const CacheMiss& miss);
  void HoldPart(Transfer& transfer, const ReplyTarget& target);
  void AnswerHeldPart(Transfer& transfer, TimePoint now);
  void RequestRefetch(Word id, Transfer& transfer, const ReplyTarget& target, TimePoint now);
  void TransferPart(Transfer& transfer, const Forward& forward, TimePoint now);
  // Gives room to the waiting transfers until one does not fit.
  void AdmitWaitingTransfers(TimePoint now);
  // Returns whether `byte_count` more bytes fit.
  bool MakeRoom(size_t byte_count);
  // Removes the older half of those in State::kOffered. Returns false if there is none.
  bool RemoveOfferedDownloads();
  void RemoveTransfers(absl::FunctionRef<bool(const Transfer&)> should_remove);
  // Precedes the removal from transfers_.
  void ReleaseRoom(Word id, const Transfer& transfer);

  OriginIo& io_;
  Word id_counter_;
  absl::flat_hash_map<Word, Transfer> transfers_;
  // Oldest first. It also has the IDs of transfers that have been removed.
  std::deque<Word> waiting_ids_;
  // Of those in State::kRefetching.
  absl::btree_set<RefetchKey> refetch_keys_;
  size_t byte_count_ = 0;
  uint64_t added_count_ = 0;
  // Of the last part that was transferred.
  TimePoint progress_time_;
  // False only if no download is complete or in State::kOffered.
  bool may_replace_downloads_ = false;
};

}  // namespace capsule::services
