// The C++ client of docs/tutorial.md. Usage: rate-limiter-example PROGRAM_FILE
#include <capsule/channel.h>
#include <capsule/client.h>
#include <capsule/program.h>

#include <array>
#include <cstdlib>
#include <fstream>
#include <iostream>
#include <sstream>

namespace {

void CheckStatus(const absl::Status& status) {
  if (status.ok()) return;
  std::cerr << status << '\n';
  std::quick_exit(1);
}

template <typename Value>
Value GetValue(absl::StatusOr<Value> result) {
  CheckStatus(result.status());
  return *std::move(result);
}

// Sends 100 requests of one user in batches, and returns how many the switch allowed.
int CountAllowed(capsule::Channel& channel, const capsule::Allocation& allocation,
                 const capsule::Program& program) {
  // user, interval_us, burst.
  const std::array<capsule::Word, 3> arguments = {7, 60'000'000, 10};
  for (int request = 0; request < 100; ++request) {
    if (!channel.Submit(allocation, program, {.arguments = arguments})) break;
  }
  int allowed_count = 0;
  while (channel.GetPendingCount() > 0) {
    for (const capsule::Completion& completion : channel.Poll(std::chrono::seconds(1))) {
      CheckStatus(capsule::ToStatus(completion));
      if (completion.results[0] == 1) ++allowed_count;
    }
  }
  return allowed_count;
}

}  // namespace

int main(int argc, char** argv) {
  std::stringstream source;
  if (argc != 2 || !(source << std::ifstream(argv[1]).rdbuf())) {
    std::cerr << "usage: rate-limiter-example examples/rate_limiter/rate_limiter.asm\n";
    return 2;
  }
  const capsule::Program program = GetValue(capsule::Program::Assemble(source.str()));
  const auto client =
      GetValue(capsule::Client::Connect(GetValue(capsule::ClientOptions::FromProfile())));
  const auto channel = GetValue(capsule::Channel::Open());
  const capsule::Allocation allocation = GetValue(
      client->CreateAllocation({.tables = {{"users", capsule::TablePolicy::kSketch, 1000, 2}}}));

  std::cout << "allowed: " << CountAllowed(*channel, allocation, program) << '\n';
  GetValue(client->ResizeAllocation(allocation.GetId(), {50000}));
  std::cout << "allowed after the resize: " << CountAllowed(*channel, allocation, program) << '\n';
  CheckStatus(client->DeleteAllocation(allocation.GetId()));
}
