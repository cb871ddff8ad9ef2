#include "capsule/endpoint.h"

#include <absl/container/flat_hash_map.h>

#include <mutex>
#include <vector>

#include "base/check.h"
#include "base/status.h"
#include "client/route.h"
#include "port/socket.h"
#include "wire/outbox.h"

namespace capsule {

class Endpoint::Impl {
 public:
  explicit Impl(std::unique_ptr<port::Socket> socket) : socket_(std::move(socket)) {}

  void Accept(const Allocation& allocation, uint64_t tag) {
    const std::scoped_lock lock(mutex_);
    senders_[allocation.GetId()] = {allocation, tag};
  }

  void Remove(AllocationId id) {
    const std::scoped_lock lock(mutex_);
    senders_.erase(id);
  }

  std::span<const Forward> Receive(Duration timeout) {
    forward_count_ = 0;
    const TimePoint start = Clock::now();
    std::span<const wire::Datagram> datagrams = socket_->Receive(receive_buffer_, start);
    for (TimePoint now = start; datagrams.empty() && now - start < timeout &&
                                socket_->WaitUntilReadable(timeout - (now - start));) {
      now = Clock::now();
      datagrams = socket_->Receive(receive_buffer_, now);
    }
    if (datagrams.empty()) return {};
    const std::scoped_lock lock(mutex_);
    for (const wire::Datagram& datagram : datagrams) {
      wire::RecordReader reader(datagram.bytes);
      const size_t earlier_count = forward_count_;
      while (const auto forward = reader.ReadForward()) AddForward(*forward);
      if (forward_count_ > earlier_count) socket_->ConfirmPeer(datagram.peer);
      if (!reader.IsComplete()) ++counters_.malformed_datagrams;
    }
    return std::span(forwards_).first(forward_count_);
  }

  bool Reply(const ReplyTarget& target, std::span<const Word> results, std::string_view payload) {
    if (results.size() > kMaxResultWords ||
        wire::GetRecordBytes<wire::ReplyHeader>(results.size(), payload.size()) >
            wire::kMaxRecordBytes) {
      return false;
    }
    const auto [header, words] = outbox_.AddRecord<wire::ReplyHeader>(
        wire::PackAddress(target.client), results.size(), std::as_bytes(std::span(payload)));
    header.result_count = results.size();
    header.request_id = target.request_id;
    header.epoch = target.epoch;
    header.version = target.version;
    CopyWords(results, words);
    ++counters_.replies;
    return true;
  }

  void Flush() { outbox_.Flush(); }

  bool MayHaveMoreForwards() const { return receive_buffer_.IsFull(); }
  port::Socket& socket() const { return *socket_; }
  const EndpointCounters& counters() const { return counters_; }

 private:
  struct Sender {
    Allocation allocation;
    uint64_t tag = 0;
    // The fields below are from the route as of this sequence number. A route in use is past 0.
    uint64_t route_sequence = 0;
    uint64_t secret = 0;
    uint32_t latest_epoch = 0;
  };

  static bool IsAuthentic(Sender& sender, const wire::ForwardHeader& header) {
    const client::Route& route = *sender.allocation.route_;
    if (const uint64_t sequence = route.GetSequence(); sequence != sender.route_sequence)
        [[unlikely]] {
      const client::RouteState state = route.Load();
      sender.route_sequence = sequence;
      sender.secret = wire::DeriveForwardSecret(state.GetToken());
      sender.latest_epoch = state.latest_epoch;
    }
    return header.HasSecret(sender.secret) && header.epoch >= sender.latest_epoch;
  }

  void AddForward(const wire::ForwardView& forward) {
    const wire::ForwardHeader& header = *forward.header;
    const auto sender = senders_.find(header.allocation_id);
    if (sender == senders_.end() || !IsAuthentic(sender->second, header)) {
      ++counters_.rejected;
      return;
    }
    ++counters_.accepted;
    if (forward_count_ == forwards_.size()) forwards_.emplace_back();
    Forward& entry = forwards_[forward_count_++];
    entry.target.client = header.client();
    entry.target.request_id = header.request_id;
    entry.target.allocation_id = header.allocation_id;
    entry.target.epoch = header.epoch;
    entry.target.version = header.version;
    entry.tag = sender->second.tag;
    entry.arguments = forward.arguments;
    entry.words = forward.results;
    entry.payload = {reinterpret_cast<const char*>(forward.payload.data()), forward.payload.size()};
  }

  const std::unique_ptr<port::Socket> socket_;
  wire::ReceiveBuffer receive_buffer_;
  wire::Outbox outbox_{*socket_};
  // Entries are reused, because zeroing a new one costs as much as filling it.
  std::vector<Forward> forwards_;
  size_t forward_count_ = 0;
  EndpointCounters counters_;

  // Taken once for each batch of datagrams.
  std::mutex mutex_;
  absl::flat_hash_map<AllocationId, Sender> senders_;
};

absl::StatusOr<std::unique_ptr<Endpoint>> Endpoint::Open(Address local_address) {
  CAPSULE_ASSIGN_OR_RETURN(auto socket, port::Socket::Open(local_address, port::Role::kEndpoint));
  return std::unique_ptr<Endpoint>(new Endpoint(std::make_unique<Impl>(std::move(socket))));
}

Endpoint::Endpoint(std::unique_ptr<Impl> impl) : impl_(std::move(impl)) {}

Endpoint::~Endpoint() { impl_->Flush(); }

void Endpoint::Accept(const Allocation& allocation, uint64_t tag) {
  CAPSULE_CHECK(allocation, "the allocation handle is null");
  impl_->Accept(allocation, tag);
}

void Endpoint::Remove(AllocationId id) { impl_->Remove(id); }

std::span<const Forward> Endpoint::Poll(std::chrono::nanoseconds timeout) {
  impl_->Flush();
  return impl_->Receive(timeout);
}

std::span<const Forward> Endpoint::Receive() { return impl_->Receive({}); }

bool Endpoint::MayHaveMoreForwards() const { return impl_->MayHaveMoreForwards(); }

bool Endpoint::Reply(const ReplyTarget& target, std::span<const Word> results,
                     std::string_view payload) {
  return impl_->Reply(target, results, payload);
}

void Endpoint::Flush() { impl_->Flush(); }

Address Endpoint::GetAddress() const { return impl_->socket().local_address(); }

int Endpoint::GetFileDescriptor() const { return impl_->socket().GetDescriptor(); }

const EndpointCounters& Endpoint::GetCounters() const { return impl_->counters(); }

}  // namespace capsule
