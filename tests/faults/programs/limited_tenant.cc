// The C++ and C programs of test_resource_limits.py, which describes them. Argument: the
// binding.
#include <dlfcn.h>

#include <iostream>
#include <thread>

#include "capsule/capsule.h"
#include "capsule/client.h"
#include "capsule/services/cache.h"
#include "capsule/services/cache_origin.h"
#include "capsule/services/load_balancer.h"
#include "capsule/services/shards.h"

namespace {

const auto kLimitResources = reinterpret_cast<void (*)(int)>(dlsym(nullptr, "limit_resources"));
const auto kUnlimitResources = reinterpret_cast<bool (*)()>(dlsym(nullptr, "unlimit_resources"));

constexpr uint32_t kTimeoutMs = 500;

void RecoverFromError() {
  kUnlimitResources();
  std::this_thread::sleep_for(std::chrono::milliseconds(10));
}

template <typename Call>
auto RetryCall(const Call& call) {
  while (true) {
    auto result = call();
    if (result.ok()) return result;
    RecoverFromError();
  }
}

template <typename Function, typename... Arguments>
void RetryCCall(Function function, Arguments... arguments) {
  while (capsule_error* error = function(arguments...)) {
    capsule_error_destroy(error);
    RecoverFromError();
  }
}

std::string UseCppLibrary(const std::string& value) {
  using capsule::services::CacheServer;
  auto options = *RetryCall([] { return capsule::ClientOptions::FromProfile(""); });
  options.timeout = std::chrono::milliseconds(kTimeoutMs);
  options.on_notice = [](const capsule::Notice&) {};
  const auto client = *RetryCall([&] { return capsule::Client::Connect(options); });
  const auto infos = *RetryCall([&] { return client->ListAllocations(); });
  const auto open_allocation = [&](std::string_view name) {
    return client->OpenAllocation(
        *std::ranges::find(infos, name, [](const auto& info) { return info.spec.name; }));
  };
  const auto server =
      *RetryCall([] { return CacheServer::Start(*capsule::Address::Parse("127.0.0.1:0")); });
  const std::vector shards = {open_allocation("cache"), open_allocation("second_cache")};
  const capsule::AllocationUpdate update{.endpoints = {{server->GetAddress().ToString()}}};
  for (const capsule::Allocation& shard : shards) {
    RetryCall([&] { return client->UpdateAllocation(shard.GetId(), update); }).IgnoreError();
  }
  const auto store = std::make_shared<capsule::services::MemoryStore>();
  RetryCall([&] { return ServeShards(*server, shards, store); }).IgnoreError();
  const auto balancer =
      *RetryCall([&] { return capsule::services::LoadBalancer::Open(open_allocation("pool")); });
  balancer.RestorePoolInBackground();
  const auto channel = *RetryCall([] { return capsule::Channel::Open(); });
  auto cache = capsule::services::Cache::Open(shards[1]).value();
  RetryCall([&] { return cache.Put(*channel, "key", value); }).IgnoreError();
  return std::string(RetryCall([&] { return cache.Get(*channel, "key"); })->value());
}

std::string stored_value;

void ReadStore(uintptr_t, const char*, size_t, capsule_store_result* result) {
  capsule_store_result_set_value(result, stored_value.data(), stored_value.size(), -1);
}

void WriteStore(uintptr_t, const char*, size_t, const char* value, size_t value_size, int64_t,
                capsule_store_result*) {
  stored_value.assign(value, value_size);
}

// Returns the payload.
template <typename Submit>
std::string RetryOperation(capsule_channel* channel, const Submit& submit) {
  while (true) {
    RetryCCall(submit);
    const capsule_completion* completion = nullptr;
    capsule_channel_poll(channel, -1, &completion);
    if (completion->error == nullptr) return {completion->payload, completion->payload_size};
    RecoverFromError();
  }
}

std::string UseCLibrary(const std::string& value) {
  capsule_client* client = nullptr;
  RetryCCall(capsule_client_connect, nullptr, kTimeoutMs, &client);
  capsule_allocation* allocation = nullptr;
  RetryCCall(capsule_client_find_allocation, client, "cache", nullptr, &allocation);
  capsule_cache_server* server = nullptr;
  RetryCCall(capsule_cache_server_start, "127.0.0.1:0", &server);
  const char* address = capsule_cache_server_get_address(server);
  RetryCCall(capsule_client_set_endpoints, client, allocation, &address, 1, nullptr);
  const capsule_store store = {0, ReadStore, WriteStore, nullptr, nullptr, /*thread_count=*/1};
  RetryCCall(capsule_cache_server_serve, server, allocation, &store);
  capsule_channel* channel = nullptr;
  RetryCCall(capsule_channel_open, 0, &channel);
  capsule_cache* cache = nullptr;
  RetryCCall(capsule_cache_open, allocation, &cache);
  RetryOperation(channel, [&] {
    return capsule_cache_submit_put(cache, channel, "key", 3, value.data(), value.size(), 0, 0);
  });
  std::string result = RetryOperation(
      channel, [&] { return capsule_cache_submit_get(cache, channel, "key", 3, 0); });
  capsule_cache_destroy(cache);
  capsule_channel_destroy(channel);
  capsule_cache_server_destroy(server);
  capsule_allocation_destroy(allocation);
  capsule_client_destroy(client);
  return result;
}

std::string OpenCObjects(const std::string& value) {
  capsule_program* program = nullptr;
  RetryCCall(capsule_program_assemble, "reply", 5, &program);
  capsule_program_destroy(program);
  capsule_client* client = nullptr;
  RetryCCall(capsule_client_connect, nullptr, kTimeoutMs, &client);
  capsule_client_destroy(client);
  capsule_channel* channel = nullptr;
  RetryCCall(capsule_channel_open, 0, &channel);
  capsule_channel_destroy(channel);
  capsule_endpoint* endpoint = nullptr;
  RetryCCall(capsule_endpoint_open, "127.0.0.1:0", &endpoint);
  capsule_endpoint_destroy(endpoint);
  capsule_cache_server* server = nullptr;
  RetryCCall(capsule_cache_server_start, "127.0.0.1:0", &server);
  capsule_cache_server_destroy(server);
  return value;
}

}  // namespace

int main(int /*argument_count*/, char** arguments) {
  const std::string_view binding = arguments[1];
  const auto use_library = binding == "cpp" ? UseCppLibrary
                           : binding == "c" ? UseCLibrary
                                            : OpenCObjects;
  for (int call_count = 0; std::cin >> call_count;) {
    kLimitResources(call_count);
    const std::string value = use_library(std::to_string(call_count));
    std::cout << value << ' ' << kUnlimitResources() << '\n' << std::flush;
  }
}
