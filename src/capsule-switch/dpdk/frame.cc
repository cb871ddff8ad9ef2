#include "dpdk/frame.h"

#include <bit>
#include <cstring>

namespace capsule::dpdk {
namespace {

// A loopback source would pass a tenant's default allowed networks.
bool IsRemoteUnicastSource(uint32_t source_ip, uint32_t destination_ip) {
  const uint32_t first_octet = source_ip >> IN_CLASSA_NSHIFT;
  return first_octet != 0 && first_octet != IN_LOOPBACKNET && !IN_MULTICAST(source_ip) &&
         source_ip != INADDR_BROADCAST && source_ip != destination_ip;
}

// The Internet checksum (RFC 1071) is a sum modulo 65,535, so it can be taken over wider words in
// either byte order. DPDK's functions add 16 bits at a time.
uint64_t SumBytes(std::span<const std::byte> bytes) {
  uint64_t sum = 0;
  for (uint32_t word = 0; bytes.size() >= sizeof(word); bytes = bytes.subspan(sizeof(word))) {
    std::memcpy(&word, bytes.data(), sizeof(word));
    sum += word;
  }
  for (size_t index = 0; index < bytes.size(); ++index) {
    sum += std::to_integer<uint64_t>(bytes[index]) << 8 * index;
  }
  return sum;
}

// Returns 0 if the summed bytes include their valid checksum. Requires sum > 0.
uint16_t FinishChecksum(uint64_t sum) { return UINT16_MAX - 1 - (sum - 1) % UINT16_MAX; }

// With the pseudo-header.
uint64_t SumUdpHeader(const rte_ipv4_hdr& ip, const rte_udp_hdr& udp) {
  return uint64_t{ip.src_addr} + ip.dst_addr + htons(IPPROTO_UDP) + udp.dgram_len + udp.src_port +
         udp.dst_port + udp.dgram_len + udp.dgram_cksum;
}

// By field, because a wider load would wait for the stores of a header that was just written.
uint64_t SumIpHeader(const rte_ipv4_hdr& ip) {
  return uint64_t{ip.src_addr} + ip.dst_addr + (ip.version_ihl | ip.type_of_service << 8) +
         ip.total_length + ip.packet_id + ip.fragment_offset +
         (ip.time_to_live | ip.next_proto_id << 8) + ip.hdr_checksum;
}

}  // namespace

// Without the attributes GCC takes the path of a valid frame for rare, and optimizes it for size.
std::optional<UdpFrame> ParseFrame(std::span<const std::byte> bytes) {
  // Filled in place, because copying a temporary would wait for the stores of its fields.
  std::optional<UdpFrame> frame;
  if (bytes.size() < sizeof(FrameHeaders)) return frame;
  const auto& [ethernet, ip, udp] = *reinterpret_cast<const FrameHeaders*>(bytes.data());
  const size_t udp_size = ntohs(udp.dgram_len);
  if (ntohs(ethernet.ether_type) != RTE_ETHER_TYPE_IPV4 || ip.version_ihl != RTE_IPV4_VHL_DEF ||
      ip.next_proto_id != IPPROTO_UDP || (ntohs(ip.fragment_offset) & ~RTE_IPV4_HDR_DF_FLAG) != 0)
      [[unlikely]] {
    return frame;
  }
  if (udp_size < sizeof(udp) || ntohs(ip.total_length) != sizeof(ip) + udp_size ||
      offsetof(FrameHeaders, udp) + udp_size > bytes.size() ||
      !IsRemoteUnicastSource(ntohl(ip.src_addr), ntohl(ip.dst_addr))) [[unlikely]] {
    return frame;
  }
  const auto payload = bytes.subspan(sizeof(FrameHeaders), udp_size - sizeof(udp));
  if (FinishChecksum(SumIpHeader(ip)) != 0 ||
      (udp.dgram_cksum != 0 && FinishChecksum(SumUdpHeader(ip, udp) + SumBytes(payload)) != 0))
      [[unlikely]] {
    return frame;
  }
  frame.emplace();
  std::memcpy(frame->source.mac.data(), &ethernet.src_addr, sizeof(MacAddress));
  std::memcpy(frame->destination.mac.data(), &ethernet.dst_addr, sizeof(MacAddress));
  frame->source.address = {ntohl(ip.src_addr), ntohs(udp.src_port)};
  frame->destination.address = {ntohl(ip.dst_addr), ntohs(udp.dst_port)};
  frame->payload = payload;
  return frame;
}

void WriteFrame(const UdpFrame& frame, std::byte* output) {
  const auto& [source, destination, payload] = frame;
  auto& [ethernet, ip, udp] = *new (output) FrameHeaders();
  ethernet = {std::bit_cast<rte_ether_addr>(destination.mac),
              std::bit_cast<rte_ether_addr>(source.mac), htons(RTE_ETHER_TYPE_IPV4)};
  ip.version_ihl = RTE_IPV4_VHL_DEF;
  ip.total_length = htons(sizeof(ip) + sizeof(udp) + payload.size());
  // Without fragmentation the identification field may stay 0 (RFC 6864).
  ip.fragment_offset = htons(RTE_IPV4_HDR_DF_FLAG);
  ip.time_to_live = IPDEFTTL;
  ip.next_proto_id = IPPROTO_UDP;
  ip.src_addr = htonl(source.address.ip);
  ip.dst_addr = htonl(destination.address.ip);
  udp = {htons(source.address.port), htons(destination.address.port),
         htons(sizeof(udp) + payload.size()), 0};
  std::memcpy(output + sizeof(FrameHeaders), payload.data(), payload.size());
  ip.hdr_checksum = FinishChecksum(SumIpHeader(ip));
  const uint16_t checksum = FinishChecksum(SumUdpHeader(ip, udp) + SumBytes(payload));
  // 0 means that the datagram has no checksum.
  udp.dgram_cksum = checksum == 0 ? UINT16_MAX : checksum;
}

}  // namespace capsule::dpdk
