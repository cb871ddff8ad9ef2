// UDP datagrams in Ethernet and IPv4 frames. No I/O.
#pragma once

#include <rte_ether.h>
#include <rte_ip.h>
#include <rte_udp.h>

#include <array>
#include <cstddef>
#include <optional>
#include <span>

#include "capsule/address.h"

namespace capsule::dpdk {

using MacAddress = std::array<uint8_t, RTE_ETHER_ADDR_LEN>;

struct FrameHeaders {
  rte_ether_hdr ethernet;
  rte_ipv4_hdr ip;
  rte_udp_hdr udp;
};
static_assert(sizeof(FrameHeaders) == 42);

struct FrameAddress {
  MacAddress mac = {};
  Address address;

  bool operator==(const FrameAddress&) const = default;
};

struct UdpFrame {
  FrameAddress source;
  FrameAddress destination;
  std::span<const std::byte> payload;
};

// Returns nothing unless `bytes` is a whole UDP datagram without VLAN tag or IP options, whose
// lengths and checksums are valid and whose source can be another host. Requires 2-byte alignment.
std::optional<UdpFrame> ParseFrame(std::span<const std::byte> bytes);

// Writes sizeof(FrameHeaders) + frame.payload.size() bytes to `output`, which is 2-byte aligned.
void WriteFrame(const UdpFrame& frame, std::byte* output);

}  // namespace capsule::dpdk
