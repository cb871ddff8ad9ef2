#include "memcached/origin_read.h"

#include "base/status.h"
#include "memcached/command.h"
#include "memcached/session.h"

namespace capsule::memcached {
namespace {

// Parses a token such as "c5" or "cas=5".
template <typename Integer>
std::optional<Integer> TakeMetaFlag(std::string_view& line, std::string_view flag) {
  const std::string_view token = TakeToken(line);
  return token.starts_with(flag) ? ParseInteger<Integer>(token.substr(flag.size())) : std::nullopt;
}

void RecordLifetimeRead(const Lookup& lookup, bool is_hit, Statistics& statistics) {
  if (!lookup.is_admitted) return;
  if (lookup.may_be_stale) return statistics.Add(kOwnMetaDebugs, 1);
  statistics.RecordOwnGet(is_hit);
}

}  // namespace

void OriginRead::AddLookup(Lookup& lookup) {
  lookup.header.exists = 0;
  lookup.session->StoreItem(lookup, "");
  entries_.push_back({&lookup});
}

void OriginRead::AppendRequest(std::string& output) const {
  output.append(exptime_.empty() ? "gets" : "gats ").append(exptime_);
  for (const Entry& entry : entries_) output.append(" ").append(entry.lookup->key);
  output.append("\r\n");
  for (const Entry& entry : entries_) {
    if (!entry.lookup->is_admitted) continue;
    if (entry.lookup->may_be_stale) {
      output.append("me ").append(entry.lookup->key).append("\r\n");
      continue;
    }
    // With the value, the reply is malformed if the origin lacks the memory to load it from disk.
    output.append("mg ").append(entry.lookup->key).append(" c t u\r\n");
  }
  output.append("mn\r\n");
}

absl::StatusOr<size_t> OriginRead::ParseReply(std::string_view line, std::string_view input) {
  // memcached 1.6.40 ends an error with two line endings.
  if (line == "\r\n" && !refusal_.empty()) return line.size();
  if (phase_ == Phase::kLifetimes) {
    CAPSULE_RETURN_IF_ERROR(ParseLifetime(line));
    return line.size();
  }
  if (line.starts_with("SERVER_ERROR ") || line.starts_with("CLIENT_ERROR ")) {
    refusal_ = line;
  } else if (line != "END\r\n") {
    return ParseItem(line, input);
  }
  phase_ = Phase::kLifetimes;
  next_index_ = 0;
  return line.size();
}

absl::StatusOr<size_t> OriginRead::ParseItem(std::string_view line, std::string_view input) {
  std::string_view fields = line.substr(0, line.size() - 2);
  const std::string_view code = TakeToken(fields);
  const std::string_view key = TakeToken(fields);
  const auto flags = ParseInteger<uint32_t>(TakeToken(fields));
  const auto data_size = ParseInteger<uint32_t>(TakeToken(fields));
  const auto cas = ParseInteger<uint64_t>(TakeToken(fields));
  while (next_index_ < entries_.size() && entries_[next_index_].lookup->key != key) ++next_index_;
  if (code != "VALUE" || !flags || !data_size || !cas || next_index_ == entries_.size()) {
    return MakeMismatchError();
  }
  CAPSULE_ASSIGN_OR_RETURN(const size_t reply_size, FindDataEnd(input, line.size(), *data_size));
  if (reply_size == 0) return 0;
  Lookup& lookup = *entries_[next_index_++].lookup;
  lookup.header.exists = 1;
  lookup.header.flags = *flags;
  lookup.header.cas = *cas;
  lookup.session->StoreItem(lookup, input.substr(line.size(), *data_size));
  return reply_size;
}

absl::Status OriginRead::ParseLifetime(std::string_view line) {
  while (next_index_ < entries_.size() && !entries_[next_index_].lookup->is_admitted) ++next_index_;
  if (next_index_ == entries_.size()) {
    if (line != "MN\r\n") return MakeMismatchError();
    phase_ = Phase::kComplete;
    return absl::OkStatus();
  }
  Entry& entry = entries_[next_index_++];
  if (line == "EN\r\n") return absl::OkStatus();
  std::string_view fields = line.substr(0, line.size() - 2);
  const std::string_view code = TakeToken(fields);
  // The item has too many references.
  if (code == "SERVER_ERROR") {
    entry.lookup->is_admitted = false;
    return absl::OkStatus();
  }
  if (entry.lookup->may_be_stale) {
    // The key, which may be in base64.
    TakeToken(fields);
    const auto ttl_s = TakeMetaFlag<int32_t>(fields, "exp=");
    TakeToken(fields);
    const auto cas = TakeMetaFlag<uint64_t>(fields, "cas=");
    if (code != "ME" || !cas || !ttl_s) return MakeMismatchError();
    // memcached 1.6.18 negates the lifetime.
    entry.metadata = {*cas, *ttl_s == -1 ? -1 : std::abs(int64_t{*ttl_s})};
    return absl::OkStatus();
  }
  const auto cas = TakeMetaFlag<uint64_t>(fields, "c");
  const auto ttl_s = TakeMetaFlag<int64_t>(fields, "t");
  // "OK" is the code of an origin with meta_response_old.
  if ((code != "HD" && code != "OK") || !cas || !ttl_s) return MakeMismatchError();
  // The origin computes an unsigned difference, which wraps if the item expires during the call.
  entry.metadata = {*cas, *ttl_s > INT32_MAX ? 0 : *ttl_s,
                    fields.find(" W") != std::string_view::npos};
  return absl::OkStatus();
}

std::vector<OriginRead> OriginRead::DeliverResults(ItemCache& cache, Statistics& statistics) const {
  if (refusal_.empty()) {
    for (const Entry& entry : entries_) DeliverItem(entry, cache, statistics);
    return {};
  }
  for (const auto& [lookup, metadata] : entries_) {
    RecordLifetimeRead(*lookup, metadata.has_value(), statistics);
    cache.CancelFill(*lookup);
    if (metadata && metadata->has_recache_token) {
      lookup->session->ReturnRecacheToken(*lookup, metadata->cas);
    }
  }
  if (std::vector<OriginRead> reads = SplitByCommand(); reads.size() > 1) return reads;
  for (const Entry& entry : entries_) entry.lookup->session->RefuseLookup(*entry.lookup, refusal_);
  return {};
}

void OriginRead::DeliverItem(const Entry& entry, ItemCache& cache, Statistics& statistics) {
  const auto& [lookup, metadata] = entry;
  Session& session = *lookup->session;
  const bool exists = lookup->header.exists != 0;
  RecordLifetimeRead(*lookup, metadata.has_value(), statistics);
  if (metadata && metadata->has_recache_token) {
    cache.CancelFill(*lookup);
    session.ReturnRecacheToken(*lookup, metadata->cas);
    // That changes the cas value.
    statistics.RecordOwnGet(exists);
    return session.ReadFromOrigin(*lookup);
  }
  const bool is_same_item = metadata ? exists && metadata->cas == lookup->header.cas : !exists;
  const bool may_expire =
      lookup->is_admitted && lookup->may_be_stale && metadata && metadata->ttl_s < 0;
  if (!is_same_item || (may_expire && !cache.ConfirmNoExpiry(*lookup))) cache.CancelFill(*lookup);
  cache.Fill(*lookup, session.GetItem(*lookup), metadata ? metadata->ttl_s : -1);
  session.CompleteRequest();
}

std::vector<OriginRead> OriginRead::SplitByCommand() const {
  std::vector<OriginRead> reads;
  const Lookup* previous = nullptr;
  for (const Entry& entry : entries_) {
    if (previous == nullptr || previous->command != entry.lookup->command) {
      reads.emplace_back(exptime_);
    }
    reads.back().AddLookup(*entry.lookup);
    previous = entry.lookup;
  }
  return reads;
}

void OriginRead::FailLookups(const absl::Status& status) const {
  for (const Entry& entry : entries_) entry.lookup->session->FailRequest(status);
}

}  // namespace capsule::memcached
