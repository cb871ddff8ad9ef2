#include "services/cache_answers.h"

#include "client_limits/limits.h"

namespace capsule::services {

bool CacheAnswers::SendAnswer(const CacheMiss& miss, const StoreResult& result, TimePoint now) {
  const std::string_view value = result.value.value_or("");
  if (result.status.ok() && value.size() <= kMaxCapsuleValueBytes) [[likely]] {
    Send(miss, std::array<Word, 1>{result.value ? kOriginOk : kOriginAbsent}, value, now);
    transfers_.CancelRefetch(miss, now);
    return true;
  }
  return SendOtherAnswer(miss, result, now);
}

[[gnu::noinline]] bool CacheAnswers::SendOtherAnswer(const CacheMiss& miss,
                                                     const StoreResult& result, TimePoint now) {
  if (result.status.ok()) {
    const std::string_view value = result.value.value_or("");
    const Word id = transfers_.AddDownload(miss, value, now);
    Send(miss, std::array<Word, 3>{kOriginLarge, value.size(), id}, {}, now);
  } else {
    Send(miss, std::array<Word, 1>{kOriginFailed},
         GetMessage(result.status).substr(0, kMaxErrorBytes), now);
    transfers_.CancelRefetch(miss, now);
  }
  return result.status.ok();
}

void CacheAnswers::Send(const CacheMiss& miss, std::span<const Word> results,
                        std::string_view payload, TimePoint now) {
  io_.Reply(miss.target, results, payload);
  if (now - miss.timing.receive_time >= kSlowReadDuration) KeepAnswer(miss, results, payload, now);
}

[[gnu::noinline]] void CacheAnswers::KeepAnswer(const CacheMiss& miss,
                                                std::span<const Word> results,
                                                std::string_view payload, TimePoint now) {
  io_.ExpediteReplies();
  const CapsuleKey key = MakeKey(miss.target);
  Answer answer = {{results.begin(), results.end()}, std::string(payload)};
  if (!answers_.try_emplace(key, std::move(answer)).second) return;
  expiries_.emplace_back(key, now + kKeptAnswerLifetime);
  RemoveOldAnswers(now);
}

[[gnu::noinline]] bool CacheAnswers::RepeatKeptAnswer(const ReplyTarget& target) {
  const auto entry = answers_.find(MakeKey(target));
  if (entry == answers_.end()) return false;
  io_.Reply(target, entry->second.results, entry->second.payload);
  return true;
}

void CacheAnswers::RemoveOldAnswers(TimePoint now) {
  while (expiries_.size() > kMaxKeptAnswerCount ||
         (!expiries_.empty() && expiries_.front().second <= now)) {
    answers_.erase(expiries_.front().first);
    expiries_.pop_front();
  }
}

}  // namespace capsule::services
