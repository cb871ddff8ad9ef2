#include "services/cache_transfers.h"

#include <algorithm>

#include "client_limits/limits.h"

namespace capsule::services {

void CacheTransfers::RemoveTransfers(absl::FunctionRef<bool(const Transfer&)> should_remove) {
  absl::erase_if(transfers_, [&](const auto& entry) {
    if (!should_remove(entry.second)) return false;
    byte_count_ -= entry.second.value.size();
    return true;
  });
}

void CacheTransfers::RemoveExpiredTransfers(TimePoint now) {
  RemoveTransfers([now](const Transfer& transfer) { return transfer.expiry_time <= now; });
}

bool CacheTransfers::RemoveUnrequestedDownloads() {
  const auto is_unrequested = [](const Transfer& transfer) {
    return !transfer.is_upload && transfer.missing_count == transfer.is_transferred.size();
  };
  std::vector<uint64_t> numbers;
  for (const auto& [id, transfer] : transfers_) {
    if (is_unrequested(transfer)) numbers.push_back(transfer.sequence_number);
  }
  if (numbers.empty()) return false;
  const auto median = numbers.begin() + (std::ssize(numbers) - 1) / 2;
  std::ranges::nth_element(numbers, median);
  RemoveTransfers([&](const Transfer& transfer) {
    return is_unrequested(transfer) && transfer.sequence_number <= *median;
  });
  return true;
}

absl::StatusOr<CacheTransfers::Transfer*> CacheTransfers::AddTransfer(Word id, size_t byte_count,
                                                                      bool is_upload,
                                                                      TimePoint now) {
  if (byte_count_ + byte_count > kMaxTransferBytes) {
    // A complete download is kept only in case a reply was lost.
    RemoveTransfers([now](const Transfer& transfer) {
      return transfer.expiry_time <= now || (!transfer.is_upload && transfer.missing_count == 0);
    });
  }
  while (byte_count_ + byte_count > kMaxTransferBytes) {
    // The caller of SubmitRead never requests one, and any other reader starts again.
    if (RemoveUnrequestedDownloads()) continue;
    return MakeError(absl::StatusCode::kResourceExhausted,
                     "the origin is transferring {} bytes of large values, and its limit is {}",
                     byte_count_, kMaxTransferBytes);
  }
  byte_count_ += byte_count;
  const size_t part_count = CountParts(byte_count);
  return &(transfers_[id] = {std::string(byte_count, '\0'), std::vector<bool>(part_count),
                             part_count, is_upload, TimePoint(), ++added_count_});
}

absl::StatusOr<Word> CacheTransfers::AddDownload(std::string_view value, Duration timeout,
                                                 TimePoint now) {
  CAPSULE_ASSIGN_OR_RETURN(Transfer* const transfer,
                           AddTransfer(++next_id_, value.size(), /*is_upload=*/false, now));
  transfer->value = value;
  transfer->expiry_time = now + kTransferTimeoutCount * timeout;
  return next_id_;
}

std::optional<std::string> CacheTransfers::TakeUpload(Word id) {
  const auto entry = transfers_.find(id);
  if (entry == transfers_.end() || !entry->second.is_upload) return std::nullopt;
  Transfer transfer = std::move(transfers_.extract(entry).mapped());
  byte_count_ -= transfer.value.size();
  if (transfer.missing_count > 0) return std::nullopt;
  return std::move(transfer.value);
}

bool CacheTransfers::HandlePart(const Forward& forward, OriginIo& io) {
  const std::span<const Word> arguments = forward.arguments;
  const Word id = arguments[kPartTransferId];
  const Word index = arguments[kPartIndex];
  const Word value_size = arguments[kPartValueSize];
  const bool is_upload = arguments[kPartIsUpload] != 0;
  if (value_size > kMaxOriginValueBytes || index >= CountParts(value_size)) return false;
  const TimePoint now = io.GetTime();
  const auto entry = transfers_.find(id);
  absl::StatusOr<Transfer*> found = absl::NotFoundError("the transfer of the value has expired");
  if (entry != transfers_.end()) {
    found = &entry->second;
  } else if (is_upload) {
    found = AddTransfer(id, value_size, is_upload, now);
  }
  if (!found.ok()) {
    io.SendError(forward.target, kOriginAborted, found.status());
    return true;
  }
  Transfer& transfer = **found;
  if (transfer.value.size() != value_size || transfer.is_upload != is_upload) return false;
  const std::string_view part = GetPart(transfer.value, index);
  if (forward.payload.size() != (is_upload ? part.size() : 0)) return false;
  forward.payload.copy(&transfer.value[index * kMaxCapsuleValueBytes], part.size());
  if (!transfer.is_transferred[index]) --transfer.missing_count;
  transfer.is_transferred[index] = true;
  transfer.expiry_time = now + kTransferTimeoutCount * DecodeTimeout(arguments[kPartTimeout]);
  io.Reply(forward.target, std::array<Word, 2>{kOriginPart, index}, is_upload ? "" : part);
  return true;
}

}  // namespace capsule::services
