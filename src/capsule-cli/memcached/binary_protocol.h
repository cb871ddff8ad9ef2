// As much of the memcached binary protocol as passing it to the origin needs. It does no I/O.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "memcached/command.h"

namespace capsule::memcached {

inline constexpr char kBinaryRequestMagic = '\x80';

// A request or a reply. The views point into the parser's input.
struct BinaryPacket {
  // The packet at the start of `input`. Absent if it is incomplete.
  static std::optional<BinaryPacket> Parse(std::string_view input);

  // It is the reply to GetBinaryNoOp.
  bool AnswersNoOp() const;
  bool IsStat() const;
  // Returns the packet with `new_value`.
  std::string ReplaceValue(std::string_view new_value) const;

  std::string_view bytes;
  std::string_view extras;
  std::string_view key;
  std::string_view value;
};

// The command at the start of `input`, which is not empty. Absent if it is incomplete.
std::optional<Command> ParseBinaryCommand(std::string_view input);

// A no-op request with a random opaque field, which tells it from those of clients.
std::string_view GetBinaryNoOp();

}  // namespace capsule::memcached
