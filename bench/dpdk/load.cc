// A closed loop in which each sender has its own UDP port and one outstanding request, so that
// every frame in either direction holds one request or one reply. A model predicts each estimate.
#include <endian.h>

#include <algorithm>
#include <cstring>

#include "base/check.h"
#include "dpdk/sketch.h"
#include "loadgen/samplers.h"
#include "wire/send_buffer.h"

namespace capsule::bench {
namespace {

constexpr uint32_t kKeyCount = 1'000'000;
constexpr size_t kDigestCount = 1 << 22;
constexpr uint16_t kFirstPort = 10'000;
constexpr Duration kReplyTimeout = std::chrono::seconds(5);
constexpr Duration kSampleInterval = std::chrono::milliseconds(20);

struct CapsulePrefix {
  wire::DatagramHeader datagram;
  wire::SenderRecord sender;
};
struct CapsuleSuffix {
  wire::RequestHeader header;
  wire::Target target;
  Word digest;
};
struct CapsuleReply {
  wire::DatagramHeader datagram;
  wire::ReplyHeader header;
  Word result;
};

template <typename Message>
Message ReadMessage(std::span<const std::byte> payload) {
  CAPSULE_CHECK(payload.size() == sizeof(Message), "a reply has {} bytes", payload.size());
  Message message;
  std::memcpy(&message, payload.data(), sizeof(message));
  return message;
}

class Load {
 public:
  Load(dpdk::Device& device, ServerKind kind, uint32_t sender_count)
      : device_(device), kind_(kind), senders_(sender_count) {
    loadgen::Random random(1, 0);
    const loadgen::ZipfSampler keys(kKeyCount, 0.99);
    for (Word& digest : digests_) digest = HashWords(keys.DrawRank(random), 0);
    const loadgen::ZipfSampler tenants(kTenantCount, 0.5);
    for (Sender& sender : senders_) sender.tenant_index = tenants.DrawRank(random);
    wire::SendBuffer buffer;
    buffer.AppendCapsule({}, 0, Program::Assemble(kSketchSource).value(), std::array<Word, 1>{});
    datagram_.assign(buffer.bytes().begin(), buffer.bytes().end());
  }

  bool Run(Duration duration) {
    // The first request of a sender gets its ID from a switch.
    for (Sender& sender : senders_) {
      SendRequest(sender);
      CAPSULE_CHECK(WaitForReplies(), "the server does not answer");
    }
    verified_count_ = 0;
    for (Sender& sender : senders_) SendRequest(sender);
    std::vector<double> rates;
    const TimePoint start = Clock::now();
    while (Clock::now() < start + duration) rates.push_back(MeasureRate());
    const double rate = GetMillionsPerSecond(verified_count_, start);
    WaitForReplies();
    std::ranges::sort(rates);
    fmt::print(
        "{:5.2f} M verified/s (20 ms intervals: median {:.2f}, p90 {:.2f}), {} wrong, {} lost, "
        "{}-byte requests\n",
        rate, rates[rates.size() / 2], rates[rates.size() * 9 / 10], wrong_count_,
        outstanding_count_,
        sizeof(dpdk::FrameHeaders) +
            (kind_ == ServerKind::kSwx ? sizeof(SwxMessage) : datagram_.size()));
    return wrong_count_ == 0 && outstanding_count_ == 0;
  }

 private:
  struct Sender {
    uint32_t tenant_index = 0;
    uint64_t id = 0;
    uint64_t sequence = 0;
    Word expected_result = 0;
  };

  static double GetMillionsPerSecond(uint64_t count, TimePoint start) {
    return count / std::chrono::duration<double, std::micro>(Clock::now() - start).count();
  }

  double MeasureRate() {
    const TimePoint start = Clock::now();
    const uint64_t earlier_count = verified_count_;
    while (Clock::now() < start + kSampleInterval) {
      for (size_t index = 0; index < dpdk::Device::kBurstSize; ++index) {
        Sender* sender = ReceiveReply();
        if (sender == nullptr) break;
        SendRequest(*sender);
      }
      device_.SendQueuedFrames();
    }
    return GetMillionsPerSecond(verified_count_ - earlier_count, start);
  }

  bool WaitForReplies() {
    device_.SendQueuedFrames();
    const TimePoint deadline = Clock::now() + kReplyTimeout;
    while (outstanding_count_ > 0 && Clock::now() < deadline) ReceiveReply();
    return outstanding_count_ == 0;
  }

