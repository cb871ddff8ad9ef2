#include "services/cache_workload.h"

#include <algorithm>

namespace capsule::services {

std::vector<std::optional<std::string>>& HistoryStore::GetHistory(std::string_view key) {
  return histories_.try_emplace(std::string(key), 1).first->second;
}

absl::StatusOr<std::optional<std::string_view>> HistoryStore::Read(std::string_view key) {
  const std::scoped_lock lock(mutex_);
  // An origin and its successor read concurrently, each on its own thread.
  thread_local std::optional<std::string> read_value;
  read_value = GetHistory(key).back();
  return std::optional<std::string_view>(read_value);
}

absl::Status HistoryStore::Write(std::string_view key, std::optional<std::string_view> value) {
  const std::scoped_lock lock(mutex_);
  GetHistory(key).emplace_back(value);
  return absl::OkStatus();
}

size_t HistoryStore::GetVersion(const std::string& key) {
  const std::scoped_lock lock(mutex_);
  return GetHistory(key).size() - 1;
}

size_t HistoryStore::CountValues(const std::string& key, size_t first_version,
                                 const std::optional<std::string>& value) {
  const std::scoped_lock lock(mutex_);
  return std::ranges::count(std::span(GetHistory(key)).subspan(first_version), value);
}

CacheWorkload::CacheWorkload(const Allocation& allocation, HistoryStore& store, uint32_t key_count,
                             const CacheOptions& options)
    : cache_(Cache::Open(allocation, options).value()), store_(store), key_count_(key_count) {
  Start();
}

CacheWorkload::~CacheWorkload() {
  Stop();
  for (const auto& [tag, write] : operations_) {
    if (write.status.has_value()) CheckWrite(write);
  }
}

void CacheWorkload::Submit(Channel& channel) {
  const uint32_t index = DrawSkewedIndex(random_, key_count_);
  // Pairs of keys differ only in their trailing zero bytes.
  std::string key = std::to_string(index / 2);
  if (index % 2 == 1) key.resize(cache_.GetShape().key_bytes);
  const uint64_t tag = next_tag_++;
  Operation& operation = operations_[tag] = {key, store_.GetVersion(key), random_() % 5 == 0};
  // Each value is unique. Some are too wide for the switch.
  if (operation.is_write && random_() % 10 != 0) {
    operation.value = std::to_string(tag);
    const size_t length =
        random_() % std::min(cache_.GetShape().value_bytes + 4, kMaxCapsuleValueBytes + 1);
    operation.value->resize(std::max(length, operation.value->size()), 'a' + tag % 26);
  }
  if (operation.is_write || tag % 4 == 0) {
    ASSERT_OK(operation.is_write ? cache_.SubmitWrite(channel, key, operation.value, tag)
                                 : cache_.SubmitRead(channel, key, tag));
    return;
  }
  operation.steps = cache_.PrepareRead(key).value();
  channel_ = &channel;
  SubmitStep(tag);
}

void CacheWorkload::SubmitStep(uint64_t tag) {
  const CacheReadOperation& steps = operations_.at(tag).steps.value();
  for (uint32_t index = 0; index < steps.GetCapsuleCount(); ++index) {
    ASSERT_OK(steps.SubmitCapsule(*channel_, index, tag));
  }
}

void CacheWorkload::CheckCompletion(const Completion& completion) {
  Operation& operation = operations_.at(completion.tag);
  std::optional<CacheReadOperation>& steps = operation.steps;
  if (steps && !steps->HandleCompletion(completion)) return;
  if (steps && steps->GetCapsuleCount() > 0) return SubmitStep(completion.tag);
  if (operation.is_write) {
    operation.status = Cache::ParseWrite(completion);
    if (operation.status->ok()) CheckWrite(operation);
    return;
  }
  const bool is_fenced = completion.payload.starts_with("another origin has replaced");
  if (completion.IsOk() && !(is_fenced && operation.submit_time < fenced_read_end_time_.load())) {
    ASSERT_OK_AND_ASSIGN(const CacheRead read,
                         steps ? steps->GetResult() : Cache::ParseRead(completion));
    const std::optional<std::string> value(read.value);
    EXPECT_GT(store_.CountValues(operation.key, operation.first_version, value), 0)
        << "stale or torn value " << value.value_or("(absent)") << " of key "
        << operation.key.c_str() << (read.hit ? " from the switch" : " from the origin");
    if (read.hit) ++hit_count_;
    if (read.hit && value.value_or("").size() > kMaxCacheRowBytes) ++wide_hit_count_;
  }
  operations_.erase(completion.tag);
}

void CacheWorkload::CheckWrite(const Operation& write) {
  const size_t count = store_.CountValues(write.key, write.first_version, write.value);
  const absl::Status status = write.status.value_or(absl::UnknownError("pending"));
  EXPECT_GE(count, status.ok() ? 1 : 0) << "an acknowledged write was not applied";
  if (!write.value) return;
  EXPECT_LE(count, absl::IsAborted(status) ? 0 : 1) << *write.value << ": " << status;
}

}  // namespace capsule::services
