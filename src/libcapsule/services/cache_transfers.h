// The values over kMaxCapsuleValueBytes that are on their way between clients and an origin.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <string>
#include <vector>

#include "services/cache_origin_io.h"

namespace capsule::services {

// A transfer ends when its client has sent no part for the client's timeout. Beyond
// kMaxTransferBytes, new ones replace the downloads that no client has begun, or else are refused.
// Not thread-safe.
class CacheTransfers {
 public:
  // `generation` makes the IDs differ from those of the other origins of the cache.
  explicit CacheTransfers(Word generation) : next_id_(MixWord(generation)) {}

  // Keeps a copy of `value` for a client to fetch, and returns the transfer's ID.
  absl::StatusOr<Word> AddDownload(std::string_view value, Duration timeout, TimePoint now);
  // Ends a transfer and returns its value, unless a part is missing.
  std::optional<std::string> TakeUpload(Word id);
  // Answers a forward for which IsCachePart is true. Returns false if it is malformed.
  bool HandlePart(const Forward& forward, OriginIo& io);
  void RemoveExpiredTransfers(TimePoint now);

 private:
  struct Transfer {
    std::string value;
    // By part.
    std::vector<bool> is_transferred;
    size_t missing_count = 0;
    bool is_upload = false;
    TimePoint expiry_time{};
    // Later transfers have higher numbers.
    uint64_t sequence_number = 0;
  };

  absl::StatusOr<Transfer*> AddTransfer(Word id, size_t byte_count, bool is_upload, TimePoint now);
  // Removes the older half of the downloads of which no part has been requested. Returns false if
  // there is none.
  bool RemoveUnrequestedDownloads();
  void RemoveTransfers(absl::FunctionRef<bool(const Transfer&)> should_remove);

  Word next_id_;
  absl::flat_hash_map<Word, Transfer> transfers_;
  size_t byte_count_ = 0;
  uint64_t added_count_ = 0;
};

}  // namespace capsule::services