  Word UpdateModel(uint32_t tenant_index, Word digest) {
    uint32_t estimate = UINT32_MAX;
    for (auto& counters : sketches_[tenant_index]) {
      estimate = std::min(estimate, ++counters[digest % kSketchWidth]);
      digest >>= kDigestShift;
    }
    return estimate;
  }

  void SendRequest(Sender& sender) {
    const Word digest = digests_[request_count_++ % kDigestCount];
    ++sender.sequence;
    ++outstanding_count_;
    const bool is_executed = kind_ == ServerKind::kSwx || sender.id != 0;
    sender.expected_result = is_executed ? UpdateModel(sender.tenant_index, digest) : digest;
    if (kind_ == ServerKind::kSwx) {
      const SwxMessage message{htonl(sender.tenant_index), htonl(kSwxToken), sender.sequence,
                               htobe64(digest)};
      return SendPayload(sender, std::as_bytes(std::span(&message, 1)));
    }
    reinterpret_cast<CapsulePrefix*>(datagram_.data())->sender = {.sender_id = sender.id,
                                                                  .sequence = sender.sequence};
    new (&datagram_[datagram_.size() - sizeof(CapsuleSuffix)])
        CapsuleSuffix{{.argument_count = 1, .request_id = sender.sequence},
                      MakeTarget(sender.tenant_index),
                      digest};
    SendPayload(sender, datagram_);
  }

  void SendPayload(const Sender& sender, std::span<const std::byte> payload) {
    const Address source{kClientIp,
                         static_cast<uint16_t>(kFirstPort + (&sender - senders_.data()))};
    // Both ends of the link have the same MAC address.
    const dpdk::UdpFrame frame{{device_.mac(), source}, {device_.mac(), kServerAddress}, payload};
    device_.QueueFrame(sizeof(dpdk::FrameHeaders) + payload.size(),
                       [&](std::byte* output) { WriteFrame(frame, output); });
  }

  // Returns the sender that has been answered, or null.
  Sender* ReceiveReply() {
    const std::optional<dpdk::UdpFrame> frame = dpdk::ParseFrame(device_.ReceiveFrame());
    if (!frame) return nullptr;
    Sender& sender = senders_.at(frame->destination.address.port - kFirstPort);
    ++(CheckReply(sender, frame->payload) ? verified_count_ : wrong_count_);
    --outstanding_count_;
    return &sender;
  }

  bool CheckReply(Sender& sender, std::span<const std::byte> payload) const {
    if (kind_ == ServerKind::kSwx) {
      const auto reply = ReadMessage<SwxMessage>(payload);
      return reply.request_id == sender.sequence && be64toh(reply.value) == sender.expected_result;
    }
    if (kind_ == ServerKind::kEcho) {
      if (payload.size() != datagram_.size()) return false;
      const auto echo = ReadMessage<CapsuleSuffix>(payload.last(sizeof(CapsuleSuffix)));
      return echo.header.request_id == sender.sequence && echo.digest == sender.expected_result;
    }
    const auto reply = ReadMessage<CapsuleReply>(payload);
    if (sender.id == 0) {
      sender.id = reply.result;
      return reply.header.status == ReplyStatus::kUnknownSender;
    }
    return reply.header.status == ReplyStatus::kOk && reply.header.request_id == sender.sequence &&
           reply.result == sender.expected_result;
  }

  using Sketch = std::array<std::array<uint32_t, kSketchWidth>, kSketchDepth>;

  dpdk::Device& device_;
  const ServerKind kind_;
  std::vector<Sender> senders_;
  std::vector<Word> digests_ = std::vector<Word>(kDigestCount);
  std::vector<Sketch> sketches_ = std::vector<Sketch>(kTenantCount);
  std::vector<std::byte> datagram_;
  uint64_t request_count_ = 0;
  uint64_t outstanding_count_ = 0;
  uint64_t verified_count_ = 0;
  uint64_t wrong_count_ = 0;
};

}  // namespace

bool RunLoad(dpdk::Device& device, ServerKind kind, uint32_t sender_count, Duration duration) {
  Load load(device, kind, sender_count);
  const TimePoint deadline = Clock::now() + kReplyTimeout;
  for (rte_eth_link link{}; link.link_status == RTE_ETH_LINK_DOWN;) {
    CAPSULE_CHECK(Clock::now() < deadline, "the memif link is down");
    rte_eth_link_get_nowait(0, &link);
  }
  return load.Run(duration);
}

}  // namespace capsule::bench
