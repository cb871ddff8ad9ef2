// A tenant that misuses its own link to its agent, for at most a minute. Under root it first
// becomes the user nobody. Usage: faulty_agent_tenant PROFILE CREDENTIAL
// frames|garbage|holes|unread
#include <sys/mman.h>

#include <iostream>
#include <random>
#include <thread>

#include "base/check.h"
#include "capsule/channel.h"
#include "capsule/client.h"
#include "port/link_mappings.h"

namespace capsule::port {
namespace {

constexpr uid_t kNobodyId = 65534;

// Continues the request ring after the last frame of the channel, with mutated copies of that
// frame.
class FrameForger {
 public:
  explicit FrameForger(LinkMemory& memory) : ring_(memory.data[1]) {
    const FrameHeader* last = GetHeader(sizeof(RingControl) / kCacheLineBytes);
    while (GetHeader(last->next_line)->stamp == last->stamp + 1) last = GetHeader(last->next_line);
    const auto* bytes = reinterpret_cast<const std::byte*>(last + 1);
    request_.assign(bytes, bytes + last->size);
    next_stamp_ = last->stamp + 1;
    header_ = GetHeader(last->next_line);
  }

  // Returns when the switch has consumed the frame.
  void WriteFrame(std::mt19937_64& random) {
    const std::atomic<uint32_t>& read_count = RingMemory{ring_, 0}.control().read_count;
    const uint32_t earlier_count = read_count;
    auto* bytes = reinterpret_cast<std::byte*>(header_ + 1);
    std::ranges::copy(request_, bytes);
    bytes[random() % request_.size()] = static_cast<std::byte>(random());
    header_->size = random() % 2 == 0 ? request_.size() : random();
    // Any line but those of the control block.
    header_->next_line = random() | sizeof(RingControl) / kCacheLineBytes;
    header_->stamp = next_stamp_++;
    header_ = GetHeader(header_->next_line);
    while (read_count == earlier_count) std::this_thread::yield();
  }

 private:
  FrameHeader* GetHeader(uint32_t line) const {
    return reinterpret_cast<FrameHeader*>(ring_ + line * kCacheLineBytes % kRingBytes);
  }

  std::byte* const ring_;
  std::vector<std::byte> request_;
  uint64_t next_stamp_;
  FrameHeader* header_;
};

void Run(ClientOptions options, std::string_view fault) {
  const auto client = Client::Connect(std::move(options)).value();
  const Allocation allocation = client->CreateAllocation({.tables = {{.row_count = 1}}}).value();
  const auto channel = Channel::Open().value();
  const Program program = Program::Assemble(".result words[32]\nmov words.0, 1").value();
  while (ListLinkMappings().empty()) channel->Call(allocation, program, {});
  LinkMemory& memory = *ListLinkMappings().front();
  do {
    channel->Call(allocation, program, {});
  } while (RingMemory{memory.data[1], 0}.control().read_count == 0);
  FrameForger forger(memory);
  std::mt19937_64 random;
  for (int count = 1;; ++count) {
    if (fault == "frames") {
      forger.WriteFrame(random);
    } else if (fault == "garbage") {
      memory.data[random() % 2][random() % 4096] = static_cast<std::byte>(random());
    } else if (fault == "holes") {
      madvise(&memory, sizeof(memory), MADV_REMOVE);
    }
    // The switch answers these, and nobody reads the answers.
    if (fault != "frames" && channel->Submit(allocation, program, {.expect_reply = false})) {
      channel->Flush();
    }
    if (count == 2000) std::cout << "misbehaving\n" << std::flush;
    std::this_thread::yield();
  }
}

}  // namespace
}  // namespace capsule::port

int main(int argc, char** argv) {
  CAPSULE_CHECK(argc == 4, "expected 3 arguments, got {}", argc - 1);
  alarm(60);
  capsule::ClientOptions options = capsule::ClientOptions::FromProfile(argv[1]).value();
  options.credential = argv[2];
  CAPSULE_CHECK(geteuid() != 0 || setuid(capsule::port::kNobodyId) == 0, "errno is {}", errno);
  capsule::port::Run(std::move(options), argv[3]);
}
