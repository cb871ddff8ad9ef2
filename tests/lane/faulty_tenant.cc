// A tenant that misuses its own lanes to a switch, for at most a minute. Under root it first
// becomes the user nobody. Usage: faulty_tenant PROFILE CREDENTIAL frames|garbage|holes|unread
#include <poll.h>
#include <sys/mman.h>

#include <iostream>
#include <random>
#include <thread>

#include "base/check.h"
#include "capsule/client.h"
#include "lane/frames.h"
#include "lane/tenant_lane.h"
#include "relay/relayed_lane.h"
#include "wire/udp_socket.h"

namespace capsule::lane {
namespace {

constexpr uid_t kNobodyId = 65534;

class FaultyTenant {
 public:
  FaultyTenant(Address switch_address, const wire::Target& target)
      : switch_address_(switch_address), target_(target) {}

  // Sends a capsule, whose answer nobody reads, and commits `fault`.
  void Misbehave(std::string_view fault) {
    if (lane_ == nullptr || writer_.IsClosing()) OpenLane();
    if (writer_.HasRoom()) WriteFrame(/*is_mutated=*/fault == "frames");
    auto* const memory = reinterpret_cast<std::byte*>(lane_->to_switch().control);
    if (fault == "garbage") {
      const std::array starts = {size_t{0}, offsetof(LaneMemory, to_switch),
                                 offsetof(LaneMemory, to_tenant)};
      memory[starts[random_() % starts.size()] + random_() % 4096] =
          static_cast<std::byte>(random_());
    } else if (fault == "holes") {
      madvise(memory - std::bit_cast<uintptr_t>(memory) % 4096, sizeof(LaneMemory), MADV_REMOVE);
    }
    lane_->WakeSwitch();
  }

 private:
  void OpenLane() {
    wire::SendBuffer request(switch_address_);
    request.AppendControlRequest(
        {.type = wire::RecordType::kProbe, .flags = wire::kLaneRequestFlag}, target_, {});
    for (lane_.reset(); lane_ == nullptr;) {
      socket_->Send(request);
      socket_->WaitUntilReadable(std::chrono::milliseconds(10));
      for (const wire::Datagram& datagram : socket_->Receive(buffer_)) {
        const std::optional<VerifiedOffer> offer = VerifyOffer(
            ParseOffer(datagram.bytes).value_or(Offer()), datagram.peer, MakeChannelKey(0));
        if (!offer) continue;
        lane_ = TenantLane::Connect(*offer);
        if (lane_ != nullptr) continue;
        lane_ = relay::RelayedLane::Connect(*offer, no_epoll_);
      }
      if (lane_ == nullptr) continue;
      auto result = TenantLane::AttachResult::kPending;
      while (result == TenantLane::AttachResult::kPending) {
        pollfd answer{lane_->connection_descriptor(), POLLIN, 0};
        if (poll(&answer, 1, /*timeout=*/2000) <= 0) break;
        result = lane_->Attach();
      }
      if (result != TenantLane::AttachResult::kAttached) lane_.reset();
    }
    writer_ = RingWriter(lane_->to_switch());
    lane_->AddProgram(program_.bytes());
  }

  void WriteFrame(bool is_mutated) {
    Word* const frame = writer_.GetFrame();
    writer_.GetFrameAs<CapsuleFrame>().target = target_;
    Word header = writer_.Advance(FrameHeader(FrameType::kCapsule), kFrameWords<CapsuleFrame>);
    if (is_mutated) {
      // Any bit but those of the stamp and the next line, so that the switch reads on.
      const size_t bit = 8 + random_() % (FrameHeader::kNextLineShift - 8);
      (random_() % 2 == 0 ? header : frame[1 + random_() % (kLineWords - 1)]) ^= Word{1} << bit;
    }
    StoreHeader(frame, header);
  }

  const Address switch_address_;
  const wire::Target target_;
  const Program program_ = Program::Assemble(".result words[32]\nmov words.0, 1").value();
  const std::unique_ptr<wire::UdpSocket> socket_ = wire::UdpSocket::Bind({}).value();
  wire::ReceiveBuffer buffer_;
  const FileDescriptor no_epoll_;
  std::unique_ptr<TenantLane> lane_;
  RingWriter writer_;
  std::mt19937_64 random_;
};

void Run(ClientOptions options, std::string_view fault) {
  const auto client = Client::Connect(std::move(options)).value();
  const Allocation allocation = client->CreateAllocation({.tables = {{.row_count = 1}}}).value();
  const AllocationInfo info = allocation.GetInfo();
  FaultyTenant tenant(info.switch_address, {info.id, info.tenant_id, info.epoch, info.token});
  for (int count = 1;; ++count) {
    tenant.Misbehave(fault);
    // More than a ring holds.
    if (count == 4000) std::cout << "misbehaving\n" << std::flush;
    std::this_thread::yield();
  }
}

}  // namespace
}  // namespace capsule::lane

int main(int argc, char** argv) {
  CAPSULE_CHECK(argc == 4, "expected 3 arguments, got {}", argc - 1);
  alarm(60);
  capsule::ClientOptions options = capsule::ClientOptions::FromProfile(argv[1]).value();
  options.credential = argv[2];
  CAPSULE_CHECK(geteuid() != 0 || setuid(capsule::lane::kNobodyId) == 0, "errno is {}", errno);
  capsule::lane::Run(std::move(options), argv[3]);
}
