#include "port/tunnel.h"

#include <algorithm>
#include <bit>

#include "base/host_addresses.h"
#include "port/limits.h"

namespace capsule::port {
namespace {

// A peer with this much output does not wait for its turn.
constexpr size_t kMaxWaitingWords = 4096;
// With the tenant ID.
constexpr size_t kMaxEntryWords = 2 + kMaxReferenceCount + kMaxBodyBytes / sizeof(Word);
// Owns the agents that made contact by themselves. No user has this ID.
constexpr uint32_t kRemoteOwnerId = UINT32_MAX;

uint32_t GetAddressChecksum(uint32_t source_ip, uint32_t destination_ip) {
  return source_ip ^ std::rotl(destination_ip, 16);
}

// Returns the number of words.
size_t WriteEntry(const TunnelMessage& message, const EncodedBody& body, Word* output) {
  const uint16_t size = body.references.size() + body.bytes.size();
  output[0] = message.tenant_id;
  output[1] = std::bit_cast<Word>(
      EntryHeader{message.source.port, message.destination.port, message.type,
                  static_cast<uint8_t>(body.references.size() / sizeof(ProgramReference)), size});
  std::ranges::copy(
      body.bytes, std::ranges::copy(body.references, reinterpret_cast<std::byte*>(output + 2)).out);
  return 2 + size / sizeof(Word);
}

}  // namespace

Tunnel::Peer* Tunnel::FindPeer(Address address) const {
  const auto entry = peers_.find(wire::PackAddress(address));
  return entry == peers_.end() ? nullptr : entry->second.get();
}

void Tunnel::AddPeer(Address address, uint32_t owner_id) {
  if (FindPeer(address) != nullptr || peer_counts_[owner_id] == kMaxPeersPerOwner) return;
  ++peer_counts_[owner_id];
  peers_[wire::PackAddress(address)] = std::make_unique<Peer>(
      Peer{.address = address,
           .local_ip = FindSourceIp(socket_.local_address().ip, address),
           .owner_id = owner_id,
           .entries = std::make_unique_for_overwrite<Word[]>(kMaxWaitingWords + kMaxEntryWords)});
}

void Tunnel::TrustPeer(Address address) {
  if (Peer* peer = FindPeer(address)) peer->is_trusted = true;
}

void Tunnel::AddMessage(Address peer_address, const TunnelMessage& message) {
  Peer* peer = FindPeer(peer_address);
  if (peer == nullptr || peer->local_ip != message.source.ip) return;
  EncodedBody body{{}, message.body};
  if (message.type == MessageType::kDatagram) {
    if (!peer->has_sent_bundle) return;
    if (peer_address.port != kAgentPort) {
      if (peer->definition_expiry_time != definition_expiry_time_) {
        peer->definition_expiry_time = definition_expiry_time_;
        peer->defined_programs = {};
      }
      MessageBuffer buffer;
      body = program_encoder_.EncodeDatagram(buffer.MakeDatagram(message.body),
                                             peer->defined_programs);
    }
  }
  peer->entry_word_count += WriteEntry(message, body, &peer->entries[peer->entry_word_count]);
  ++peer->message_count;
  if (peer->entry_word_count >= kMaxWaitingWords) SendEntries(*peer);
  if (std::exchange(peer->is_pending, true)) return;
  if (pending_peers_.size() == kMaxPendingPeerCount) SendOldestOutput();
  pending_peers_.push_back(peer);
}

void Tunnel::SplitBundle(const wire::Datagram& bundle,
                         absl::FunctionRef<void(const TunnelMessage&)> handle) {
  const bool is_from_agent = bundle.peer.port == kAgentPort;
  if (is_from_agent) AddPeer(bundle.peer, kRemoteOwnerId);
  Peer* peer = FindPeer(bundle.peer);
  std::span<const std::byte> rest = bundle.bytes.first(wire::FindDatagramHeader(bundle.bytes)->size)
                                        .subspan(sizeof(wire::DatagramHeader));
  const auto header = ConsumeValue<BundleHeader>(rest);
  if (peer == nullptr || !header || header->payload_size > rest.size() ||
      header->address_checksum != GetAddressChecksum(bundle.peer.ip, peer->local_ip)) {
    return;
  }
  peer->has_sent_bundle = true;
  peer->is_idle = false;
  std::array<Word, kMaxBundleWords> words;
  rest = DecodeBundle(rest.first(header->payload_size), words);
  bool has_query = false;
  // A query needs no token, and its answer repeats its body.
  const auto admit_query = [&](std::span<const std::byte> body) {
    return body.size() == sizeof(Cookie) &&
           (peer->is_trusted ||
            (!std::exchange(has_query, true) &&
             untrusted_query_limiter_.TryAcquire(Clock::now(), kMaxUntrustedQueriesPerS)));
  };
  while (const auto entry = ConsumeValue<EntryHeader>(rest)) {
    const size_t size = entry->payload_size;
    const size_t reference_bytes = entry->reference_count * sizeof(ProgramReference);
    // Only an agent may name another port than its own.
    if (size > rest.size() || size % sizeof(Word) != 0 || reference_bytes > size ||
        size - reference_bytes > kMaxBodyBytes || (reference_bytes > 0 && side_ == Side::kAgent) ||
        (!is_from_agent && entry->source_port != bundle.peer.port)) {
      return;
    }
    std::span<const std::byte> body = rest.first(size);
    rest = rest.subspan(size);
    if (reference_bytes > 0) {
      if (peer->decoder == nullptr) peer->decoder = std::make_unique<ProgramDecoder>();
      body =
          peer->decoder->DecodeBody({body.first(reference_bytes), body.subspan(reference_bytes)});
    }
    if (body.empty() || (entry->type == MessageType::kQuery && !admit_query(body))) continue;
    handle({entry->type,
            {bundle.peer.ip, entry->source_port},
            {peer->local_ip, entry->destination_port},
            body});
  }
}

void Tunnel::SendDueOutput(TimePoint now) {
  while (HasOutput() && now >= next_send_time_) {
    const Duration round_duration = std::min(
        pending_peers_.front()->message_count * kRoundDurationPerMessage, kMaxRoundDuration);
    const Duration interval =
        std::max<Duration>(kTunnelSendInterval, round_duration / pending_peers_.size());
    next_send_time_ =
        std::max(next_send_time_, now - kMaxSendBurst * kTunnelSendInterval) + interval;
    SendOldestOutput();
  }
  if (now >= definition_expiry_time_) definition_expiry_time_ = now + kProgramDefinitionLifetime;
  if (now < next_removal_time_) return;
  next_removal_time_ = now + kTunnelIdleTimeout;
  RemoveIdlePeers();
}

void Tunnel::SendAllOutput() {
  while (HasOutput()) SendOldestOutput();
}

void Tunnel::DiscardOutput() {
  for (Peer* peer : pending_peers_) peer->entry_word_count = 0;
  SendAllOutput();
}

void Tunnel::SendEntries(Peer& peer) {
  bundles_.set_destination(peer.address);
  std::span<const Word> rest(peer.entries.get(), std::exchange(peer.entry_word_count, 0));
  while (!rest.empty()) {
    const uint32_t tenant_id = rest[0];
    const std::span entry =
        rest.subspan(1, 1 + std::bit_cast<EntryHeader>(rest[1]).payload_size / sizeof(Word));
    if (!bundle_encoder_.AppendEntry(entry, tenant_id)) {
      const bool may_fit_next_bundle = !bundle_encoder_.bytes().empty();
      FinishBundle(peer);
      if (may_fit_next_bundle) continue;
    }
    rest = rest.subspan(1 + entry.size());
  }
  FinishBundle(peer);
  socket_.Send(bundles_);
  bundles_.Clear();
}

void Tunnel::FinishBundle(const Peer& peer) {
  if (!bundle_encoder_.bytes().empty()) {
    while (!bundles_.MakeRoom(kMaxBodyBytes)) {
      socket_.Send(bundles_);
      bundles_.Clear();
    }
    bundles_.AppendUnfilledRecord<BundleHeader>(0, bundle_encoder_.bytes())->address_checksum =
        GetAddressChecksum(peer.local_ip, peer.address.ip);
  }
  bundle_encoder_.Clear();
}

void Tunnel::SendOldestOutput() {
  Peer& peer = *pending_peers_.front();
  pending_peers_.erase(pending_peers_.begin());
  SendEntries(peer);
  peer.is_pending = false;
  peer.message_count = 0;
}

void Tunnel::RemoveIdlePeers() {
  absl::erase_if(peers_, [&](const auto& entry) {
    Peer& peer = *entry.second;
    if (!std::exchange(peer.is_idle, true) || peer.is_pending) return false;
    if (--peer_counts_[peer.owner_id] == 0) peer_counts_.erase(peer.owner_id);
    return true;
  });
}

}  // namespace capsule::port
