#include "dataplane/load.h"

#include <sys/epoll.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <algorithm>
#include <future>
#include <latch>

#include "base/check.h"
#include "fleet/cores.h"

namespace capsule::bench {
namespace {

// After this long without an answer, the outstanding capsules count as lost.
constexpr Duration kLossTimeout = std::chrono::milliseconds(200);
constexpr int64_t kMaxUnacknowledgedCount = 4096;

Duration ToDuration(double seconds) {
  return std::chrono::duration_cast<Duration>(std::chrono::duration<double>(seconds));
}

class ClientThread {
 public:
  struct Role {
    uint32_t index;
    uint32_t batch_size;
    // 0: a closed loop.
    double rate_per_s;
    bool is_flood;
  };

  ClientThread(const Role& role, const LoadOptions& options, const Traffic& traffic, Address server,
               std::span<const std::unique_ptr<wire::UdpSocket>> sockets)
      : role_(role),
        options_(options),
        traffic_(traffic),
        sockets_(sockets),
        batch_(server),
        random_(1, role.index) {
    for (const auto& socket : sockets) {
      epoll_event event{EPOLLIN, {socket.get()}};
      epoll_ctl(epoll_descriptor_, EPOLL_CTL_ADD, socket->descriptor(), &event);
    }
    if (!HasRandomTokens()) RequestSenderId();
  }
  ~ClientThread() { close(epoll_descriptor_); }

  LoadResult Run() {
    prctl(PR_SET_TIMERSLACK, 1);
    const bool is_polling = options_.client_cores.size() >= options_.GetTotalThreadCount();
    const bool is_open = role_.rate_per_s > 0;
    const Duration gap = ToDuration(is_open ? 1 / role_.rate_per_s : 0);
    TimePoint scheduled = Clock::now();
    const TimePoint end = scheduled + ToDuration(options_.duration_s);
    for (TimePoint now = scheduled; now < end; now = Clock::now()) {
      const TimePoint full_at = scheduled + gap * (role_.batch_size - 1);
      if (is_open ? now >= full_at : outstanding_count_ < options_.window * role_.batch_size) {
        if (is_open) result_.send_delay.Record((now - full_at).count());
        SendBatch(is_open ? scheduled : now);
        scheduled = full_at + gap;
        if (is_open) Receive(Duration::zero());
      } else if (is_open && is_polling) {
        Receive(Duration::zero());
      } else if (!Receive(is_open ? full_at - now : kLossTimeout) && !is_open) {
        outstanding_count_ = 0;
      }
    }
    while (outstanding_count_ > 0 && Receive(kLossTimeout)) {
    }
    result_.cpu_s = GetCpuSeconds(CLOCK_THREAD_CPUTIME_ID);
    if (!role_.is_flood) return result_;
    return {.wrong_count = result_.wrong_count,
            .throttled_count = result_.throttled_count,
            .flood_sent_count = result_.sent_count,
            .flood_verified_count = result_.verified_count,
            .latency = {},
            .send_delay = {},
            .cpu_s = result_.cpu_s};
  }

 private:
  struct Pending {
    Request request;
    TimePoint scheduled;
    // -1 once answered.
    int64_t request_id = -1;
  };

  bool HasRandomTokens() const { return role_.is_flood && options_.has_random_flood_tokens; }

  Request DrawRequest() {
    if (role_.is_flood) return traffic_.DrawRequest(random_, role_.index, traffic_.tenants()[0]);
    Request request;
    do {
      request = traffic_.DrawRequest(random_, role_.index);
    } while (options_.flood_per_s > 0 && request.tenant == traffic_.tenants().data());
    return request;
  }

  // An echo server issues none, and needs none.
  void RequestSenderId() {
    const auto& [tenant, arguments] = DrawRequest();
    batch_.AppendCapsule(tenant->target, 0, tenant->program, arguments);
    wire::UdpSocket& socket = *sockets_.back();
    socket.Send(batch_);
    CAPSULE_CHECK(socket.WaitUntilReadable(std::chrono::seconds(5)), "the server does not answer");
    if (const auto reply = wire::RecordReader(socket.Receive(buffer_)[0].bytes).ReadReply()) {
      batch_.numbering().sender_id = reply->results[0];
    }
  }

  void SendBatch(TimePoint scheduled) {
    const int64_t first_id = result_.sent_count;
    const int64_t end_id = result_.sent_count += role_.batch_size;
    for (int64_t id = first_id; id < end_id; ++id) GetPending(id) = {DrawRequest(), scheduled, id};
    batch_.Clear();
    // Nothing is retransmitted. The margin covers the reordering by a server with several threads.
    wire::Numbering& numbering = batch_.numbering();
    numbering.first_unacknowledged =
        numbering.next_sequence -
        std::min<uint64_t>(
            numbering.next_sequence,
            std::clamp<int64_t>(outstanding_count_ / role_.batch_size, 0, kMaxUnacknowledgedCount));
    // Grouped by program, as the client library does.
    for (const Service service :
         {Service::kCache, Service::kLoadBalancer, Service::kHeavyHitters}) {
      for (int64_t id = first_id; id < end_id; ++id) {
        const auto& [tenant, arguments] = GetPending(id).request;
        if (tenant->service != service) continue;
        wire::Target target = tenant->target;
        if (HasRandomTokens()) {
          target.token = std::bit_cast<wire::Token>(std::array{random_(), random_()});
        }
        batch_.AppendCapsule(target, id, tenant->program, arguments);
      }
    }
    sockets_[1 + random_.DrawBelow(sockets_.size() - 1)]->Send(batch_);
    outstanding_count_ += role_.batch_size;
  }

