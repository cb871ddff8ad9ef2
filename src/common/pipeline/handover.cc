#include "pipeline/handover.h"

#include <cstring>

#include "pipeline/pipeline.h"

namespace capsule::pipeline {

bool DeliverHandover(Pipeline& pipeline, std::span<const std::byte> datagram) {
  HandoverHeader header;
  if (datagram.size() < sizeof(header)) return false;
  std::memcpy(&header, datagram.data(), sizeof(header));
  if (header.magic != kHandoverMagic || header.version != HandoverHeader().version) return false;
  const Bounds* bounds = pipeline.FindBounds(header.allocation_id);
  return bounds != nullptr && bounds->handover_receiver != nullptr &&
         bounds->handover_receiver->HandleDatagram(header, datagram.subspan(sizeof(header)),
                                                   pipeline);
}

}  // namespace capsule::pipeline
