#include "relay/link.h"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

#include <algorithm>
#include <bit>

#include "base/tcp.h"
#include "relay/limits.h"

namespace capsule::relay {
namespace {

// What the lanes of one tenant may add in one round, together.
constexpr size_t kTenantQuantumWords = 4096;
// The kernel's queue of unsent bytes is first in, first out, so it is kept short.
constexpr int kMaxUnsentBytes = 64 << 10;
// Without the headers of IP and TCP. The kernel subtracts the options.
constexpr int kSmallSegmentBytes = 1280 - 40;
constexpr int kKeepaliveIntervalS = 5;
// The socket does not signal that it has room again.
constexpr Duration kFullSocketRetryInterval = std::chrono::microseconds(200);

bool IsLaneRecord(RecordType type) {
  return type >= RecordType::kFrame && type <= RecordType::kClosing;
}

}  // namespace

FileDescriptor OpenLinkSocket() {
  FileDescriptor result(socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  const auto set_option = [&](int level, int name, int value) {
    setsockopt(result.get(), level, name, &value, sizeof(value));
  };
  set_option(SOL_SOCKET, SO_REUSEADDR, 1);
  set_option(SOL_SOCKET, SO_KEEPALIVE, 1);
  set_option(IPPROTO_TCP, TCP_KEEPIDLE, kKeepaliveIntervalS);
  set_option(IPPROTO_TCP, TCP_KEEPINTVL, 1);
  set_option(IPPROTO_TCP, TCP_NODELAY, 1);
  set_option(IPPROTO_TCP, TCP_THIN_LINEAR_TIMEOUTS, 1);
  set_option(IPPROTO_TCP, TCP_NOTSENT_LOWAT, kMaxUnsentBytes);
  set_option(IPPROTO_TCP, TCP_USER_TIMEOUT, kLinkTimeout / std::chrono::milliseconds(1));
  ShortenRetransmissionTimeout(result.get());
  // Any user may choose it. BBR, the default of some hosts, paces small sends and stalls to probe.
  constexpr std::string_view kCongestionControl = "reno";
  setsockopt(result.get(), IPPROTO_TCP, TCP_CONGESTION, kCongestionControl.data(),
             kCongestionControl.size());
  return result;
}

void ConnectFrom(const FileDescriptor& socket, uint32_t source_ip, Word address) {
  if (source_ip != 0) {
    const int is_set = 1;
    setsockopt(socket.get(), IPPROTO_IP, IP_BIND_ADDRESS_NO_PORT, &is_set, sizeof(is_set));
    const sockaddr_in source = Address{source_ip, 0}.ToSockaddr();
    std::ignore = bind(socket.get(), reinterpret_cast<const sockaddr*>(&source), sizeof(source));
  }
  const sockaddr_in name = wire::UnpackAddress(address).ToSockaddr();
  std::ignore = connect(socket.get(), reinterpret_cast<const sockaddr*>(&name), sizeof(name));
}

FileDescriptor ConnectLinkSocket(Word address, uint32_t source_ip, SegmentSize segment_size) {
  FileDescriptor result = OpenLinkSocket();
  if (segment_size == SegmentSize::kSmall)
    setsockopt(result.get(), IPPROTO_TCP, TCP_MAXSEG, &kSmallSegmentBytes, sizeof(int));
  ConnectFrom(result, source_ip, address);
  return result;
}

void Link::AddLane(MirroredLane& lane) {
  lanes_[lane.stream_id()] = &lane;
  cursors_.push_back({lane.output_frame(), &lane, 0, 0, lane.output_stamp()});
  ready_indexes_.resize(cursors_.size() + 1);
  awaits_release_ = has_had_lane_ = true;
  DivideQuanta();
}

void Link::RemoveLane(MirroredLane& lane) {
  if (std::erase_if(cursors_, [&](const Cursor& cursor) { return cursor.lane == &lane; }) == 0)
    return;
  SignalReaders();
  lanes_.erase(lane.stream_id());
  DivideQuanta();
}

void Link::DivideQuanta() {
  absl::flat_hash_map<uint32_t, size_t> lane_counts;
  for (const Cursor& cursor : cursors_) ++lane_counts[cursor.lane->tenant_id()];
  for (Cursor& cursor : cursors_)
    cursor.quantum = kTenantQuantumWords / lane_counts[cursor.lane->tenant_id()] + 1;
}

void Link::AddRecord(RecordType type, uint32_t stream_id, std::span<const std::byte> body) {
  const uint16_t word_count = body.size() / sizeof(Word);
  has_failed_ |= output_size_ + 1 + word_count > kMaxOutputSize;
  if (has_failed_) return;
  output_[output_size_] = std::bit_cast<Word>(RecordHeader{type, 0, word_count, stream_id});
  std::ranges::copy(body, reinterpret_cast<std::byte*>(&output_[output_size_ + 1]));
  output_size_ += 1 + word_count;
}

// ---- Input ----

size_t Link::Receive(ReceiveBuffer& buffer, RecordHandler handle_record) {
  has_shown_progress_.reset();
  const std::span bytes = std::as_writable_bytes(std::span(buffer));
  const std::span free_bytes = bytes.subspan(partial_record_.size());
  const ssize_t received_count = recv(socket_.get(), free_bytes.data(), free_bytes.size(), 0);
  has_failed_ |= received_count == 0 || (received_count < 0 && errno != EAGAIN);
  if (received_count <= 0) return 0;
  std::ranges::copy(partial_record_, bytes.data());
  const size_t byte_count = partial_record_.size() + received_count;
  std::span<const Word> words(buffer.data(), byte_count / sizeof(Word));
  PrefetchRings(words);
  const size_t record_count = ApplyRecords(words, handle_record);
  SignalReaders();
  partial_record_.assign(reinterpret_cast<const std::byte*>(words.data()),
                         std::as_bytes(bytes).data() + byte_count);
  return record_count;
}

// Each ring is in another core's cache. This pass lets those misses overlap.
void Link::PrefetchRings(std::span<const Word> words) const {
  std::optional<uint32_t> stream_id;
  for (size_t offset = 0; offset < words.size();) {
    const auto header = std::bit_cast<RecordHeader>(words[offset]);
    offset += 1 + header.word_count;
    if (header.type != RecordType::kFrame ||
        std::exchange(stream_id, header.stream_id) == header.stream_id) {
      continue;
    }
    if (const auto lane = lanes_.find(header.stream_id); lane != lanes_.end())
      lane->second->PrefetchInput();
  }
}

size_t Link::ApplyRecords(std::span<const Word>& words, RecordHandler handle_record) {
  size_t record_count = 0;
  for (; !words.empty(); ++record_count) {
    const auto header = std::bit_cast<RecordHeader>(words[0]);
    bool is_valid = header.word_count < kMaxRecordWords;
    if (is_valid && header.word_count >= words.size()) break;
    if (is_valid && !IsLaneRecord(header.type)) [[unlikely]] {
      const std::span body = words.subspan(1, header.word_count);
      is_valid = header.type == RecordType::kHeartbeat ? ApplyHeartbeat(body)
                                                       : handle_record(header, body);
    } else if (const auto entry = lanes_.find(header.stream_id);
               is_valid && entry != lanes_.end()) {
      MirroredLane& lane = *entry->second;
      if (!lane.HasUnsignaledFrames()) unsignaled_lanes_.push_back(&lane);
      const uint32_t first_number = lane.input_position().frame_number;
      is_valid = lane.ApplyRecord(header, words.subspan(1, header.word_count));
      record_count += std::max(lane.input_position().frame_number - first_number, 1U) - 1;
    }
    has_failed_ |= !is_valid;
    words = is_valid ? words.subspan(1 + header.word_count) : words.last(0);
  }
  return record_count;
}

bool Link::ApplyHeartbeat(std::span<const Word> body) {
  const std::optional<Heartbeat> heartbeat = ParseBody<Heartbeat>(body);
  if (!heartbeat || !pacer_.RecordHeartbeat(*heartbeat, read_clock_())) return false;
  has_shown_progress_ = has_shown_progress_.value_or(false) || !pacer_.is_echo_stale();
  return true;
}

void Link::SignalReaders() {
  lane::FenceRings();
  for (MirroredLane* lane : unsignaled_lanes_) {
    lane->SignalReader();
    awaits_release_ |= lane->AwaitsRelease();
  }
  unsignaled_lanes_.clear();
}

// ---- Output ----

size_t Link::Send(TimePoint now) {
  const TimePoint send_time = GetNextSendTime();
  if (now < send_time || has_failed_) return 0;
  // A caller with many links comes by rarely, which must not limit the rate of a busy one.
  auto send_count = std::min<int64_t>((now - send_time) / kFullSendInterval, kMaxSendBurst);
  size_t frame_count = 0;
  do {
    frame_count += SendBatch(pacer_.GetAvailableBytes(), now);
  } while (was_full_ && --send_count > 0);
  return frame_count;
}

size_t Link::SendNow() {
  size_t frame_count = 0;
  int send_count = has_failed_ ? 0 : kMaxSendBurst;
  while (send_count-- > 0) {
    frame_count += SendBatch(kMaxFullSendBytes, read_clock_());
    if (!was_full_) break;
  }
  return frame_count;
}

size_t Link::SendBatch(size_t max_byte_count, TimePoint now) {
  was_full_ = false;
  if (unsent_size_ > 0) Flush(now);
  if (unsent_size_ > 0) return 0;
  const size_t max_size = lane::CountWords(max_byte_count);
  const size_t frame_count = output_size_ < max_size ? WriteFrames(max_size) : 0;
  const bool is_full = output_size_ * sizeof(Word) >= pacer_.GetFullSendBytes();
  const bool needs_heartbeat = pacer_.NeedsHeartbeat();
  if (now >= (output_size_ > 0 || needs_heartbeat ? release_time_ + kMinReleaseInterval
                                                  : GetReleaseTime())) {
    WriteControlFields(now);
  }
  if (output_size_ == 0 && !needs_heartbeat) return 0;
  if (has_had_lane_ || needs_heartbeat) {
    if (const auto heartbeat = pacer_.RecordSend(output_size_ * sizeof(Word), now))
      AddRecord(RecordType::kHeartbeat, /*stream_id=*/0, *heartbeat);
  }
  unsent_size_ = output_size_;
  Flush(now);
  was_full_ = is_full && unsent_size_ == 0;
  return frame_count;
}

size_t Link::WriteFrames(size_t max_size) {
  // Without a branch on the header, so that the cache misses overlap.
  uint32_t* ready_end = ready_indexes_.data();
  for (uint32_t index = 0; index < cursors_.size(); ++index) {
    *ready_end = index;
    ready_end += cursors_[index].HasFrame() ? 1 : 0;
  }
  std::span ready(ready_indexes_.data(), ready_end);
  for (const uint32_t index : ready) {
    Prefetch(cursors_[index].lane);
    PrefetchBytes(cursors_[index].frame + lane::kLineWords, 2 * lane::kLineBytes);
  }
  std::ranges::rotate(ready, std::ranges::lower_bound(ready, first_index_));
  size_t frame_count = 0;
  // The quanta divide a full send. They do not limit a tenant while there is room.
  const auto word_cost = static_cast<int32_t>(kMaxFullSendBytes / pacer_.GetFullSendBytes());
  while (!ready.empty()) {
    size_t kept_count = 0;
    for (const uint32_t index : ready) {
      if (output_size_ >= max_size) return frame_count;
      first_index_ = index + 1;
      Cursor& cursor = cursors_[index];
      MirroredLane& lane = *cursor.lane;
      cursor.deficit += cursor.quantum;
      const uint32_t first_number = lane.output_frame_number();
      while (cursor.deficit > 0 && lane.HasFrame()) {
        Word* const start = &output_[output_size_];
        const size_t word_count = lane.WriteFrames(start, cursor.deficit / word_cost) - start;
        output_size_ += word_count;
        cursor.deficit -= static_cast<int32_t>(word_count) * word_cost;
      }
      frame_count += lane.output_frame_number() - first_number;
      if (cursor.deficit <= 0) ready[kept_count++] = index;
      cursor = {lane.output_frame(), &lane, std::min(cursor.deficit, 0), cursor.quantum,
                lane.output_stamp()};
    }
    ready = ready.first(kept_count);
  }
  static_assert(kFullOutputSize + kTenantQuantumWords + MirroredLane::kMaxWrittenWords <
                kMaxOutputSize / 2);
  return frame_count;
}

TimePoint Link::GetReleaseTime() const {
  return release_time_ + std::max(kMaxReleaseInterval, 2 * pacer_.GetInterval());
}

void Link::WriteControlFields(TimePoint now) {
  release_time_ = now;
  awaits_release_ = false;
  for (const Cursor& cursor : cursors_) {
    if (output_size_ >= kMaxOutputSize / 2) {
      awaits_release_ = true;
      return;
    }
    output_size_ = cursor.lane->WriteControlFields(&output_[output_size_]) - output_.get();
    awaits_release_ |= cursor.lane->AwaitsRelease();
  }
}

void Link::Flush(TimePoint now) {
  const std::span unsent =
      std::as_bytes(std::span(output_.get(), unsent_size_)).subspan(sent_byte_count_);
  ssize_t count = send(socket_.get(), unsent.data(), unsent.size(), MSG_NOSIGNAL);
  if (count < 0 && errno != EAGAIN && errno != ENOBUFS && errno != ENOMEM && errno != EINTR) {
    // No later byte may follow the dropped ones. A receive finds the end of the stream, after the
    // input that preceded it.
    shutdown(socket_.get(), SHUT_RDWR);
    count = std::ssize(unsent);
  }
  sent_byte_count_ += std::max<ssize_t>(count, 0);
  const size_t word_count = sent_byte_count_ / sizeof(Word);
  std::memmove(output_.get(), &output_[word_count], (output_size_ - word_count) * sizeof(Word));
  output_size_ -= word_count;
  unsent_size_ -= word_count;
  sent_byte_count_ %= sizeof(Word);
  retry_time_ = now + std::max(kFullSocketRetryInterval, pacer_.GetInterval());
}

void Link::RequestDoorbells() const {
  for (const Cursor& cursor : cursors_) cursor.lane->RequestDoorbell();
}

TimePoint Link::GetSendTime() const {
  if (output_size_ > 0 || pacer_.NeedsHeartbeat() ||
      (pacer_.GetAvailableBytes() > 0 && std::ranges::any_of(cursors_, &Cursor::HasFrame))) {
    return GetNextSendTime();
  }
  return awaits_release_ ? std::max(GetNextSendTime(), GetReleaseTime()) : TimePoint::max();
}

}  // namespace capsule::relay
