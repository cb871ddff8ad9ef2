// Fills a small channel with capsules for one allocation, and prints whether it then accepts one
// for another. Arguments: PROFILE FIRST_ALLOCATION_ID SECOND_ALLOCATION_ID.
#include <cstdio>

#include "capsule/channel.h"
#include "capsule/client.h"

int main(int /*argument_count*/, char** arguments) {
  const auto options = capsule::ClientOptions::FromProfile(arguments[1]).value();
  const auto client = capsule::Client::Connect(options).value();
  const auto first = client->OpenAllocation(std::stoull(arguments[2])).value();
  const auto second = client->OpenAllocation(std::stoull(arguments[3])).value();
  const auto program = capsule::Program::Assemble("reply").value();
  const auto channel = capsule::Channel::Open({.max_pending = 64}).value();
  while (channel->Submit(first, program, {})) {
  }
  std::puts(channel->Submit(second, program, {}) ? "accepted" : "refused");
}
