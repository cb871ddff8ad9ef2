// The tenants of one switch, their programs, their skewed requests and the check of each answer.
#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <vector>

#include "capsule/program.h"
#include "loadgen/samplers.h"
#include "pipeline/pipeline.h"

namespace capsule::bench {

inline constexpr uint32_t kKeyCount = 1000000;
inline constexpr double kKeyZipfExponent = 0.99;
inline constexpr uint32_t kValueWords = 16;

enum class Service : uint8_t { kCache, kLoadBalancer, kHeavyHitters };

enum class Mix : uint8_t {
  // 15 tenants that fill about 70% of the switch: 7 caches, 4 balancers and 4 sketches.
  kMixed,
  // One cache of 65,536 rows with 16-byte keys and 128-byte values.
  kCacheOnly,
  // kMixed in the worst layout: no two arrays of a row have the same block index.
  kScattered,
  // kMixed with a program for each tenant. A batch of the main job has about as many programs.
  kManyPrograms,
};

struct Tenant {
  Service service = Service::kCache;
  Program program;
  pipeline::PublishedBounds bounds;
  wire::Target target;
};

struct Request {
  const Tenant* tenant = nullptr;
  // The key, its hash and the endpoint to forward to.
  std::array<Word, 3> arguments = {};
};

// Immutable, so threads may share it. Every Traffic with the same arguments is equal.
class Traffic {
 public:
  Traffic(Mix mix, const std::vector<Address>& endpoints, uint32_t max_packets_per_s = UINT32_MAX);

  // Publishes the tenants, and fills each cache with its most popular keys.
  void Install(pipeline::Pipeline& pipeline) const;

  Request DrawRequest(loadgen::Random& random, uint32_t endpoint_index) const {
    return DrawRequest(random, endpoint_index, tenants_[tenant_sampler_.DrawRank(random)]);
  }
  Request DrawRequest(loadgen::Random& random, uint32_t endpoint_index, const Tenant& tenant) const;

  const std::vector<Tenant>& tenants() const { return tenants_; }

 private:
  std::vector<Tenant> tenants_;
  loadgen::ZipfSampler tenant_sampler_;
  loadgen::ZipfSampler key_sampler_{kKeyCount, kKeyZipfExponent};
};

// `status` is kOk for a reply and kForwarded for a forward.
bool IsCorrectAnswer(const Request& request, ReplyStatus status, std::span<const Word> results);

}  // namespace capsule::bench
