#include "replica/audit_log.h"

#include <absl/time/clock.h>
#include <google/protobuf/util/json_util.h>
#include <spdlog/async.h>
#include <spdlog/sinks/rotating_file_sink.h>

#include <nlohmann/json.hpp>

#include "capsule/control.pb.h"

namespace capsule::replica {
namespace {

constexpr size_t kMaxFileBytes = size_t{64} << 20;
constexpr size_t kRotatedFileCount = 4;
constexpr size_t kMaxQueuedLines = 8192;
constexpr uint32_t kMaxDenialsPerSecond = 100;
constexpr size_t kMaxDescribedRequestBytes = 8192;
constexpr size_t kMaxErrorBytes = 512;

}  // namespace

absl::StatusOr<std::unique_ptr<AuditLog>> AuditLog::Open(const std::filesystem::path& path) {
  std::unique_ptr<AuditLog> log(new AuditLog());
  spdlog::sink_ptr sink;
  try {
    sink = std::make_shared<spdlog::sinks::rotating_file_sink_mt>(path, kMaxFileBytes,
                                                                  kRotatedFileCount);
  } catch (const spdlog::spdlog_ex& error) {
    return MakeError(absl::StatusCode::kFailedPrecondition, "cannot open the audit log: {}",
                     error.what());
  }
  log->writer_ = std::make_shared<spdlog::details::thread_pool>(kMaxQueuedLines, 1);
  log->logger_ = std::make_shared<spdlog::async_logger>(
      "audit", std::move(sink), log->writer_, spdlog::async_overflow_policy::overrun_oldest);
  log->logger_->set_pattern("%v");
  log->logger_->flush_on(spdlog::level::info);
  return log;
}

std::string AuditLog::DescribeRequest(const google::protobuf::Message& request) {
  const auto* access = dynamic_cast<const proto::AccessMemoryRequest*>(&request);
  if (access != nullptr) {
    return nlohmann::ordered_json{{"request_id", access->request_id()},
                                  {"allocation_id", std::to_string(access->allocation_id())},
                                  {"snapshot", access->snapshot()},
                                  {"clear", access->clear()},
                                  {"load", !access->load().empty()}}
        .dump();
  }
  google::protobuf::util::JsonPrintOptions options;
  options.preserve_proto_field_names = true;
  std::string json;
  if (request.ByteSizeLong() > kMaxDescribedRequestBytes ||
      !google::protobuf::util::MessageToJsonString(request, &json, options).ok()) {
    return fmt::format(R"({{"omitted_bytes":{}}})", request.ByteSizeLong());
  }
  return json;
}

void AuditLog::Append(const AuditRecord& record) {
  if (absl::IsUnauthenticated(record.status) || absl::IsPermissionDenied(record.status)) {
    if (Clock::now() >= denial_window_end_) {
      denial_window_end_ = Clock::now() + std::chrono::seconds(1);
      denial_count_in_window_ = 0;
    }
    if (++denial_count_in_window_ > kMaxDenialsPerSecond) {
      ++omitted_denial_count_;
      return;
    }
  }
  nlohmann::ordered_json line = {
      {"time", absl::FormatTime("%Y-%m-%dT%H:%M:%E3SZ", absl::Now(), absl::UTCTimeZone())},
      {"method", record.method},
      {"peer", record.peer},
      {"role", "unknown"},
      {"status", absl::StatusCodeToString(record.status.code())}};
  if (record.identity) line["role"] = record.identity->is_operator ? "operator" : "tenant";
  if (record.identity && !record.identity->is_operator) {
    line["tenant"] = record.identity->tenant_name;
  }
  if (!record.status.ok()) line["error"] = GetMessage(record.status).substr(0, kMaxErrorBytes);
  if (record.created_allocation_id != 0) {
    line["created_allocation_id"] = std::to_string(record.created_allocation_id);
  }
  if (omitted_denial_count_ > 0) line["omitted_denials"] = std::exchange(omitted_denial_count_, 0);
  std::string text = line.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
  if (!record.request_json.empty()) {
    text.insert(text.size() - 1, R"(,"request":)" + record.request_json);
  }
  logger_->info(text);
}

}  // namespace capsule::replica
