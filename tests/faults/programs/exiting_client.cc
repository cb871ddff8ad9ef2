// Uses the library while its thread or its process exits. Arguments: PROFILE ALLOCATION_ID MODE.
#include <cstdio>
#include <thread>

#include "capsule/channel.h"
#include "capsule/client.h"

namespace capsule {
namespace {

constexpr int kCapsulesPerRound = 10;

// The destructor runs one more round, and prints the number of replies.
class Sender {
 public:
  ~Sender() {
    if (client_ == nullptr) return;
    RunRound();
    std::printf("%d\n", reply_count_);
  }

  void Connect(const std::string& profile, AllocationId id) {
    options_ = ClientOptions::FromProfile(profile).value();
    client_ = Client::Connect(options_).value();
    allocation_ = client_->OpenAllocation(id).value();
    channel_ = Channel::Open({.timeout = std::chrono::seconds(20)}).value();
    RunRound();
  }

 private:
  void RunRound() {
    Client::Connect(options_)
        .value()
        ->AccessMemory(allocation_.GetId(), {.epoch = allocation_.GetEpoch(), .snapshot = true})
        .value();
    const Program program = Program::Assemble(".array counts\nfetch_add _, counts[0], 1").value();
    for (int count = 0; count < kCapsulesPerRound; ++count) {
      if (!channel_->Submit(allocation_, program, {})) std::abort();
    }
    while (channel_->GetPendingCount() > 0) {
      for (const Completion& completion : channel_->Poll())
        reply_count_ += completion.IsOk() ? 1 : 0;
    }
  }

  ClientOptions options_;
  std::unique_ptr<Client> client_;
  Allocation allocation_;
  std::unique_ptr<Channel> channel_;
  int reply_count_ = 0;
};

Sender global_sender;

}  // namespace
}  // namespace capsule

int main(int /*argument_count*/, char** arguments) {
  const capsule::AllocationId id = std::stoull(arguments[2]);
  const std::string mode = arguments[3];
  if (mode == "global") {
    capsule::global_sender.Connect(arguments[1], id);
  } else if (mode == "thread_local") {
    std::thread([&] {
      thread_local capsule::Sender sender;
      sender.Connect(arguments[1], id);
    }).join();
  } else {
    // Runs after any exit handler that the first client causes.
    static const auto kOptions = capsule::ClientOptions::FromProfile(arguments[1]).value();
    std::atexit([] { capsule::Client::Connect(kOptions).value()->ListAllocations().value(); });
    capsule::Sender sender;
    sender.Connect(arguments[1], id);
    std::exit(0);
  }
}
