#include "services/cache_transfers.h"

#include <algorithm>

#include "client_limits/limits.h"

namespace capsule::services {
namespace {

constexpr Word kIdCounterMask = (Word{1} << 48) - 1;

// A part does not name its key, so the high bits of the ID relate it to the key's next read.
Word MakeDownloadId(const CacheKey& key, Word counter) {
  return (MixWord(key.hash) & ~kIdCounterMask) | (counter & kIdCounterMask);
}

}  // namespace

void CacheTransfers::Transfer::Start(State new_state) {
  state = new_state;
  value.resize(byte_count);
  missing_count = CountParts(byte_count);
  is_transferred.resize(missing_count);
}

Word CacheTransfers::AddDownload(const CacheMiss& miss, std::string_view value, TimePoint now) {
  // Clients choose the IDs of uploads.
  while (transfers_.contains(MakeDownloadId(miss.key, ++id_counter_))) {
  }
  const Word id = MakeDownloadId(miss.key, id_counter_);
  // A refetch has waited already, even if the value's size has changed since.
  const bool has_waited = MayBeRefetch(miss) && ReleaseRefetchRoom(miss);
  if ((has_waited || waiting_ids_.empty()) && MakeRoom(value.size())) {
    Transfer& transfer =
        transfers_[id] = {.byte_count = value.size(),
                          .sequence_number = ++added_count_,
                          .use_time = now,
                          .expiry_time = now + kTransferTimeoutCount * miss.timing.timeout,
                          .value = std::string(value)};
    byte_count_ += value.size();
    transfer.Start(has_waited ? State::kActive : State::kOffered);
    may_replace_downloads_ |= !has_waited;
  }
  if (has_waited) AdmitWaitingTransfers(now);
  return id;
}

[[gnu::noinline]] bool CacheTransfers::ReleaseRefetchRoom(const CacheMiss& miss) {
  const Address client = miss.target.client;
  const auto key = refetch_keys_.lower_bound(MakeRefetchKey(client, MakeDownloadId(miss.key, 0)));
  if (key == refetch_keys_.end() ||
      *key > MakeRefetchKey(client, MakeDownloadId(miss.key, kIdCounterMask))) {
    return false;
  }
  const Word id = std::get<Word>(*key);
  ReleaseRoom(id, transfers_.extract(id).mapped());
  return true;
}

std::optional<std::string> CacheTransfers::TakeUpload(Word id) {
  const auto entry = transfers_.find(id);
  if (entry == transfers_.end()) return std::nullopt;
  // An incomplete upload keeps its room, because its client sends the parts again.
  if (const Transfer& transfer = entry->second;
      !transfer.is_upload || transfer.state != State::kActive || transfer.missing_count > 0) {
    return std::nullopt;
  }
  Transfer transfer = std::move(transfers_.extract(entry).mapped());
  ReleaseRoom(id, transfer);
  AdmitWaitingTransfers(io_.GetTime());
  return std::move(transfer.value);
}

bool CacheTransfers::HandlePart(const Forward& forward) {
  const std::span<const Word> arguments = forward.arguments;
  const Word id = arguments[kPartTransferId];
  const Word index = arguments[kPartIndex];
  const Word value_size = arguments[kPartValueSize];
  const bool is_upload = arguments[kPartIsUpload] != 0;
  if (value_size > kMaxOriginValueBytes || index >= CountParts(value_size)) return false;
  const size_t part_size =
      std::min<size_t>(value_size - index * kMaxCapsuleValueBytes, kMaxCapsuleValueBytes);
  if (forward.payload.size() != (is_upload ? part_size : 0)) return false;
  const TimePoint now = io_.GetTime();
  auto entry = transfers_.find(id);
  if (entry == transfers_.end()) {
    if (waiting_ids_.size() >= kMaxQueuedTransferCount) {
      io_.SendReply(forward.target, kOriginAborted, "the origin has too many waiting transfers");
      return true;
    }
    transfers_[id] = {.is_upload = is_upload, .byte_count = value_size};
    waiting_ids_.push_back(id);
    AdmitWaitingTransfers(now);
    entry = transfers_.find(id);
  }
  Transfer& transfer = entry->second;
  if (transfer.byte_count != value_size || transfer.is_upload != is_upload) return false;
  transfer.use_time = now;
  transfer.expiry_time = now + kTransferTimeoutCount * DecodeTimeout(arguments[kPartTimeout]);
  if (transfer.state == State::kWaiting) {
    HoldPart(transfer, forward.target);
  } else if (!is_upload && transfer.value.empty()) {
    RequestRefetch(id, transfer, forward.target, now);
  } else {
    TransferPart(transfer, forward, now);
  }
  return true;
}

void CacheTransfers::HoldPart(Transfer& transfer, const ReplyTarget& target) {
  // The client repeats a capsule well before its timeout, which may precede the next Maintain.
  const bool is_repeat =
      transfer.held_part && transfer.held_part->GetCapsuleId() == target.GetCapsuleId();
  AnswerHeldPart(transfer, transfer.use_time);
  if (is_repeat) return io_.SendReply(target, kOriginRetry);
  transfer.held_part = target;
}

void CacheTransfers::AnswerHeldPart(Transfer& transfer, TimePoint now) {
  if (!transfer.held_part) return;
  io_.SendReply(*transfer.held_part, kOriginRetry);
  transfer.held_part.reset();
  transfer.use_time = now;
}

void CacheTransfers::RequestRefetch(Word id, Transfer& transfer, const ReplyTarget& target,
                                    TimePoint now) {
  if (transfer.state == State::kReserved) {
    transfer.state = State::kRefetching;
    transfer.client = target.client;
    refetch_keys_.insert(MakeRefetchKey(transfer.client, id));
  }
  transfer.expiry_time = std::min(transfer.expiry_time, now + kMaxRefetchDuration);
  io_.SendReply(target, kOriginAborted, "the transfer of the value has expired");
}

void CacheTransfers::TransferPart(Transfer& transfer, const Forward& forward, TimePoint now) {
  if (transfer.state != State::kActive) transfer.Start(State::kActive);
  const Word index = forward.arguments[kPartIndex];
  forward.payload.copy(&transfer.value[index * kMaxCapsuleValueBytes], kMaxCapsuleValueBytes);
  if (!transfer.is_transferred[index]) --transfer.missing_count;
  transfer.is_transferred[index] = true;
  progress_time_ = now;
  io_.Reply(forward.target, std::array<Word, 2>{kOriginPart, index},
            transfer.is_upload ? "" : GetPart(transfer.value, index));
  if (!transfer.is_upload && transfer.missing_count == 0) {
    may_replace_downloads_ = true;
    AdmitWaitingTransfers(now);
  }
}

void CacheTransfers::Maintain(TimePoint now) {
  for (auto& [id, transfer] : transfers_) AnswerHeldPart(transfer, now);
  // While any part arrives, an idle transfer may only be waiting for its share of the rate limit.
  const bool is_stalled = !waiting_ids_.empty() && now - progress_time_ >= kTransferIdleTimeout;
  RemoveTransfers([&](const Transfer& transfer) {
    const bool expires_when_idle = transfer.state == State::kWaiting ||
                                   transfer.state == State::kReserved ||
                                   (transfer.state == State::kActive && is_stalled);
    return transfer.expiry_time <= now ||
           (expires_when_idle && now - transfer.use_time >= kTransferIdleTimeout);
  });
  AdmitWaitingTransfers(now);
}

void CacheTransfers::AdmitWaitingTransfers(TimePoint now) {
  for (; !waiting_ids_.empty(); waiting_ids_.pop_front()) {
    const auto entry = transfers_.find(waiting_ids_.front());
    if (entry == transfers_.end() || entry->second.state != State::kWaiting) continue;
    // The removal of other entries does not move it.
    Transfer& transfer = entry->second;
    if (!MakeRoom(transfer.byte_count)) return;
    byte_count_ += transfer.byte_count;
    transfer.state = State::kReserved;
    AnswerHeldPart(transfer, now);
  }
}

bool CacheTransfers::MakeRoom(size_t byte_count) {
  const auto has_room = [&] { return byte_count_ + byte_count <= kMaxTransferBytes; };
  if (!has_room() && may_replace_downloads_) {
    // A complete download is kept only in case a reply was lost.
    RemoveTransfers([](const Transfer& transfer) {
      return !transfer.is_upload && transfer.state == State::kActive && transfer.missing_count == 0;
    });
  }
  while (!has_room() && may_replace_downloads_) may_replace_downloads_ = RemoveOfferedDownloads();
  return has_room();
}

bool CacheTransfers::RemoveOfferedDownloads() {
  std::vector<uint64_t> numbers;
  for (const auto& [id, transfer] : transfers_) {
    if (transfer.state == State::kOffered) numbers.push_back(transfer.sequence_number);
  }
  if (numbers.empty()) return false;
  const auto median = numbers.begin() + (std::ssize(numbers) - 1) / 2;
  std::ranges::nth_element(numbers, median);
  RemoveTransfers([&](const Transfer& transfer) {
    return transfer.state == State::kOffered && transfer.sequence_number <= *median;
  });
  return true;
}

void CacheTransfers::RemoveTransfers(absl::FunctionRef<bool(const Transfer&)> should_remove) {
  absl::erase_if(transfers_, [&](const auto& entry) {
    if (!should_remove(entry.second)) return false;
    ReleaseRoom(entry.first, entry.second);
    return true;
  });
}

void CacheTransfers::ReleaseRoom(Word id, const Transfer& transfer) {
  if (transfer.state != State::kWaiting) byte_count_ -= transfer.byte_count;
  if (transfer.state == State::kRefetching) {
    refetch_keys_.erase(MakeRefetchKey(transfer.client, id));
  }
}

}  // namespace capsule::services
