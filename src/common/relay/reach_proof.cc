#include "relay/reach_proof.h"

#include <sodium/crypto_shorthash_siphash24.h>
#include <sodium/randombytes.h>
#include <sodium/utils.h>
#include <sys/socket.h>

#include <bit>

#include "relay/limits.h"

namespace capsule::relay {
namespace {

template <typename Body>
struct FixedRecord {
  RecordHeader header;
  Body body;
};

}  // namespace

Challenge ComputeChallenge(const ReachSecret& secret) {
  const unsigned char message = 0;
  std::array<unsigned char, crypto_shorthash_siphash24_BYTES> hash;
  crypto_shorthash_siphash24(hash.data(), &message, sizeof(message), secret.data());
  return std::bit_cast<Challenge>(hash);
}

ReachSecretSource::ReachSecretSource() { randombytes_buf(key_.data(), key_.size()); }

ReachSecret ReachSecretSource::DeriveSecret(Word switch_address, TimePoint now) const {
  const auto message = std::bit_cast<std::array<unsigned char, 16>>(std::array<Word, 2>{
      switch_address, static_cast<Word>(now.time_since_epoch() / kReachSecretInterval)});
  ReachSecret secret;
  static_assert(sizeof(secret) == crypto_shorthash_siphashx24_BYTES);
  crypto_shorthash_siphashx24(secret.data(), message.data(), message.size(), key_.data());
  return secret;
}

bool ReachSecretSource::IsValid(const ReachSecret& secret, Word switch_address,
                                TimePoint now) const {
  const auto matches = [&](TimePoint time) {
    const ReachSecret expected = DeriveSecret(switch_address, time);
    return sodium_memcmp(secret.data(), expected.data(), secret.size()) == 0;
  };
  return matches(now) || matches(now - kReachSecretInterval);
}

// The switch sends its greeting and its answer with one call each, and neither fills a segment.
std::optional<ReachSecret> FetchReachSecret(const FileDescriptor& connection, Challenge challenge) {
  FixedRecord<ReachSecret> input{};
  const ssize_t byte_count = recv(connection.get(), &input, sizeof(input), 0);
  if (byte_count < 0) return std::nullopt;
  if (byte_count == sizeof(input) && input.header.type == RecordType::kSecret) return input.body;
  const FixedRecord<Challenge> output{{RecordType::kChallenge, 0, /*word_count=*/1, 0}, challenge};
  const bool has_asked = byte_count == sizeof(FixedRecord<Word>) &&
                         input.header.type == RecordType::kGreeting &&
                         send(connection.get(), &output, sizeof(output), MSG_NOSIGNAL) > 0;
  errno = has_asked ? EAGAIN : EPROTO;
  return std::nullopt;
}

}  // namespace capsule::relay
