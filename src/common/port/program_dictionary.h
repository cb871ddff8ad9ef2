// Omits from an agent's bundles the programs that a switch already has. They are most of the bytes
// of an unbatched request.
//
// No ID ever names two programs, so a lost definition can only make the switch drop a datagram. The
// client then retransmits it, and a retransmission always defines its programs. One-way capsules
// are never retransmitted, so definitions also expire after kProgramDefinitionLifetime.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <string>
#include <string_view>

#include "port/local_socket.h"
#include "port/tunnel_format.h"

namespace capsule::port {

// A program's index is its ID modulo this.
inline constexpr size_t kDictionarySize = 256;

// By index: the last ID that was defined for one switch.
using DefinedPrograms = std::array<uint64_t, kDictionarySize>;

struct EncodedBody {
  // Of ProgramReference values.
  std::span<const std::byte> references;
  std::span<const std::byte> bytes;
};

// The agent's side, for all switches. Not thread-safe.
class ProgramEncoder {
 public:
  // `datagram` has a body of at most kMaxBodyBytes. The result is valid until the next call.
  EncodedBody EncodeDatagram(std::span<const std::byte> datagram, DefinedPrograms& defined);

 private:
  // A new program replaces the oldest.
  uint64_t FindOrAddProgram(std::string_view program);

  // The keys point into `programs_`.
  absl::flat_hash_map<std::string_view, uint64_t> ids_;
  std::array<std::string, kDictionarySize> programs_;
  // Random, so that the IDs of a restarted agent are new. It leaves room for 2^47 programs.
  uint64_t next_id_ = (GenerateSecret() >> 17) + 1;
  std::array<ProgramReference, kMaxReferenceCount> references_;
  std::array<std::byte, kMaxBodyBytes> bytes_;
};

// A switch's side, for one agent. Not thread-safe.
class ProgramDecoder {
 public:
  // Returns the complete body, valid until the next call. It is empty if `body` is malformed or
  // refers to an unknown program.
  std::span<const std::byte> DecodeBody(EncodedBody body);

 private:
  using Bytes = std::array<std::byte, kMaxBodyBytes>;

  // By index: the reference that defined the program.
  std::array<ProgramReference, kDictionarySize> definitions_ = {};
  const std::unique_ptr<Bytes[]> programs_ =
      std::make_unique_for_overwrite<Bytes[]>(kDictionarySize);
  Bytes body_;
};

}  // namespace capsule::port
