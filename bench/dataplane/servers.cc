#include "dataplane/servers.h"

#include <netinet/udp.h>
#include <poll.h>
#include <unistd.h>

#include <condition_variable>
#include <mutex>
#include <thread>

#include "base/check.h"
#include "dataplane/packet_thread.h"
#include "pipeline/datagram_recorder.h"

namespace capsule::bench {
namespace {

constexpr Duration kStopCheckInterval = std::chrono::milliseconds(100);

class InstallJob final : public pipeline::Job {
 public:
  explicit InstallJob(const Traffic& traffic) : traffic_(traffic) {}
  Progress RunSlice(pipeline::Pipeline& pipeline) override {
    traffic_.Install(pipeline);
    return Progress::kFinished;
  }

 private:
  const Traffic& traffic_;
};

class Switch final : public Server {
 public:
  Switch(const Traffic& traffic, uint32_t overflow_thread_count)
      : thread_(dataplane::PacketThread::Start({{kLoopbackIp, 0}, overflow_thread_count}).value()) {
    thread_->SetLeaseDeadline(TimePoint::max());
    thread_->SubmitJob(std::make_unique<InstallJob>(traffic));
    pollfd request{thread_->finished_job_descriptor(), POLLIN, 0};
    poll(&request, 1, -1);
  }
  Address GetAddress() const override { return thread_->local_address(); }

 private:
  const std::unique_ptr<dataplane::PacketThread> thread_;
};

class EchoServer final : public Server {
 public:
  Address GetAddress() const override { return socket_->local_address(); }

 private:
  static constexpr size_t kMessageCount = 32;

  struct Message {
    std::array<std::byte, 65536> bytes;
    iovec data;
    sockaddr_in peer;
    alignas(cmsghdr) std::byte control[CMSG_SPACE(sizeof(int))];
  };

  void Run(const std::stop_token& stop) {
    std::vector<Message> messages(kMessageCount);
    std::array<mmsghdr, kMessageCount> headers;
    for (int count = kMessageCount; !stop.stop_requested();) {
      for (int index = 0; index < count; ++index) {
        auto& [bytes, data, peer, control] = messages[index];
        data = {bytes.data(), bytes.size()};
        headers[index].msg_hdr = {&peer, sizeof(peer), &data, 1, control, sizeof(control), 0};
      }
      if (count < static_cast<int>(kMessageCount)) socket_->WaitUntilReadable(kStopCheckInterval);
      count = recvmmsg(socket_->descriptor(), headers.data(), kMessageCount, 0, nullptr);
      for (int index = 0; index < count; ++index) {
        messages[index].data.iov_len = headers[index].msg_len;
        // The segment size that GRO reported is also a valid little-endian one for GSO.
        if (cmsghdr* control = CMSG_FIRSTHDR(&headers[index].msg_hdr)) {
          control->cmsg_type = UDP_SEGMENT;
          control->cmsg_len = CMSG_LEN(sizeof(uint16_t));
        }
      }
      if (count > 0) sendmmsg(socket_->descriptor(), headers.data(), count, 0);
    }
  }

  const std::unique_ptr<wire::UdpSocket> socket_ = wire::UdpSocket::Bind({kLoopbackIp, 0}).value();
  const std::jthread thread_{[this](const std::stop_token& stop) { Run(stop); }};
};

// Every thread receives, executes under a mutex and sends.
class LockingSwitch final : public Server {
 public:
  LockingSwitch(const Traffic& traffic, uint32_t thread_count, SocketSharing sharing) {
    pipeline_.memory().MakeResident();
    traffic.Install(pipeline_);
    std::shared_ptr<wire::UdpSocket> socket;
    for (uint32_t index = 0; index < thread_count; ++index) {
      if (socket == nullptr || sharing == SocketSharing::kSocketPerThread) {
        socket = wire::UdpSocket::Bind(address_, wire::PortSharing::kShared).value();
      }
      address_ = socket->local_address();
      const bool waits_for_backlog = index > 0 && sharing == SocketSharing::kOneSocket;
      threads_.emplace_back(
          [=, this](const std::stop_token& stop) { Run(*socket, waits_for_backlog, stop); });
    }
  }
  Address GetAddress() const override { return address_; }

 private:
  static constexpr size_t kMinMessagesToStayAwake = 4;

  void Run(wire::UdpSocket& socket, bool waits_for_backlog, const std::stop_token& stop) {
    wire::ReceiveBuffer buffer;
    wire::Outbox outbox(socket);
    while (!stop.stop_requested()) {
      if (!waits_for_backlog) {
        if (!buffer.IsFull()) socket.WaitUntilReadable(kStopCheckInterval);
      } else if (buffer.message_count() < kMinMessagesToStayAwake) {
        std::unique_lock lock(backlog_mutex_);
        backlog_.wait_for(lock, kStopCheckInterval);
      }
      const std::span<const wire::Datagram> datagrams = socket.Receive(buffer);
      if (buffer.IsFull()) backlog_.notify_one();
      // A holder needs about 10 us, and sleeping costs more.
      while (!mutex_.try_lock()) std::this_thread::yield();
      SetCurrentTime(pipeline_);
      pipeline_.ProcessInto(datagrams, outbox);
      mutex_.unlock();
      outbox.Flush();
    }
  }

  Address address_{kLoopbackIp, 0};
  std::mutex mutex_;
  std::mutex backlog_mutex_;
  std::condition_variable backlog_;
  pipeline::DatagramRecorder unused_sink_;
  pipeline::Pipeline pipeline_{unused_sink_};
  std::vector<std::jthread> threads_;
};

}  // namespace

std::unique_ptr<Server> StartSwitch(const Traffic& traffic, uint32_t overflow_thread_count) {
  return std::make_unique<Switch>(traffic, overflow_thread_count);
}

std::unique_ptr<Server> StartEchoServer() { return std::make_unique<EchoServer>(); }

std::unique_ptr<Server> StartLockingSwitch(const Traffic& traffic, uint32_t thread_count,
                                           SocketSharing sharing) {
  return std::make_unique<LockingSwitch>(traffic, thread_count, sharing);
}

void SetCurrentTime(pipeline::Pipeline& pipeline) {
  const TimePoint now = Clock::now();
  constexpr uint64_t kFirstWallTimeUs = uint64_t{1} << 30;
  pipeline.SetTime(now, kFirstWallTimeUs + now.time_since_epoch() / std::chrono::microseconds(1));
}

}  // namespace capsule::bench
