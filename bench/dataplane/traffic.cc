#include "dataplane/traffic.h"

#include "placement/stage_fit.h"

namespace capsule::bench {
namespace {

constexpr uint32_t kPoolRows = 256;
constexpr uint32_t kBackendCount = 8;
constexpr Word kValidState = 128;

constexpr const char* kCacheSource = R"(
    .array    stored_hash, stored_key[2], stored_state, stored_value[16]
    .argument key, digest, endpoint
    .result   state, value[16]
      row  index, stored_hash, digest
      read found, stored_hash[index]
      jne  found, digest, miss
      read found, stored_key.0[index]
      jne  found, key, miss
      read found, stored_key.1[index]
      jne  found, key, miss
      read state, stored_state[index]
      jgt  state, 128, miss
      read value, stored_value[index]
      reply
    miss:
      forward endpoint, state)";

// Two ways of [deadline | flow hash, backend].
constexpr const char* kLoadBalancerSource = R"(
    .array    pool, first_flow, first_backend, second_flow, second_backend
    .argument key, digest, endpoint
    .result   backend
    .const    LOW_HALF 0xffffffff
      row   first, first_flow, digest
      shr   slot, digest, 56
      and   flow, digest, LOW_HALF
      time  now
      shl   limit, now, 12
      add   word, limit, 0x100000000
      and   word, word, 0xffffffff00000000
      or    word, word, flow
      read  choice, pool[slot]
      claim old, first_flow[first], limit, word, LOW_HALF
      jlt   old, limit, assign_first
      and   old, old, LOW_HALF
      jne   old, flow, second_way
      read  backend, first_backend[first]
      forward endpoint
    assign_first:
      write first_backend[first], choice
      jump  assigned
    second_way:
      row   second, second_flow, digest
      claim old, second_flow[second], limit, word, LOW_HALF
      jlt   old, limit, assign_second
      and   old, old, LOW_HALF
      jne   old, flow, assigned
      read  backend, second_backend[second]
      forward endpoint
    assign_second:
      write second_backend[second], choice
    assigned:
      mov   backend, choice
      forward endpoint)";

constexpr const char* kHeavyHittersSource = R"(
    .array    sum, counters[3], threshold, top_hash, top_count
    .argument key, digest, endpoint
    .result   estimate, total
      row       threshold_index, threshold, digest
      row       index0, counters.0, digest
      shr       bits, digest, 21
      row       index1, counters.1, bits
      shr       bits, digest, 42
      row       index2, counters.2, bits
      add_fetch total, sum[0], 1
      add_fetch estimate, counters.0[index0], 1
      add_fetch count, counters.1[index1], 1
      min       estimate, estimate, count
      add_fetch count, counters.2[index2], 1
      min       estimate, estimate, count
      fetch_max highest, threshold[threshold_index], estimate
      jle       estimate, highest, done
      write     top_hash[threshold_index], digest
      write     top_count[threshold_index], estimate
    done:
      reply)";

struct Table {
  uint32_t row_count;
  uint32_t array_count;
};

std::vector<Table> GetTables(Service service, uint32_t row_count) {
  if (service == Service::kCache) return {{row_count, 20}};
  if (service == Service::kLoadBalancer) return {{kPoolRows, 1}, {row_count, 2}, {row_count, 2}};
  return {{1, 1}, {row_count, 3}, {1024, 3}};
}

// Places `tables` as the allocator does. With `is_scattered`, the block indexes of each stage are
// then permuted, which leaves no row aligned.
void Allocate(const std::vector<Table>& tables, bool is_scattered,
              placement::FreeBlocks& free_blocks, pipeline::Bounds& bounds) {
  std::vector<uint32_t> array_counts;
  std::vector<uint32_t> block_counts;
  for (const auto& [row_count, array_count] : tables) {
    bounds.row_counts[array_counts.size()] = row_count;
    array_counts.push_back(array_count);
    block_counts.insert(block_counts.end(), array_count, placement::CountBlocks(row_count));
  }
  const placement::BlockLayout layout = placement::FitLayout(free_blocks, block_counts, {}).value();
  std::vector<std::vector<pipeline::BlockNumber>> block_maps(layout.size());
  for (size_t array = 0; array < layout.size(); ++array) {
    for (const placement::BlockId block : layout[array]) {
      free_blocks.Grant(block);
      const uint32_t stage = placement::GetStage(block);
      const uint32_t scattered =
          stage * kBlocksPerStage + (block * 197 + stage * 83) % kBlocksPerStage;
      block_maps[array].push_back(is_scattered ? scattered : block);
    }
  }
  bounds.blocks = std::make_shared<pipeline::BlockTable>(array_counts, block_maps);
}

