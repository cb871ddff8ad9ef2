#include "memcached/binary_protocol.h"

#include <absl/random/random.h>
#include <arpa/inet.h>

#include <cstring>

namespace capsule::memcached {
namespace {

enum Opcode : uint8_t {
  kQuit = 0x07,
  kFlush = 0x08,
  kNoOp = 0x0a,
  kStat = 0x10,
  kQuietQuit = 0x17,
  kQuietFlush = 0x18,
};

// In network byte order.
struct Header {
  char magic = kBinaryRequestMagic;
  uint8_t opcode = 0;
  uint16_t key_size = 0;
  uint8_t extras_size = 0;
  uint8_t data_type = 0;
  uint16_t status = 0;
  uint32_t body_size = 0;
  uint32_t opaque = 0;
  uint64_t cas = 0;
};
static_assert(sizeof(Header) == 24);

// Bytes that `input` lacks keep their default.
Header ReadHeader(std::string_view input) {
  Header header;
  input.copy(reinterpret_cast<char*>(&header), sizeof(header));
  return header;
}

std::string_view TakeBytes(std::string_view& input, size_t max_size) {
  const std::string_view bytes = input.substr(0, max_size);
  input.remove_prefix(bytes.size());
  return bytes;
}

}  // namespace

std::optional<BinaryPacket> BinaryPacket::Parse(std::string_view input) {
  const Header header = ReadHeader(input);
  const size_t size = sizeof(Header) + ntohl(header.body_size);
  if (input.size() < size) return std::nullopt;
  std::string_view body = input.substr(sizeof(Header), size - sizeof(Header));
  const std::string_view extras = TakeBytes(body, header.extras_size);
  const std::string_view key = TakeBytes(body, ntohs(header.key_size));
  return BinaryPacket{input.substr(0, size), extras, key, body};
}

bool BinaryPacket::AnswersNoOp() const {
  const Header header = ReadHeader(bytes);
  return header.opcode == kNoOp && header.opaque == ReadHeader(GetBinaryNoOp()).opaque;
}

bool BinaryPacket::IsStat() const { return ReadHeader(bytes).opcode == kStat; }

std::string BinaryPacket::ReplaceValue(std::string_view new_value) const {
  std::string packet(bytes.substr(0, bytes.size() - value.size()));
  packet.append(new_value);
  Header header = ReadHeader(bytes);
  header.body_size = htonl(packet.size() - sizeof(Header));
  std::memcpy(packet.data(), &header, sizeof(header));
  return packet;
}

std::optional<Command> ParseBinaryCommand(std::string_view input) {
  const Header header = ReadHeader(input);
  if (header.magic != kBinaryRequestMagic || ntohl(header.body_size) > kMaxItemBytes) {
    return Command{.kind = CommandKind::kClose};
  }
  const std::optional<BinaryPacket> packet = BinaryPacket::Parse(input);
  if (!packet) return std::nullopt;
  Command command = {
      .kind = CommandKind::kRelay, .reply_format = ReplyFormat::kBinary, .bytes = packet->bytes};
  if (header.opcode == kFlush || header.opcode == kQuietFlush) {
    command.kind = CommandKind::kFlush;
    command.has_flush_time = packet->extras.find_first_not_of('\0') != std::string_view::npos;
  } else if (header.opcode == kStat || header.opcode == kQuit || header.opcode == kQuietQuit) {
    command.is_alone = true;
    command.resets_stats = header.opcode == kStat && packet->key.starts_with("reset");
  } else {
    command.keys = packet->key;
  }
  return command;
}

std::string_view GetBinaryNoOp() {
  static const Header header = {.opcode = kNoOp, .opaque = static_cast<uint32_t>(absl::BitGen()())};
  return {reinterpret_cast<const char*>(&header), sizeof(header)};
}

}  // namespace capsule::memcached
