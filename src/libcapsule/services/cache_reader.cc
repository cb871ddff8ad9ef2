#include "services/cache_reader.h"

#include "client_limits/limits.h"

namespace capsule::services {

StoreResult CacheReader::ReadStore(std::string_view key) {
  const TimePoint start_time = Clock::now();
  StoreResult value = store_.Read(key);
  has_slow_read_ |= Clock::now() - start_time >= kSlowReadDuration;
  if (value.ok()) CAPSULE_RETURN_IF_ERROR(CheckValueSize(value->value_or("")));
  return value;
}

void CacheReader::SendAnswer(const ReplyTarget& target, const StoreResult& value,
                             Endpoint& endpoint) {
  const auto send = [&](OriginCode code, std::string_view payload) {
    SendReply(endpoint, target, code, payload);
    if (!std::exchange(has_slow_read_, false)) return;
    // The next read must not delay this answer.
    endpoint.Flush();
    if (!answers_.try_emplace(MakeKey(target), Answer{code, std::string(payload)}).second) return;
    const TimePoint now = Clock::now();
    expiries_.emplace_back(MakeKey(target), now + kKeptAnswerLifetime);
    RemoveOldAnswers(now);
  };
  if (value.ok()) return send(value->has_value() ? kOriginOk : kOriginAbsent, value->value_or(""));
  send(kOriginFailed, GetMessage(value.status()).substr(0, kMaxErrorBytes));
}

bool CacheReader::RepeatAnswer(const ReplyTarget& target, Endpoint& endpoint) const {
  const auto entry = answers_.empty() ? answers_.end() : answers_.find(MakeKey(target));
  if (entry == answers_.end()) return false;
  SendReply(endpoint, target, entry->second.code, entry->second.payload);
  return true;
}

void CacheReader::RemoveOldAnswers(TimePoint now) {
  while (expiries_.size() > kMaxKeptAnswerCount ||
         (!expiries_.empty() && expiries_.front().second <= now)) {
    answers_.erase(expiries_.front().first);
    expiries_.pop_front();
  }
}

}  // namespace capsule::services
