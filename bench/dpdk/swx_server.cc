// The sketch on DPDK's SWX pipeline, the target of the P4 compiler, as interpreted instructions.
#include <rte_swx_pipeline.h>
#include <rte_swx_port_ethdev.h>

#include <algorithm>

#include "base/check.h"
#include "dpdk/sketch.h"

namespace capsule::bench {
namespace {

constexpr uint32_t kInstructionsPerFlush = 10'000;

void CheckSwxResult(int result, std::string_view step) {
  CAPSULE_CHECK(result == 0, "SWX step '{}' returned {}", step, result);
}

void RegisterHeader(rte_swx_pipeline* pipeline, const char* name,
                    std::vector<rte_swx_field_params> fields) {
  CheckSwxResult(
      rte_swx_pipeline_struct_type_register(pipeline, name, fields.data(), fields.size(), 0), name);
  CheckSwxResult(rte_swx_pipeline_packet_header_register(pipeline, name, name), name);
}

std::vector<std::string> MakeInstructions() {
  std::vector<std::string> lines = {"rx m.port",
                                    "extract h.ethernet",
                                    "extract h.ip",
                                    "extract h.udp",
                                    "extract h.sketch",
                                    "regrd m.count tokens h.sketch.tenant",
                                    "jmpneq DROP m.count h.sketch.token",
                                    "mov m.digest h.sketch.value",
                                    "mov m.base h.sketch.tenant",
                                    fmt::format("shl m.base {}", std::countr_zero(kSketchWidth))};
  const auto append = [&](std::initializer_list<std::string> more) {
    lines.insert(lines.end(), more);
  };
  std::string label;
  for (uint32_t array = 0; array < kSketchDepth; ++array) {
    if (array > 0) append({fmt::format("{}shr m.digest {}", label, kDigestShift)});
    append(
        {"mov m.index m.digest", fmt::format("and m.index {}", kSketchWidth - 1),
         "or m.index m.base", fmt::format("regadd counters{} m.index 1", array),
         fmt::format("regrd m.{} counters{} m.index", array == 0 ? "estimate" : "count", array)});
    if (array == 0) continue;
    append({fmt::format("jmplt NEXT{} m.estimate m.count", array), "mov m.estimate m.count"});
    label = fmt::format("NEXT{} : ", array);
  }
  append({label + "mov h.sketch.value m.estimate"});
  for (const char* header : {"ethernet", "ip", "udp"}) {
    append({fmt::format("mov m.count h.{}.source", header),
            fmt::format("mov h.{0}.source h.{0}.destination", header),
            fmt::format("mov h.{}.destination m.count", header)});
  }
  append({"mov h.udp.checksum 0", "emit h.ethernet", "emit h.ip", "emit h.udp", "emit h.sketch",
          "tx m.port", "DROP : drop"});
  return lines;
}

}  // namespace

void RunSwxServer(const std::string& device_name) {
  rte_swx_pipeline* pipeline = nullptr;
  CheckSwxResult(rte_swx_pipeline_config(&pipeline, "sketch", 0), "pipeline");
  rte_swx_port_ethdev_reader_params reader{device_name.c_str(), 0, dpdk::Device::kBurstSize};
  rte_swx_port_ethdev_writer_params writer{device_name.c_str(), 0, dpdk::Device::kBurstSize};
  CheckSwxResult(rte_swx_pipeline_port_in_config(pipeline, 0, "ethdev", &reader), "input");
  CheckSwxResult(rte_swx_pipeline_port_out_config(pipeline, 0, "ethdev", &writer), "output");
  RegisterHeader(pipeline, "ethernet", {{"destination", 48}, {"source", 48}, {"type", 16}});
  RegisterHeader(pipeline, "ip",
                 {{"prefix", 64},
                  {"ttl", 8},
                  {"protocol", 8},
                  {"checksum", 16},
                  {"source", 32},
                  {"destination", 32}});
  RegisterHeader(pipeline, "udp",
                 {{"source", 16}, {"destination", 16}, {"length", 16}, {"checksum", 16}});
  RegisterHeader(pipeline, "sketch", {{"tenant", 32}, {"token", 32}, {"id", 64}, {"value", 64}});
  rte_swx_field_params metadata[] = {{"port", 64},  {"base", 64},  {"digest", 64},
                                     {"index", 64}, {"count", 64}, {"estimate", 64}};
  CheckSwxResult(
      rte_swx_pipeline_struct_type_register(pipeline, "metadata", metadata, std::size(metadata), 0),
      "metadata type");
  CheckSwxResult(rte_swx_pipeline_packet_metadata_register(pipeline, "metadata"), "metadata");
  CheckSwxResult(rte_swx_pipeline_regarray_config(pipeline, "tokens", kTenantCount, kSwxToken),
                 "tokens");
  for (uint32_t array = 0; array < kSketchDepth; ++array) {
    const std::string name = fmt::format("counters{}", array);
    CheckSwxResult(
        rte_swx_pipeline_regarray_config(pipeline, name.c_str(), kTenantCount * kSketchWidth, 0),
        name);
  }
  const std::vector<std::string> lines = MakeInstructions();
  std::vector<const char*> pointers(lines.size());
  std::ranges::transform(lines, pointers.begin(), &std::string::c_str);
  CheckSwxResult(rte_swx_pipeline_instructions_config(pipeline, pointers.data(), pointers.size()),
                 "instructions");
  CheckSwxResult(rte_swx_pipeline_build(pipeline), "build");
  while (true) {
    rte_swx_pipeline_run(pipeline, kInstructionsPerFlush);
    rte_swx_pipeline_flush(pipeline);
  }
}

}  // namespace capsule::bench
