// One exchange with the origin that reads the items of several lookups. It does no I/O.
#pragma once

#include <absl/status/statusor.h>

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "memcached/item_cache.h"

namespace capsule::memcached {

// The request is a gets or gats, whose reply names the key of each item; a meta get or `me` for the
// lifetime of each item that is to be cached; and a no-op. An origin that refuses a read drops all
// replies that it has not sent, and the no-op makes it send them, so no other exchange loses any.
class OriginRead {
 public:
  // A non-empty `exptime` also touches the items.
  explicit OriginRead(std::string_view exptime = {}) : exptime_(exptime) {}

  void AddLookup(Lookup& lookup);
  size_t GetLookupCount() const { return entries_.size(); }
  void AppendRequest(std::string& output) const;

  // `input` starts with `line`. Returns the size of that line with its data, or 0 if the data is
  // incomplete. After an error, the position in the connection's replies is unknown.
  absl::StatusOr<size_t> ParseReply(std::string_view line, std::string_view input);
  bool IsComplete() const { return phase_ == Phase::kComplete; }

  // Passes the results to the sessions. If the origin refused a read of several commands, returns
  // a read for each of them instead, because only some may be at fault.
  std::vector<OriginRead> DeliverResults(ItemCache& cache, Statistics& statistics) const;
  void FailLookups(const absl::Status& status) const;

 private:
  enum class Phase : uint8_t { kItems, kLifetimes, kComplete };
  struct Metadata {
    uint64_t cas = 0;
    // Negative if the item never expires.
    int64_t ttl_s = 0;
    bool has_recache_token = false;
  };
  struct Entry {
    Lookup* lookup = nullptr;
    // Absent unless the meta command found an item.
    std::optional<Metadata> metadata{};
  };

  absl::StatusOr<size_t> ParseItem(std::string_view line, std::string_view input);
  absl::Status ParseLifetime(std::string_view line);
  std::vector<OriginRead> SplitByCommand() const;
  static void DeliverItem(const Entry& entry, ItemCache& cache, Statistics& statistics);

  std::string_view exptime_;
  std::vector<Entry> entries_;
  Phase phase_ = Phase::kItems;
  // The first entry that the current phase has not passed.
  size_t next_index_ = 0;
  // The origin's error line, if it refused the read.
  std::string refusal_;
};

}  // namespace capsule::memcached
