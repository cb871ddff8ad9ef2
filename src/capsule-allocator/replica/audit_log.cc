#include "replica/audit_log.h"

#include <absl/time/clock.h>
#include <google/protobuf/util/json_util.h>
#include <spdlog/sinks/rotating_file_sink.h>
#include <spdlog/spdlog.h>
#include <fstream>

#include <asio/post.hpp>
#include <nlohmann/json.hpp>
#include <thread>

#include "allocator_limits/limits.h"
#include "capsule/control.pb.h"

namespace capsule::replica {
namespace {

std::string FormatLine(const AuditRecord& record, absl::Time time, uint64_t omitted_count) {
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
    text.insert(text.size() - 1, R"(,"request":)" + request_json);
  }
  return text;
}

// The next line would be joined to what a failed write or a crash has left.
void RemovePartialLine(const std::filesystem::path& path) {
  std::ifstream file(path, std::ios::binary | std::ios::ate);
  const std::streamoff file_size = file.tellg();
  std::streamoff size = file_size;
  while (size > 0 && file.seekg(size - 1).get() != '\n') --size;
  std::error_code ignored;
  if (file && size != file_size) std::filesystem::resize_file(path, size, ignored);
}

}  // namespace

absl::StatusOr<std::unique_ptr<AuditLog>> AuditLog::Open(const std::filesystem::path& path) {
  std::unique_ptr<AuditLog> log(new AuditLog(path));
  RemovePartialLine(path);
  try {
    log->logger_.emplace("audit", std::make_shared<spdlog::sinks::rotating_file_sink_st>(
                                      path, kMaxAuditFileBytes, kRotatedAuditFileCount));
  } catch (const spdlog::spdlog_ex& error) {
    return MakeError(absl::StatusCode::kFailedPrecondition, "cannot open the audit log: {}",
                     error.what());
  }
  log->logger_->set_pattern("%v");
  log->logger_->set_error_handler(
      [log = log.get()](const std::string& message) { log->write_error_ = message; });
  asio::post(log->writer_, [] { pthread_setname_np(pthread_self(), "audit"); });
  return log;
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
  return copy;
}

void AuditLog::Append(AuditRecord record) {
  const bool is_denial =
      absl::IsUnauthenticated(record.status) || absl::IsPermissionDenied(record.status);
  if (is_denial && Clock::now() >= denial_window_end_) {
    denial_window_end_ = Clock::now() + std::chrono::seconds(1);
    denial_count_in_window_ = 0;
  }
  const std::lock_guard lock(mutex_);
  if ((is_denial && ++denial_count_in_window_ > kMaxDenialsPerSecond) ||
      queued_lines_.size() >= kMaxQueuedAuditLines) {
    ++omitted_count_;
    return;
  }
  if (queued_lines_.empty()) asio::post(writer_, [this] { WriteQueuedLines(); });
  queued_lines_.push_back({std::move(record), absl::Now(), std::exchange(omitted_count_, 0)});
}

void AuditLog::WriteQueuedLines() {
  std::this_thread::sleep_for(kAuditWriteDelay);
  std::vector<QueuedLine> lines;
  {
    const std::lock_guard lock(mutex_);
    lines.swap(queued_lines_);
  }
  std::string last_error;
  for (const auto& [record, time, omitted_count] : lines) {
    logger_->info(FormatLine(record, time, omitted_count));
    logger_->flush();
    if (write_error_.empty()) continue;
    last_error = std::exchange(write_error_, {});
    RemovePartialLine(path_);
    const std::lock_guard lock(mutex_);
    omitted_count_ += omitted_count + 1;
  }
  if (!last_error.empty() && lines.front().omitted_count == 0) {
    spdlog::error("cannot write the audit log: {}", last_error);
  }
}

}  // namespace capsule::replica
