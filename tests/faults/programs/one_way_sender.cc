// After each line of input, submits a one-way packet through a balancer and polls once without a
// timeout. The line is the payload. Arguments: PROFILE ALLOCATION_ID.
#include <iostream>
#include <string>

#include "capsule/channel.h"
#include "capsule/client.h"
#include "capsule/services/load_balancer.h"

int main(int /*argument_count*/, char** arguments) {
  const auto options = capsule::ClientOptions::FromProfile(arguments[1]).value();
  const auto client = capsule::Client::Connect(options).value();
  const auto allocation = client->OpenAllocation(std::stoull(arguments[2])).value();
  const auto balancer = capsule::services::LoadBalancer::Open(allocation).value();
  const auto channel = capsule::Channel::Open().value();
  balancer.Route(*channel, 0).IgnoreError();
  std::cout << '\n' << std::flush;
  for (std::string line; std::getline(std::cin, line);) {
    if (!balancer.SubmitPacket(*channel, 0, line, 0, /*expect_reply=*/false)) return 1;
    channel->Poll();
  }
}
