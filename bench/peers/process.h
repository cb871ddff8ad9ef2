// Errors, clocks and options of the peer benchmark.
#pragma once

#include <unistd.h>

#include <cstdio>
#include <cstring>
#include <map>
#include <string>
#include <thread>

#include "capsule/client.h"

namespace capsule::peers {

inline constexpr int64_t kSecondNs = 1'000'000'000;

[[noreturn]] inline void Abort(const std::string& message) {
  std::fprintf(stderr, "peer_load: %s\n", message.c_str());
  _exit(1);
}

inline long Check(long result, const char* call) {
  if (result < 0) Abort(std::string(call) + ": " + std::strerror(errno));
  return result;
}

inline void Check(const absl::Status& status) {
  if (!status.ok()) Abort(status.ToString());
}

template <typename T>
T Check(absl::StatusOr<T> result) {
  Check(result.status());
  return *std::move(result);
}

inline int64_t ReadClock(clockid_t clock = CLOCK_MONOTONIC) {
  timespec time;
  Check(clock_gettime(clock, &time), "clock_gettime");
  return time.tv_sec * kSecondNs + time.tv_nsec;
}

inline void SleepUntil(int64_t time_ns) {
  std::this_thread::sleep_for(std::chrono::nanoseconds(time_ns - ReadClock()));
}

class Options {
 public:
  Options(int count, char** arguments) {
    for (int i = 2; i < count; ++i) {
      const std::string argument = arguments[i];
      const size_t equals = argument.find('=');
      if (equals == std::string::npos) Abort("expected key=value: " + argument);
      values_[argument.substr(0, equals)] = argument.substr(equals + 1);
    }
  }
  std::string GetText(const std::string& name) const {
    return values_.contains(name) ? values_.at(name) : "";
  }
  double GetNumber(const std::string& name, double fallback = 0) const {
    return values_.contains(name) ? std::stod(values_.at(name)) : fallback;
  }

 private:
  std::map<std::string, std::string> values_;
};

inline std::unique_ptr<Client> ConnectToFleet() {
  return Check(Client::Connect(Check(ClientOptions::FromProfile())));
}

inline AllocationId GetAllocationId(const Options& options) {
  return std::stoull(options.GetText("allocation"), nullptr, 16);
}

// The subcommands. Each returns the exit code.
int RunClient(const Options& options);
int RunOrigin(const Options& options);
int RunCapsuleBackends();
int RunUdpBackends(const Options& options);
int RunResizes(const Options& options);

}  // namespace capsule::peers
