// The C++ program of test_conformance.py, which describes it.
#include <iostream>

#include "capsule/client.h"
#include "capsule/services/cache.h"
#include "capsule/services/heavy_hitters.h"
#include "capsule/services/load_balancer.h"

namespace {

namespace services = capsule::services;
using Result = absl::StatusOr<std::string>;

constexpr std::chrono::seconds kTimeout{60};

Result FormatStatus(const absl::Status& status) { return status.ok() ? Result("ok") : status; }

class Tenant {
 public:
  explicit Tenant(const char* program_source)
      : program_(capsule::Program::Assemble(program_source).value()) {}

  Result RunOperation(const std::string& name, const std::string& text, uint64_t number) {
    if (name == "call") {
      const capsule::Completion reply =
          channel_->Call(counts_, program_, {.arguments = {&number, 1}});
      return reply.IsOk() ? Result(std::to_string(reply.results[0])) : ToStatus(reply);
    }
    if (name == "get") {
      const auto value = cache_.Get(*channel_, text);
      return value.ok() ? Result(*value ? "=" + **value : "absent") : value.status();
    }
    if (name == "put") {
      std::string value;
      while (number-- > 0) value += text;
      return FormatStatus(cache_.Put(*channel_, text, value));
    }
    if (name == "delete") return FormatStatus(cache_.Delete(*channel_, text));
    if (name == "invalidate") return FormatStatus(cache_.Invalidate(*channel_, text));
    if (name == "add") {
      const auto count = hitters_.Add(*channel_, text, number);
      return count.ok() ? Result(std::to_string(count->estimate)) : count.status();
    }
    const auto packet = balancer_.Route(*channel_, number, text);
    return packet.ok() ? Result(packet->payload) : packet.status();
  }

 private:
  static std::unique_ptr<capsule::Client> ConnectClient() {
    capsule::ClientOptions options = capsule::ClientOptions::FromProfile().value();
    options.timeout = kTimeout;
    return capsule::Client::Connect(options).value();
  }

  capsule::Allocation OpenAllocation(std::string_view name) const {
    const std::vector<capsule::AllocationInfo> infos = client_->ListAllocations().value();
    return client_->OpenAllocation(
        *std::ranges::find(infos, name, [](const auto& info) { return info.spec.name; }));
  }

  const capsule::Program program_;
  const std::unique_ptr<capsule::Client> client_ = ConnectClient();
  const std::unique_ptr<capsule::Channel> channel_ =
      capsule::Channel::Open({.timeout = kTimeout}).value();
  const capsule::Allocation counts_ = OpenAllocation("counts");
  services::Cache cache_ = services::Cache::Open(OpenAllocation("cache")).value();
  const services::HeavyHitters hitters_ =
      services::HeavyHitters::Open(OpenAllocation("hitters")).value();
  const services::LoadBalancer balancer_ =
      services::LoadBalancer::Open(OpenAllocation("pool")).value();
};

}  // namespace

int main(int /*argument_count*/, char** arguments) {
  Tenant tenant(arguments[1]);
  std::string name;
  std::string text;
  for (uint64_t number = 0; std::cin >> name >> text >> number;) {
    const Result result = tenant.RunOperation(name, text, number);
    std::cout << (result.ok() ? *result : "error " + std::to_string(result.status().raw_code()))
              << '\n'
              << std::flush;
  }
}
