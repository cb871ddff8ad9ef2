// One end of a memif link: a server, or the load for it. bench/dpdk/run starts both.
#include <unistd.h>

#include <CLI/CLI.hpp>

#include "dataplane/packet_thread.h"
#include "dpdk/dpdk_port.h"
#include "dpdk/sketch.h"
#include "pipeline/pipeline.h"

namespace capsule::bench {
namespace {

pipeline::Bounds MakeBounds(uint32_t tenant_index) {
  constexpr uint32_t kBlocksPerArray = kSketchWidth / kBlockWords;
  const wire::Target target = MakeTarget(tenant_index);
  pipeline::Bounds bounds{target.allocation_id, target.tenant_id, target.epoch, 1};
  pipeline::Access access;
  access.token = target.token;
  access.allowed_networks = {Network{kClientIp, UINT32_MAX}};
  access.max_packets_per_s = UINT32_MAX;
  bounds.access = std::make_shared<pipeline::Access>(access);
  bounds.row_counts[0] = kSketchWidth;
  std::vector<std::vector<pipeline::BlockNumber>> block_maps(kSketchDepth);
  for (uint32_t stage = 0; stage < kSketchDepth; ++stage) {
    for (uint32_t index = 0; index < kBlocksPerArray; ++index) {
      block_maps[stage].push_back(stage * kBlocksPerStage + tenant_index * kBlocksPerArray + index);
    }
  }
  bounds.blocks = std::make_shared<pipeline::BlockTable>(std::vector{kSketchDepth}, block_maps);
  return bounds;
}

class PublishJob final : public pipeline::Job {
  Progress RunSlice(pipeline::Pipeline& pipeline) override {
    for (uint32_t index = 0; index < kTenantCount; ++index) pipeline.Publish(MakeBounds(index));
    return Progress::kFinished;
  }
};

[[noreturn]] void RunCapsuleServer(const dpdk::DeviceOptions& options) {
  const auto port = dpdk::OpenPort(options, "capsule0", kServerAddress).value();
  const auto thread =
      dataplane::PacketThread::Start({.address = kServerAddress, .device = port.get()}).value();
  thread->SetLeaseDeadline(TimePoint::max());
  thread->SubmitJob(std::make_unique<PublishJob>());
  while (true) pause();
}

}  // namespace
}  // namespace capsule::bench

int main(int argc, char** argv) {
  using capsule::bench::ServerKind;
  CLI::App app("One end of a memif link. Use bench/dpdk/run.");
  const std::map<std::string, ServerKind> kinds = {
      {"capsule", ServerKind::kCapsule}, {"swx", ServerKind::kSwx}, {"testpmd", ServerKind::kEcho}};
  std::string server_name;
  capsule::dpdk::DeviceOptions options{
      .name = "", .eal_arguments = {"--no-huge", "-m", "256", "--log-level=error"}};
  uint32_t load_seconds = 0;
  uint32_t sender_count = 1024;
  app.add_option("server", server_name)->required()->check(CLI::IsMember(kinds));
  app.add_option("--device", options.name)->required();
  app.add_option("--core", options.core);
  app.add_option("--load-seconds", load_seconds, "Generate the load instead of serving");
  app.add_option("--senders", sender_count)->check(CLI::Range(1, 4000));
  CLI11_PARSE(app, argc, argv);

  const ServerKind kind = kinds.at(server_name);
  if (load_seconds == 0 && kind == ServerKind::kCapsule) capsule::bench::RunCapsuleServer(options);
  const auto device = capsule::dpdk::Device::Open(options).value();
  device->AttachThread();
  if (load_seconds == 0)
    capsule::bench::RunSwxServer(options.name.substr(0, options.name.find(',')));
  return RunLoad(*device, kind, sender_count, std::chrono::seconds(load_seconds)) ? 0 : 1;
}
