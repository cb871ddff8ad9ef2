#include "pipeline/published_bounds.h"

#include <algorithm>

#include "base/check.h"

namespace capsule::pipeline {
namespace {

ArrayBounds MakeArrayBounds(const Bounds& bounds, uint32_t table) {
  const BlockTable& blocks = *bounds.blocks;
  const uint32_t row_count = bounds.row_counts[table];
  CAPSULE_CHECK(row_count >= 1 && row_count <= blocks.GetRowCapacity(table),
                "table {} of allocation {:x} has {} rows and blocks for {}", table,
                bounds.allocation_id, row_count, blocks.GetRowCapacity(table));
  const uint32_t table_arrays =
      (1U << blocks.GetEndArray(table)) - (1U << blocks.GetFirstArray(table));
  return {row_count, table_arrays};
}

}  // namespace

PublishedBounds::PublishedBounds(const Bounds& bounds) : Bounds(bounds) {
  CAPSULE_CHECK(access != nullptr, "allocation {:x} has no access", allocation_id);
  token = access->token;
  if (!access->allowed_networks.empty()) first_network = access->allowed_networks.front();
  std::copy_n(access->endpoints.begin(), std::min(access->endpoints.size(), endpoints.size()),
              endpoints.begin());
  max_packets_per_s = access->max_packets_per_s;
  forward_secret = wire::DeriveForwardSecret(token);
  has_replaced_tokens = !access->replaced_tokens.empty();
  if (state != ServingState::kServing && activation == nullptr) return;

  CAPSULE_CHECK(blocks != nullptr, "allocation {:x} has no blocks", allocation_id);
  array_count = blocks->array_count();
  row_stride = blocks->GetRowStride();
  block_map = blocks->GetRowBlocks(0);
  for (uint32_t table = 0; table < blocks->table_count(); ++table) {
    std::fill(arrays.begin() + blocks->GetFirstArray(table),
              arrays.begin() + blocks->GetEndArray(table), MakeArrayBounds(bounds, table));
  }
}

uint64_t PublishedBounds::ChooseReplacedSecret(TimePoint now, bool is_resent) const {
  const std::vector<ReplacedToken>& tokens = access->replaced_tokens;
  const size_t first_index = is_resent ? now.time_since_epoch() / std::chrono::microseconds(1) : 0;
  for (size_t offset = 0; offset < tokens.size(); ++offset) {
    const ReplacedToken& replaced = tokens[(first_index + offset) % tokens.size()];
    if (now < replaced.expiry) return replaced.forward_secret;
  }
  return forward_secret;
}

std::optional<ReplacedToken> PublishedBounds::FindToken(uint64_t secret) const {
  if (secret == forward_secret) return ReplacedToken(token);
  const std::vector<ReplacedToken>& tokens = access->replaced_tokens;
  const auto found = std::ranges::find(tokens, secret, &ReplacedToken::forward_secret);
  return found == tokens.end() ? std::nullopt : std::optional(*found);
}

void PublishedBounds::RecordEndpointSecret(uint64_t secret) {
  const std::vector<ReplacedToken>& tokens = access->replaced_tokens;
  // Every forward has the secret of a single replaced token.
  if (tokens.size() <= 1) return;
  const size_t index =
      std::ranges::find(tokens, secret, &ReplacedToken::forward_secret) - tokens.begin();
  if (index < std::min(tokens.size(), is_endpoint_token.size())) is_endpoint_token.set(index);
}

uint64_t PublishedBounds::ChooseEndpointSecret(TimePoint now) const {
  if (!has_replaced_tokens || is_endpoint_token.none()) return 0;
  size_t skipped_count =
      now.time_since_epoch() / std::chrono::microseconds(1) % is_endpoint_token.count();
  size_t index = 0;
  while (!is_endpoint_token[index] || skipped_count-- > 0) ++index;
  const ReplacedToken& replaced = access->replaced_tokens[index];
  return now < replaced.expiry ? replaced.forward_secret : 0;
}

}  // namespace capsule::pipeline
