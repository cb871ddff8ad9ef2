#include "fleet/logging.h"

#include <spdlog/sinks/base_sink.h>
#include <spdlog/spdlog.h>

#include <csignal>

#include "base/output_queue.h"

namespace capsule {
namespace {

// spdlog's asynchronous logger joins its thread at exit, however long the reader stalls.
class QueueSink final : public spdlog::sinks::base_sink<std::mutex> {
  void sink_it_(const spdlog::details::log_msg& message) override {
    spdlog::memory_buf_t line;
    formatter_->format(message, line);
    OutputQueue::GetStandardError().Append({line.data(), line.size()});
  }

  void flush_() override {}
};

[[noreturn]] void AbortOnTermination() {
  std::string cause = "no exception is active";
  try {
    if (std::current_exception()) throw;
  } catch (const std::exception& exception) {
    cause = exception.what();
  } catch (...) {
    cause = "an exception of unknown type";
  }
  AbortWithMessage(fmt::format("terminate called: {}\n", cause));
}

}  // namespace

void StartLogging(const std::string& logger_name) {
  std::signal(SIGPIPE, SIG_IGN);
  std::signal(SIGXFSZ, SIG_IGN);
  spdlog::set_default_logger(spdlog::create<QueueSink>(logger_name));
  std::set_terminate(AbortOnTermination);
  std::atexit([] { OutputQueue::GetStandardError().Flush(); });
}

}  // namespace capsule