  // Returns false on a timeout.
  bool Receive(Duration timeout) {
    std::array<epoll_event, 64> events;
    const timespec limit{0, timeout.count()};
    const int count =
        epoll_pwait2(epoll_descriptor_, events.data(), events.size(), &limit, nullptr);
    for (int index = 0; index < count; ++index) {
      const auto datagrams =
          static_cast<wire::UdpSocket*>(events[index].data.ptr)->Receive(buffer_);
      const TimePoint now = Clock::now();
      for (const wire::Datagram& datagram : datagrams) CheckDatagram(datagram, now);
    }
    return count > 0;
  }

  void CheckDatagram(const wire::Datagram& datagram, TimePoint now) {
    for (wire::RecordReader reader(datagram.bytes); !reader.IsComplete();) {
      if (const auto reply = reader.ReadReply()) {
        CheckAnswer(reply->header->request_id, reply->header->status, reply->results, now);
      } else if (const auto forward = reader.ReadForward()) {
        CheckAnswer(forward->header->request_id, ReplyStatus::kForwarded, forward->results, now);
      } else if (const auto echo = reader.ReadRequest()) {
        Pending& pending = GetPending(echo->header->request_id);
        Complete(echo->header->request_id,
                 std::ranges::equal(echo->arguments, pending.request.arguments), now);
      } else if (reader.ReadProgram() == nullptr) {
        ++result_.wrong_count;
        return;
      }
    }
  }

  void CheckAnswer(int64_t request_id, ReplyStatus status, std::span<const Word> results,
                   TimePoint now) {
    if (HasRandomTokens()) return Complete(request_id, status == ReplyStatus::kAccessDenied, now);
    if (status == ReplyStatus::kThrottled) {
      ++result_.throttled_count;
      --outstanding_count_;
      return;
    }
    Complete(request_id, IsCorrectAnswer(GetPending(request_id).request, status, results), now);
  }

  void Complete(int64_t request_id, bool is_correct, TimePoint now) {
    Pending& pending = GetPending(request_id);
    // The answer is so late that its slot has been reused, so it counts as lost.
    if (request_id + pending_.size() < result_.sent_count) return;
    is_correct &= std::exchange(pending.request_id, -1) == request_id;
    ++(is_correct ? result_.verified_count : result_.wrong_count);
    result_.latency.Record((now - pending.scheduled).count());
    --outstanding_count_;
  }

  Pending& GetPending(int64_t request_id) { return pending_[request_id & (pending_.size() - 1)]; }

  const Role role_;
  const LoadOptions& options_;
  const Traffic& traffic_;
  const std::span<const std::unique_ptr<wire::UdpSocket>> sockets_;
  const int epoll_descriptor_ = epoll_create1(EPOLL_CLOEXEC);
  wire::SendBuffer batch_;
  wire::ReceiveBuffer buffer_;
  loadgen::Random random_;
  std::vector<Pending> pending_{size_t{1} << 17};
  int64_t outstanding_count_ = 0;
  LoadResult result_;
};

}  // namespace

void LoadResult::Add(const LoadResult& other) {
  sent_count += other.sent_count;
  verified_count += other.verified_count;
  wrong_count += other.wrong_count;
  throttled_count += other.throttled_count;
  flood_sent_count += other.flood_sent_count;
  flood_verified_count += other.flood_verified_count;
  latency.Add(other.latency);
  send_delay.Add(other.send_delay);
  cpu_s += other.cpu_s;
}

UdpLoad::UdpLoad(const LoadOptions& options, uint32_t client_ip)
    : options_(options), sockets_(options.GetTotalThreadCount()) {
  for (auto& sockets : sockets_) {
    sockets.resize(1 + std::max(options.socket_count / options.thread_count, 1U));
    for (auto& socket : sockets) socket = wire::UdpSocket::Bind({client_ip, 0}).value();
  }
}

std::vector<Address> UdpLoad::GetEndpoints() const {
  std::vector<Address> endpoints;
  endpoints.reserve(sockets_.size());
  for (const auto& sockets : sockets_) endpoints.push_back(sockets[0]->local_address());
  return endpoints;
}

LoadResult UdpLoad::Run(const Traffic& traffic, Address server) {
  // No thread measures while another still faults in its tables.
  std::latch start(sockets_.size());
  std::vector<std::future<LoadResult>> threads;
  for (uint32_t index = 0; index < sockets_.size(); ++index) {
    ClientThread::Role role{index, options_.batch_size, options_.rate_per_s / options_.thread_count,
                            false};
    if (index >= options_.thread_count) {
      role = {index, options_.flood_batch_size, options_.flood_per_s / options_.flood_thread_count,
              true};
    }
    threads.push_back(std::async(std::launch::async, [&, role] {
      const std::span cores(options_.client_cores);
      if (!cores.empty()) ConfineThread(0, cores.subspan(role.index % cores.size(), 1));
      ClientThread client(role, options_, traffic, server, sockets_[role.index]);
      start.arrive_and_wait();
      return client.Run();
    }));
  }
  LoadResult result;
  for (auto& thread : threads) result.Add(thread.get());
  return result;
}

}  // namespace capsule::bench
