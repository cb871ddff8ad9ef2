// A warmed-up channel allocates nothing. In a program of its own, because it replaces operator new.
#include <cstdlib>
#include <new>

#include "client/scripted_switch.h"

namespace {
size_t allocation_count = 0;
}  // namespace

// Not inlined, because GCC would then warn that free releases memory from operator new.
[[gnu::noinline]] void* operator new(size_t size) {
  ++allocation_count;
  void* pointer = std::malloc(size == 0 ? 1 : size);
  if (pointer == nullptr) throw std::bad_alloc();
  return pointer;
}
[[gnu::noinline]] void operator delete(void* pointer) noexcept { std::free(pointer); }
[[gnu::noinline]] void operator delete(void* pointer, size_t) noexcept { std::free(pointer); }

namespace capsule {
namespace {

constexpr size_t kCapsulesPerRound = 100;

// Returns how many times the channel allocated.
size_t RunRound(ScriptedSwitch& source, Channel& channel, const Allocation& allocation,
                const Program& program) {
  size_t initial_count = allocation_count;
  for (size_t i = 0; i < kCapsulesPerRound; ++i) {
    EXPECT_TRUE(
        channel.Submit(allocation, program, {.payload = "a payload beyond any inline size"}));
  }
  channel.Flush();
  const size_t send_count = allocation_count - initial_count;
  for (const ReceivedRequest& request : source.Receive())
    source.Reply(request, ReplyStatus::kOk, {1});
  initial_count = allocation_count;
  while (channel.GetPendingCount() > 0) channel.Poll(std::chrono::seconds(1));
  channel.Poll();
  return send_count + allocation_count - initial_count;
}

TEST(SteadyStateTest, SubmitAndPollAllocateNothing) {
  ScriptedSwitch source;
  const Allocation allocation(source.MakeInfo());
  const Program program;
  const auto channel = Channel::Open().value();
  source.Connect(*channel);
  EXPECT_GT(RunRound(source, *channel, allocation, program), 0);
  for (int round = 0; round < 3; ++round) RunRound(source, *channel, allocation, program);
  for (int round = 0; round < 50; ++round) {
    ASSERT_EQ(RunRound(source, *channel, allocation, program), 0);
  }
}

}  // namespace
}  // namespace capsule
