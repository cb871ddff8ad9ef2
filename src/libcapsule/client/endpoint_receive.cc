// The receive path of an Endpoint, and for datagrams: authentication, duplicates and the switches'
// clocks.
#include "base/polling_clock.h"
#include "client/endpoint_impl.h"
#include "client_limits/limits.h"

namespace capsule {
namespace {

// As much as a socket's receive queue holds, because the answer to a query may be at its end.
constexpr size_t kMaxHeldWords = (16 << 20) / sizeof(Word);
// A query that was delayed on its way proves less than a prompt one, so a forward gets several.
constexpr uint32_t kMaxClockAnswerCount = 4;
// A switch forgets a report with each change of the allocation.
constexpr std::chrono::milliseconds kTokenReportInterval{5};

std::span<const Word> GetForwardWords(const wire::ForwardHeader& header) {
  const size_t byte_count = wire::GetRecordBytes<wire::ForwardHeader>(
      header.argument_count + header.result_count, header.payload_size);
  return wire::GetRecordWords(header, (byte_count - sizeof(header)) / sizeof(Word));
}

}  // namespace

[[gnu::flatten]] std::span<const Forward> Endpoint::Impl::Receive(Duration timeout) {
  const std::optional<TimePoint> scan_time = FindQuietScanTime();
  MarkChanged();
  forward_count_ = 0;
  if (scan_time && timeout <= Duration::zero()) {
    ReceiveOnce(*scan_time, /*reads_socket=*/false);
  } else {
    WaitForForwards(timeout);
  }
  return std::span(forwards_).first(forward_count_);
}

[[gnu::noinline, gnu::flatten]] void Endpoint::Impl::WaitForForwards(Duration timeout) {
  const TimePoint start = ReadPollingClock();
  for (TimePoint now = start;; now = Clock::now()) {
    ReceiveOnce(now, socket_->NeedsReceive(now));
    socket_->FinishReceive();
    if (forward_count_ > 0 || now - start >= timeout ||
        !socket_->WaitUntilReadable(timeout - (now - start))) {
      return;
    }
  }
}

inline void Endpoint::Impl::ReceiveOnce(TimePoint now, bool reads_socket) {
  ++receive_number_;
  may_have_more_forwards_ = false;
  const bool has_datagrams = reads_socket && ReceiveDatagrams(now);
  if (socket_->lanes().has_changes() || lanes_change_count_ != change_count_) [[unlikely]] {
    UpdateLanes();
  }
  may_have_more_forwards_ |= lanes_.Receive(
      [this]() -> Forward& {
        Forward& forward = AddForward();
        forward.target.receive_number = receive_number_;
        return forward;
      },
      now);
  if (lanes_.TakeUrgentOutput()) [[unlikely]] {
    Flush();
  }
  // A reply is deferred only if something has been received after its forward.
  if (!has_datagrams && forward_count_ == 0) --receive_number_;
}

[[gnu::noinline]] bool Endpoint::Impl::ReceiveDatagrams(TimePoint now) {
  const std::span<const wire::Datagram> datagrams = socket_->Receive(receive_buffer_, now);
  may_have_more_forwards_ = receive_buffer_.IsFull();
  if (datagrams.empty() && socket_->lane_offers().empty()) return false;
  now = Clock::now();
  arena_.Clear();
  for (const wire::Datagram& datagram : datagrams) HandleDatagram(datagram, now);
  HandleLaneOffers(now);
  if (batch_lock_) batch_lock_.unlock();
  if (std::exchange(has_urgent_output_, false)) outbox_.Flush();
  return !datagrams.empty();
}

void Endpoint::Impl::HandleLaneOffers(TimePoint now) {
  for (const auto& [source, offer] : socket_->lane_offers()) {
    const AllocationId id = offer.ticket.allocation_id;
    if (offer.ticket.role != lane::Role::kEndpoint || !LoadAdmission(id)) continue;
    const auto verified = VerifyOffer(offer, source, last_admission_.route->Load().GetToken());
    // The replies that a lane holds need the timer.
    if (verified && socket_->ReserveWakeupTimer(now))
      socket_->lanes().Connect({wire::PackAddress(source), id}, *verified, now);
  }
}

[[gnu::noinline]] void Endpoint::Impl::AnswerChallenge(const lane::AddressChallenge& challenge) {
  if (!LoadAdmission(challenge.allocation_id)) return;
  // The switch challenges a lane from the moment at which it is attached.
  if (socket_->lanes().has_changes()) UpdateLanes();
  const client::RouteState route = last_admission_.route->Load();
  // The source of the challenge is unauthenticated, so it must not get the answer.
  if (const auto proof = lanes_.AnswerChallenge(challenge, route.GetToken());
      proof && route.GetSwitchAddress().port != 0) {
    outbox_.AddControlRequest(
        route.GetSwitchAddress(),
        {.type = wire::RecordType::kClockQuery, .flags = wire::kLaneRequestFlag},
        FindTarget(challenge.allocation_id).value_or(wire::Target()), *proof);
    has_urgent_output_ = true;
  }
}

[[gnu::noinline]] void Endpoint::Impl::UpdateLanes() {
  const std::scoped_lock lock(mutex_);
  lanes_change_count_ = change_count_;
  lanes_.UpdateLanes([this](AllocationId id) -> std::optional<client::AcceptedRoute> {
    const auto accepted = allocations_.find(id);
    if (accepted == allocations_.end()) return std::nullopt;
    const Admission& admission = accepted->second.admission;
    return {{admission.route, admission.route->GetGeneration(), admission.tag,
             accepted->second.acceptance_number}};
  });
  for (const port::Lane* lane : socket_->lanes().lanes())
    allocations_.at(lane->key.allocation_id).lane_id = lane->tenant_lane->lane_id();
}

void Endpoint::Impl::HandleDatagram(const wire::Datagram& datagram, TimePoint now) {
  std::span<const std::byte> bytes = datagram.bytes;
  if (wire::IsFragment(bytes)) [[unlikely]] {
    if (reassembler_ == nullptr) reassembler_ = std::make_unique<wire::Reassembler>();
    bytes = reassembler_->AddFragment(datagram);
    if (bytes.empty()) return;
    bytes = arena_.Add(bytes);
  }
  if (bytes.size() == sizeof(lane::AddressChallenge)) [[unlikely]] {
    if (const auto challenge = lane::ParseAddressChallenge(bytes))
      return AnswerChallenge(*challenge);
  }
  for (wire::RecordReader reader(bytes); !reader.IsComplete();) {
    if (const auto forward = reader.ReadForward()) [[likely]] {
      const bool is_authentic = IsAuthentic(*forward->header, datagram.peer, now);
      // A token notice has only secrets, which IsAuthentic has recorded.
      if (forward->header->stream_id == wire::kNoStreamId) [[unlikely]] {
        continue;
      }
      if (!is_authentic) [[unlikely]] {
        ++counters_.rejected;
        continue;
      }
      const uint32_t reply_ip = forward->header->IsBypass()
                                    ? reply_source_.FindReplyIp(receive_buffer_, datagram, now)
                                    : 0;
      if (!HandleForward(*forward, datagram.peer, reply_ip, now)) {
        HoldForward(*forward->header, datagram.peer, reply_ip, now);
      }
    } else if (const auto reply = reader.ReadReply()) {
      HandleClockAnswer(*reply, now);
    } else {
      ++counters_.malformed_datagrams;
      return;
    }
  }
}

[[gnu::noinline]] bool Endpoint::Impl::LoadAdmission(AllocationId id) {
  if (!batch_lock_) batch_lock_ = std::unique_lock(mutex_);
  const auto accepted = allocations_.find(id);
  if (accepted == allocations_.end()) return false;
  Admission& admission = accepted->second.admission;
  if (const uint64_t sequence = admission.route->GetSequence();
      sequence != admission.route_sequence) [[unlikely]] {
    const client::RouteState state = admission.route->Load();
    admission.route_sequence = sequence;
    const uint64_t secret = wire::DeriveForwardSecret(state.GetToken());
    if (std::exchange(admission.secret, secret) != secret) admission.next_secret = secret;
    admission.latest_epoch = state.latest_epoch;
  }
  last_admission_ = admission;
  last_admission_.change_count = change_count_;
  return true;
}

[[gnu::noinline]] void Endpoint::Impl::RecordNextSecret(const wire::ForwardHeader& header) {
  // The route may have received a token since the forward was checked.
  if (!LoadAdmission(header.allocation_id) || !header.HasSecret(last_admission_.secret)) return;
  last_admission_.next_secret = header.secrets[0];
  allocations_.at(header.allocation_id).admission.next_secret = header.secrets[0];
}

[[gnu::noinline]] void Endpoint::Impl::ReportToken(Address source, TimePoint now) {
  const AllocationId id = last_admission_.allocation_id;
  if (!LoadAdmission(id)) return;
  TimePoint& report_time = allocations_.at(id).next_token_report_time;
  if (now < report_time) return;
  report_time = now + kTokenReportInterval;
  wire::Target target = FindTarget(id).value_or(wire::Target());
  const auto send_report = [&](Address destination) {
    if (destination.port == 0) return;
    outbox_.AddControlRequest(destination, {.type = wire::RecordType::kClockQuery}, target,
                              std::array{wire::kNoStreamId});
    has_urgent_output_ = true;
  };
  const client::RouteState route = last_admission_.route->Load();
  send_report(route.GetSwitchAddress());
  if (source == route.GetSwitchAddress()) return;
  // The handle may have missed a relocation. `source` is unauthenticated, so it gets no secret.
  target.token = wire::MakeEndpointToken({}, wire::DeriveTokenId(route.GetToken()));
  send_report(source);
}

inline bool Endpoint::Impl::IsAuthentic(const wire::ForwardHeader& header, Address source,
                                        TimePoint now) {
  const Admission& admission = last_admission_;
  const bool is_loaded = admission.change_count == change_count_ &&
                         admission.allocation_id == header.allocation_id &&
                         admission.route_sequence == admission.route->GetSequence();
  if (!is_loaded && !LoadAdmission(header.allocation_id)) return false;
  // A client may have a token that this endpoint has yet to receive.
  if (header.IsBypass())
    return header.HasSecret(admission.secret) || header.HasSecret(admission.next_secret);
  if (header.epoch < admission.latest_epoch) return false;
  if (!header.HasSecret(admission.secret)) [[unlikely]] {
    // The secrets differ only during a grace period.
    if (header.secrets[0] != header.secrets[1]) ReportToken(source, now);
    return false;
  }
  if (header.secrets[0] != admission.secret && header.secrets[0] != admission.next_secret)
      [[unlikely]] {
    RecordNextSecret(header);
  }
  return true;
}

inline void Endpoint::Impl::SetReplyTarget(const wire::ForwardHeader& header, Address source,
                                           uint32_t reply_ip, wire::ReplayCache::Handle answer,
                                           ReplyTarget& target) const {
  target.client = header.IsBypass() ? source : header.client();
  target.request_id = header.request_id;
  target.allocation_id = header.allocation_id;
  target.epoch = header.epoch;
  target.version = header.version;
  target.receive_number = receive_number_;
  target.answer_index = answer.index;
  target.answer_generation = answer.generation;
  target.switch_ip = header.IsBypass() ? reply_ip : source.ip;
  target.switch_port = source.port;
  // A bypass has no switch that could relay its reply.
  target.flags = header.flags &
                 (header.IsBypass() ? wire::kResentFlag | wire::kBypassFlag : wire::kForwardFlags);
}

bool Endpoint::Impl::HandleForward(const wire::ForwardView& forward, Address source,
                                   uint32_t reply_ip, TimePoint now) {
  using Verdict = client::ForwardFilter::Verdict;
  const wire::ForwardHeader& header = *forward.header;
  if (header.execution_time_ns == client::kAnyExecutionTime) [[unlikely]] {
    filter_.OpenStream(header.stream_id, last_admission_.route->Load().tenant_id, now);
  }
  const auto [verdict, answer] = filter_.AdmitForward(header, now);
  if (verdict != Verdict::kNew) [[unlikely]] {
    if (verdict == Verdict::kNeedsClock) return false;
    ++counters_.duplicates;
    ReplyTarget target;
    SetReplyTarget(header, source, reply_ip, answer, target);
    RepeatReply(target);
    return true;
  }
  ++counters_.accepted;
  Forward& entry = AddForward();
  SetReplyTarget(header, source, reply_ip, answer, entry.target);
  entry.tag = last_admission_.tag;
  entry.arguments = forward.arguments;
  entry.words = forward.results;
  entry.bypassed = header.IsBypass();
  entry.payload = {reinterpret_cast<const char*>(forward.payload.data()), forward.payload.size()};
  return true;
}

void Endpoint::Impl::HoldForward(const wire::ForwardHeader& header, Address source,
                                 uint32_t reply_ip, TimePoint now) {
  if (now >= next_hold_expiry_time_) {
    next_hold_expiry_time_ = now + kForwardHoldTimeout;
    absl::erase_if(held_forwards_, [&](const auto& entry) {
      const bool has_expired = now - entry.second.query_time >= kForwardHoldTimeout;
      if (has_expired) held_word_count_ -= entry.second.words.size();
      return has_expired;
    });
  }
  const std::span<const Word> words = GetForwardWords(header);
  // A stream may always hold a little, so that another stream's flood cannot shut it out.
  const bool is_held = held_forwards_.contains(header.stream_id);
  const bool has_room = held_word_count_ < (is_held ? kMaxHeldWords : 2 * kMaxHeldWords);
  if (!is_held && !has_room) return;
  HeldForwards& held = held_forwards_[header.stream_id];
  if (has_room) {
    held.words.insert(held.words.end(), words.begin(), words.end());
    held_word_count_ += words.size();
  }
  held.switch_address = source;
  held.reply_ip = reply_ip;
  // One query for each receive. A client's retransmission thus replaces a lost query.
  if (held.query_time != now) QueryClock(held, header, now);
}

void Endpoint::Impl::QueryClock(HeldForwards& held, const wire::ForwardHeader& header,
                                TimePoint now) {
  // The forward has just been authenticated, under the same lock.
  const wire::Target target = FindTarget(header.allocation_id).value_or(wire::Target());
  held.tenant_id = target.tenant_id;
  held.query_time = now;
  const wire::RequestHeader query{.type = wire::RecordType::kClockQuery,
                                  .request_id = now.time_since_epoch().count() ^ query_mask_};
  if (held.reply_ip != 0) {
    return reply_source_.SendRecord(held.reply_ip, held.switch_address, [&](auto& buffer) {
      buffer.AppendControlRequest(query, target, {&header.stream_id, 1});
    });
  }
  outbox_.AddControlRequest(held.switch_address, query, target, {&header.stream_id, 1});
  has_urgent_output_ = true;
}

void Endpoint::Impl::HandleClockAnswer(const wire::ReplyView& reply, TimePoint now) {
  if (reply.header->status != ReplyStatus::kOk || reply.results.size() != 2) return;
  const auto found = held_forwards_.find(reply.results[0]);
  if (found == held_forwards_.end()) return;
  HeldForwards& held = found->second;
  const TimePoint query_time{Duration(reply.header->request_id ^ query_mask_)};
  if (query_time > now || query_time < held.query_time - kForwardHoldTimeout) return;
  filter_.RecordClock(found->first, held.tenant_id, reply.results[1], query_time, now);
  if (query_time < held.round_start_time) return;

  const std::vector<Word> words = std::exchange(held.words, {});
  const bool is_last_answer = ++held.answer_count == kMaxClockAnswerCount;
  for (size_t offset = 0; offset < words.size();) {
    const std::span record =
        GetForwardWords(*reinterpret_cast<const wire::ForwardHeader*>(&words[offset]));
    offset += record.size();
    const std::byte* copy = arena_.Add(std::as_bytes(record)).data();
    const auto forward = wire::MakeForwardView(*reinterpret_cast<const wire::ForwardHeader*>(copy));
    if (!IsAuthentic(*forward.header, held.switch_address, now)) {
      ++counters_.rejected;
      continue;
    }
    if (HandleForward(forward, held.switch_address, held.reply_ip, now)) continue;
    if (is_last_answer) {
      ++counters_.duplicates;
    } else {
      held.words.insert(held.words.end(), record.begin(), record.end());
    }
  }
  held_word_count_ -= words.size() - held.words.size();
  if (held.words.empty()) return held_forwards_.erase(found);
  held.round_start_time = now;
  QueryClock(held, *reinterpret_cast<const wire::ForwardHeader*>(held.words.data()), now);
}

}  // namespace capsule
