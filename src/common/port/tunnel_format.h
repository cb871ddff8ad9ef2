// What travels between a socket and its host agent, and between an agent and a switch or another
// agent. docs/agent.md describes it by the byte.
#pragma once

#include <array>
#include <cstring>
#include <optional>
#include <span>

#include "wire/reader.h"
#include "wire/send_buffer.h"

namespace capsule::port {

// Only a privileged process can bind it, which is why sockets and switches trust an agent.
inline constexpr uint16_t kAgentPort = 340;

// The body of kDatagram is the records of a datagram. That of the others is a route's cookie.
// kAccept also answers a query without opening the route.
enum class MessageType : uint8_t { kDatagram, kAccept, kQuery, kConfirm };

struct Cookie {
  uint64_t secret = 0;
  uint32_t tenant_id = 0;
  // In a query: the route's datagrams since the last one, on either path.
  uint32_t datagram_count = 0;
};

struct TunnelMessage {
  MessageType type = MessageType::kDatagram;
  Address source;
  Address destination;
  // A multiple of 8 bytes, and at most kMaxBodyBytes.
  std::span<const std::byte> body;
  // In a switch, the tenant whose output this is. It is not sent.
  uint32_t tenant_id = 0;
};

// The only record of a bundle: a datagram that holds the messages of several sockets.
struct BundleHeader {
  static constexpr uint8_t kRecordType = 10;

  uint8_t record_type = kRecordType;
  uint8_t reserved = 0;
  // Of the compressed entries that follow.
  uint16_t payload_size = 0;
  // Of both IP addresses as the sender sees them. Behind a NAT the ports would name other sockets.
  uint32_t address_checksum = 0;
};

// Followed by the program references, and the body without the programs that the receiver has.
struct EntryHeader {
  uint16_t source_port = 0;
  uint16_t destination_port = 0;
  MessageType type = MessageType::kDatagram;
  uint8_t reference_count = 0;
  // Of what follows, a multiple of 8 bytes.
  uint16_t payload_size = 0;
};

struct ProgramReference {
  // Of the program in the complete body.
  uint64_t word_offset : 8;
  // Not 0 if the entry includes the program, which defines the ID.
  uint64_t defined_word_count : 8;
  uint64_t id : 48;
};

// Starts each frame in the rings between a socket and its agent, and is followed by the body.
struct Envelope {
  // Of the remote socket.
  uint32_t ip = 0;
  uint16_t port = 0;
  MessageType type = MessageType::kDatagram;
  // Toward the agent. Not 0 if the remote socket is a switch's, which receives bundles itself.
  uint8_t is_switch = 0;

  Address address() const { return {ip, port}; }
};

static_assert(sizeof(BundleHeader) == 8 && sizeof(EntryHeader) == 8 &&
              sizeof(ProgramReference) == 8 && sizeof(Envelope) == sizeof(wire::DatagramHeader));

inline constexpr size_t kMaxReferenceCount = 4;
inline constexpr size_t kMaxBodyBytes = kMaxDatagramBytes - sizeof(wire::DatagramHeader);

inline bool IsBundle(std::span<const std::byte> datagram) {
  if (datagram.size() <= sizeof(wire::DatagramHeader) ||
      datagram[sizeof(wire::DatagramHeader)] != std::byte{BundleHeader::kRecordType}) {
    return false;
  }
  const wire::DatagramHeader* header = wire::FindDatagramHeader(datagram);
  return header != nullptr && header->version == wire::kVersion &&
         header->part == wire::DatagramPart::kWhole;
}

// Removes a value from the front of `bytes`, unless those are too few.
template <typename Value>
std::optional<Value> ConsumeValue(std::span<const std::byte>& bytes) {
  if (bytes.size() < sizeof(Value)) return std::nullopt;
  Value value;
  std::memcpy(&value, bytes.data(), sizeof(value));
  bytes = bytes.subspan(sizeof(value));
  return value;
}

// Leaves the body in `frame`. Returns nothing unless that has a valid size.
inline std::optional<Envelope> ConsumeEnvelope(std::span<const std::byte>& frame) {
  const std::optional<Envelope> envelope = ConsumeValue<Envelope>(frame);
  const bool is_valid =
      !frame.empty() && frame.size() <= kMaxBodyBytes && frame.size() % sizeof(Word) == 0;
  return is_valid ? envelope : std::nullopt;
}

// Joins a header and a body of at most kMaxBodyBytes. A result is valid until the next call.
class MessageBuffer {
 public:
  std::span<const std::byte> MakeFrame(const Envelope& envelope, std::span<const std::byte> body) {
    return Join(std::bit_cast<Word>(envelope), body);
  }
  std::span<const std::byte> MakeDatagram(std::span<const std::byte> body) {
    const uint16_t size = sizeof(wire::DatagramHeader) + body.size();
    return Join(std::bit_cast<Word>(wire::DatagramHeader{.size = size}), body);
  }

 private:
  std::span<const std::byte> Join(Word header, std::span<const std::byte> body) {
    words_[0] = header;
    std::ranges::copy(body, reinterpret_cast<std::byte*>(&words_[1]));
    return std::as_bytes(std::span(words_)).first(sizeof(header) + body.size());
  }

  std::array<Word, kMaxDatagramBytes / sizeof(Word)> words_;
};

}  // namespace capsule::port