std::vector<Tenant> MakeTenants(Mix mix, const std::vector<Address>& endpoints,
                                uint32_t max_packets_per_s) {
  constexpr const char* kSources[] = {kCacheSource, kLoadBalancerSource, kHeavyHittersSource};
  placement::FreeBlocks free_blocks;
  std::vector<Tenant> tenants(mix != Mix::kCacheOnly ? 15 : 1);
  for (uint32_t index = 0; index < tenants.size(); ++index) {
    Tenant& tenant = tenants[index];
    if (index % 2 == 1 || index == 14) {
      tenant.service = index % 4 == 1 ? Service::kLoadBalancer : Service::kHeavyHitters;
    }
    std::string source = kSources[static_cast<size_t>(tenant.service)];
    // An unreachable instruction makes the bytes differ.
    if (mix == Mix::kManyPrograms) source += "\nforward " + std::to_string(1000 + index);
    tenant.program = Program::Assemble(source).value();
    pipeline::Access access;
    access.token.fill(index + 1);
    access.endpoints = endpoints;
    access.allowed_networks = {Network{}};
    access.max_packets_per_s = max_packets_per_s;
    tenant.target = {0x1000 + index, index, 1, access.token};
    pipeline::Bounds bounds{tenant.target.allocation_id, index, 1, 1};
    bounds.access = std::make_shared<pipeline::Access>(access);
    const uint32_t row_count = mix != Mix::kCacheOnly ? 3000 + index * 290 : kStageWords;
    Allocate(GetTables(tenant.service, row_count), mix == Mix::kScattered, free_blocks, bounds);
    tenant.bounds = pipeline::PublishedBounds(bounds);
  }
  return tenants;
}

Word& GetWord(pipeline::Pipeline& pipeline, const Tenant& tenant, uint32_t array, uint32_t row) {
  const pipeline::BlockNumber block = tenant.bounds.blocks->GetRowBlocks(row)[array];
  return pipeline.memory().GetBlock(block)[row % kBlockWords];
}

void FillCache(pipeline::Pipeline& pipeline, const Tenant& tenant) {
  const uint32_t row_count = tenant.bounds.row_counts[0];
  // Popular keys come last, so they win their rows.
  for (Word key = 4 * row_count; key-- > 0;) {
    const Word digest = HashWords(key, tenant.target.tenant_id);
    const Word first_words[] = {digest, key, key, kValidState};
    for (uint32_t array = 0; array < kMaxArrays; ++array) {
      GetWord(pipeline, tenant, array, GetLinearHashRow(digest, row_count)) =
          array < 4 ? first_words[array] : digest + array - 4;
    }
  }
}

}  // namespace

Traffic::Traffic(Mix mix, const std::vector<Address>& endpoints, uint32_t max_packets_per_s)
    : tenants_(MakeTenants(mix, endpoints, max_packets_per_s)),
      tenant_sampler_(tenants_.size(), 0.5) {}

void Traffic::Install(pipeline::Pipeline& pipeline) const {
  for (const Tenant& tenant : tenants_) {
    pipeline.Publish(tenant.bounds);
    if (tenant.service == Service::kCache) FillCache(pipeline, tenant);
    if (tenant.service != Service::kLoadBalancer) continue;
    for (uint32_t row = 0; row < kPoolRows; ++row) {
      GetWord(pipeline, tenant, 0, row) = 1 + row % kBackendCount;
    }
  }
}

Request Traffic::DrawRequest(loadgen::Random& random, uint32_t endpoint_index,
                             const Tenant& tenant) const {
  const Word key = key_sampler_.DrawRank(random);
  // The balancer identifies a flow by the low half of its hash, so that half decides the top bits.
  Word digest = HashWords(key, tenant.target.tenant_id);
  if (tenant.service == Service::kLoadBalancer) digest = digest << 32 | (digest & UINT32_MAX);
  return {&tenant, {key, digest, endpoint_index}};
}

bool IsCorrectAnswer(const Request& request, ReplyStatus status, std::span<const Word> results) {
  const Word digest = request.arguments[1];
  switch (request.tenant->service) {
    case Service::kCache: {
      if (status == ReplyStatus::kForwarded) return results.size() == 1 && results[0] == 0;
      if (status != ReplyStatus::kOk || results.size() != 1 + kValueWords) return false;
      Word difference = results[0] ^ kValidState;
      for (uint32_t index = 0; index < kValueWords; ++index) {
        difference |= results[1 + index] ^ (digest + index);
      }
      return difference == 0;
    }
    case Service::kLoadBalancer:
      return status == ReplyStatus::kForwarded && results.size() == 1 &&
             results[0] == 1 + (digest >> 56) % kBackendCount;
    case Service::kHeavyHitters:
      // The exact counts depend on the order of the senders.
      return status == ReplyStatus::kOk && results.size() == 2 && results[0] >= 1 &&
             results[0] <= results[1];
  }
  return false;
}

}  // namespace capsule::bench
