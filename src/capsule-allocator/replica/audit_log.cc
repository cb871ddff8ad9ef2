#include "replica/audit_log.h"

#include <absl/time/clock.h>
#include <google/protobuf/util/json_util.h>
#include <spdlog/spdlog.h>

#include <asio/post.hpp>
#include <asio/redirect_error.hpp>
#include <nlohmann/json.hpp>

#include "allocator_limits/limits.h"
#include "base/backoff.h"
#include "capsule/control.pb.h"
#include "monitor/redaction.h"
#include "replica/audit_file.h"

namespace capsule::replica {
namespace {

// With its newline. The request is left empty if the line would otherwise exceed `max_bytes`.
std::string FormatLine(const AuditRecord& record, absl::Time time, uint64_t omitted_count,
                       size_t max_bytes) {
  nlohmann::ordered_json line = {
      {"time", absl::FormatTime("%Y-%m-%dT%H:%M:%E3SZ", time, absl::UTCTimeZone())},
      {"method", record.method},
      {"peer", record.peer},
      {"role", "unknown"},
      {"status", absl::StatusCodeToString(record.status.code())}};
  if (record.identity) line["role"] = record.identity->is_operator ? "operator" : "tenant";
  if (record.identity && !record.identity->is_operator) {
    line["tenant"] = record.identity->tenant_name;
  }
  if (!record.status.ok()) line["error"] = GetMessage(record.status).substr(0, kMaxAuditErrorBytes);
  if (record.created_allocation_id != 0) {
    line["created_allocation_id"] = std::to_string(record.created_allocation_id);
  }
  if (omitted_count > 0) line["omitted_lines"] = omitted_count;
  std::string text = line.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
  google::protobuf::util::JsonPrintOptions options;
  options.preserve_proto_field_names = true;
  std::string request_json;
  if (record.request &&
      google::protobuf::util::MessageToJsonString(*record.request, &request_json, options).ok()) {
    constexpr std::string_view kKey = R"(,"request":)";
    if (text.size() + kKey.size() + request_json.size() >= max_bytes) request_json = "{}";
    text.insert(text.size() - 1, std::string(kKey) + request_json);
  }
  return text + '\n';
}

}  // namespace

absl::StatusOr<std::unique_ptr<AuditLog>> AuditLog::Open(const std::filesystem::path& path) {
  if (const absl::Status status = AppendToAuditFile(path, ""); !status.ok()) {
    return MakeError(absl::StatusCode::kFailedPrecondition, "cannot open the audit log: {}",
                     GetMessage(status));
  }
  return std::unique_ptr<AuditLog>(new AuditLog(path));
}

AuditLog::~AuditLog() {
  {
    const std::scoped_lock lock(mutex_);
    is_stopping_ = true;
  }
  state_changed_.notify_one();
  writer_.join();
}

std::shared_ptr<const google::protobuf::Message> AuditLog::CopyRequest(
    const google::protobuf::Message& request) {
  if (const auto* access = dynamic_cast<const proto::AccessMemoryRequest*>(&request)) {
    auto copy = std::make_shared<proto::AccessMemoryRequest>();
    copy->set_request_id(access->request_id());
    copy->set_allocation_id(access->allocation_id());
    copy->set_epoch(access->epoch());
    copy->set_snapshot(access->snapshot());
    copy->set_stored_snapshot(access->stored_snapshot());
    copy->set_clear(access->clear());
    if (!access->load().empty()) copy->add_load();
    return copy;
  }
  std::shared_ptr<google::protobuf::Message> copy(request.New());
  if (request.ByteSizeLong() <= kMaxCopiedRequestBytes) copy->CopyFrom(request);
  if (auto* create = dynamic_cast<proto::CreateAllocationRequest*>(copy.get())) {
    monitor::RedactHashSecrets(*create);
  }
  return copy;
}

void AuditLog::Append(AuditRecord record) {
  const bool is_denial =
      absl::IsUnauthenticated(record.status) || absl::IsPermissionDenied(record.status);
  const bool is_queue_full = IsQueueFull();
  std::unique_lock lock(mutex_);
  if (is_denial && Clock::now() >= denial_window_end_) {
    denial_window_end_ = Clock::now() + std::chrono::seconds(1);
    denial_count_in_window_ = 0;
  }
  if ((is_denial && ++denial_count_in_window_ > kMaxDenialsPerSecond) || is_queue_full) {
    ++omitted_count_;
    return;
  }
  lock.unlock();
  Enqueue(std::move(record), Clock::now() + kAuditStallTimeout, nullptr);
}

absl::Status AuditLog::CheckWritable() const {
  const bool is_queue_full = IsQueueFull();
  const std::scoped_lock lock(mutex_);
  if (write_status_.ok() && !is_queue_full && Clock::now() < stall_time_) return absl::OkStatus();
  return MakeError(absl::StatusCode::kUnavailable,
                   "the allocator accepts no change until it can write its audit log: {}",
                   write_status_.ok() ? "its disk is too slow" : GetMessage(write_status_));
}

Task<absl::Status> AuditLog::Commit(AuditRecord record) {
  const auto executor = co_await asio::this_coro::executor;
  const auto timer = std::make_shared<asio::steady_timer>(executor, kAuditStallTimeout);
  Enqueue(std::move(record), timer->expiry(), [executor, weak_timer = std::weak_ptr(timer)] {
    asio::post(executor, [weak_timer] {
      if (const auto waiting_timer = weak_timer.lock()) waiting_timer->expires_at(TimePoint());
    });
  });
  asio::error_code ignored;
  auto token = asio::redirect_error(asio::use_awaitable, ignored);
  co_await timer->async_wait(token);
  if (timer->expiry() == TimePoint()) co_return absl::OkStatus();
  co_return absl::UnavailableError(
      "the allocator cannot write its audit log; repeat the call with the same request_id");
}

void AuditLog::Enqueue(AuditRecord record, TimePoint deadline, std::function<void()> on_synced) {
  {
    const std::scoped_lock lock(mutex_);
    queued_lines_.push_back({std::move(record), absl::Now(), deadline,
                             std::exchange(omitted_count_, 0), std::move(on_synced)});
    stall_time_ = std::min(stall_time_, deadline);
  }
  state_changed_.notify_one();
}

bool AuditLog::IsQueueFull() const {
  const std::scoped_lock lock(mutex_);
  return queued_lines_.size() >= kMaxQueuedAuditLines;
}

void AuditLog::WriteQueuedLines() {
  pthread_setname_np(pthread_self(), "audit");
  while (true) {
    std::unique_lock lock(mutex_);
    state_changed_.wait(lock, [this] { return is_stopping_ || !queued_lines_.empty(); });
    if (queued_lines_.empty()) return;
    const std::vector<QueuedLine> lines = std::exchange(queued_lines_, {});
    lock.unlock();
    for (std::span<const QueuedLine> remaining = lines; !remaining.empty();) {
      if (!WriteWithRetries(remaining)) return;
    }
  }
}

absl::StatusOr<size_t> AuditLog::WriteFirstLines(std::span<const QueuedLine> lines) const {
  const size_t max_bytes = GetMaxAuditFileBytes();
  std::string text;
  size_t line_count = 0;
  for (const QueuedLine& line : lines) {
    const std::string formatted = FormatLine(line.record, line.time, line.omitted_count, max_bytes);
    if (line_count > 0 && text.size() + formatted.size() > max_bytes) break;
    text += formatted;
    ++line_count;
  }
  CAPSULE_RETURN_IF_ERROR(AppendToAuditFile(path_, text));
  return line_count;
}

bool AuditLog::WriteWithRetries(std::span<const QueuedLine>& lines) {
  for (Backoff backoff(kFirstAuditRetryDelay, kMaxAuditRetryDelay);;) {
    const absl::StatusOr<size_t> line_count = WriteFirstLines(lines);
    std::unique_lock lock(mutex_);
    if (std::exchange(write_status_, line_count.status()).ok() && !line_count.ok()) {
      spdlog::error("cannot write the audit log: {}", GetMessage(line_count.status()));
    }
    if (line_count.ok()) {
      if (*line_count == lines.size()) {
        stall_time_ = TimePoint::max();
        for (const QueuedLine& line : queued_lines_)
          stall_time_ = std::min(stall_time_, line.deadline);
      }
      lock.unlock();
      for (const QueuedLine& line : lines.first(*line_count)) {
        if (line.on_synced) line.on_synced();
      }
      lines = lines.subspan(*line_count);
      return true;
    }
    if (is_stopping_) return false;
    state_changed_.wait_for(lock, backoff.TakeDelay(), [this] { return is_stopping_; });
  }
}

}  // namespace capsule::replica
