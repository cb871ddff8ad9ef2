// Counts a key twice on the fleet of the default profile and prints the estimate.
#include <capsule/channel.h>
#include <capsule/client.h>
#include <capsule/services/heavy_hitters.h>

#include <iostream>

int main() {
  using capsule::services::HeavyHitters;
  const auto client =
      capsule::Client::Connect(capsule::ClientOptions::FromProfile().value()).value();
  const auto channel = capsule::Channel::Open().value();
  const capsule::Allocation allocation =
      client->CreateAllocation({.tables = HeavyHitters::MakeTables(4096).value()}).value();
  const HeavyHitters counter = HeavyHitters::Open(allocation).value();
  counter.Add(*channel, /*key=*/7, /*weight=*/40).value();
  std::cout << counter.Add(*channel, /*key=*/7, /*weight=*/2).value().estimate << "\n";
}
