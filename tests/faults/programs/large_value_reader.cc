// Calls SubmitRead repeatedly and then Get, for "key". Prints the value's size or the error of Get.
// Arguments: PROFILE ALLOCATION_ID SUBMIT_COUNT.
#include <cstdio>

#include "capsule/channel.h"
#include "capsule/client.h"
#include "capsule/services/cache.h"

int main(int /*argument_count*/, char** arguments) {
  const auto client =
      capsule::Client::Connect(capsule::ClientOptions::FromProfile(arguments[1]).value()).value();
  const capsule::Allocation allocation = client->OpenAllocation(std::stoull(arguments[2])).value();
  const auto channel = capsule::Channel::Open({.timeout = std::chrono::seconds(60)}).value();
  auto cache = capsule::services::Cache::Open(allocation).value();
  for (int count = std::stoi(arguments[3]); count > 0; --count) {
    if (!cache.SubmitRead(*channel, "key", 0).ok()) return 1;
    while (channel->GetPendingCount() > 0) channel->Poll(std::chrono::seconds(1));
  }
  const auto value = cache.Get(*channel, "key");
  const std::string result =
      value.ok() ? std::to_string(value->value_or("").size()) : value.status().ToString();
  std::puts(result.c_str());
}
