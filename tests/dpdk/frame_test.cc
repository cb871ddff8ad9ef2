#include "dpdk/frame.h"

#include <gmock/gmock.h>

#include <vector>

#include "capsule/limits.h"
#include "dpdk/next_hop_cache.h"

namespace capsule::dpdk {
namespace {

constexpr FrameAddress kSource = {{2, 0, 0, 0, 0, 1}, {RTE_IPV4(192, 0, 2, 1), 5000}};
constexpr FrameAddress kDestination = {{2, 0, 0, 0, 0, 2}, {RTE_IPV4(192, 0, 2, 2), 7410}};

std::vector<std::byte> MakeFrame(size_t payload_size, FrameAddress source = kSource) {
  const std::vector payload(payload_size, std::byte{0xa7});
  std::vector<std::byte> bytes(sizeof(FrameHeaders) + payload_size);
  WriteFrame({source, kDestination, payload}, bytes.data());
  return bytes;
}

// The checksums are valid after `change_headers`.
bool IsAcceptedAfter(void (*change_headers)(FrameHeaders&)) {
  std::vector<std::byte> bytes = MakeFrame(24);
  auto& headers = *reinterpret_cast<FrameHeaders*>(bytes.data());
  change_headers(headers);
  headers.udp.dgram_cksum = headers.ip.hdr_checksum = 0;
  headers.ip.hdr_checksum = rte_ipv4_cksum(&headers.ip);
  return ParseFrame(bytes).has_value();
}

TEST(FrameTest, ParsesWhatItWroteAndIgnoresEthernetPadding) {
  for (size_t size = 1; size <= kMaxDatagramBytes; ++size) {
    std::vector<std::byte> bytes = MakeFrame(size);
    const auto& headers = *reinterpret_cast<const FrameHeaders*>(bytes.data());
    ASSERT_EQ(rte_raw_cksum(&headers.ip, sizeof(headers.ip)), UINT16_MAX);
    ASSERT_EQ(rte_ipv4_udptcp_cksum(&headers.ip, &headers.udp), UINT16_MAX) << size;
    bytes.resize(bytes.size() + size % 3, std::byte{1});
    const UdpFrame frame = ParseFrame(bytes).value_or(UdpFrame());
    ASSERT_EQ(frame.source, kSource) << size;
    ASSERT_EQ(frame.destination, kDestination);
    ASSERT_EQ(std::vector(frame.payload.begin(), frame.payload.end()),
              std::vector(size, std::byte{0xa7}));
  }
}

TEST(FrameTest, RejectsEveryTruncationAndEveryBitErrorAfterTheMacAddresses) {
  const std::vector<std::byte> bytes = MakeFrame(25);
  for (auto end = bytes.begin(); end != bytes.end(); ++end) {
    EXPECT_FALSE(ParseFrame(std::vector(bytes.begin(), end)));
  }
  for (size_t bit_index = 16 * sizeof(MacAddress); bit_index < 8 * bytes.size(); ++bit_index) {
    std::vector<std::byte> damaged = bytes;
    damaged[bit_index / 8] ^= std::byte{1} << bit_index % 8;
    EXPECT_FALSE(ParseFrame(damaged)) << bit_index;
  }
}

TEST(FrameTest, RejectsFragmentsOptionsOtherProtocolsAndInconsistentLengths) {
  EXPECT_TRUE(IsAcceptedAfter([](auto& headers) { headers.ip.fragment_offset = 0; }));
  EXPECT_FALSE(IsAcceptedAfter([](auto& headers) { headers.ip.fragment_offset = htons(1); }));
  EXPECT_FALSE(IsAcceptedAfter(
      [](auto& headers) { headers.ip.fragment_offset = htons(RTE_IPV4_HDR_MF_FLAG); }));
  EXPECT_FALSE(IsAcceptedAfter([](auto& headers) { ++headers.ip.version_ihl; }));
  EXPECT_FALSE(IsAcceptedAfter([](auto& headers) { headers.ip.next_proto_id = IPPROTO_TCP; }));
  EXPECT_FALSE(IsAcceptedAfter([](auto& headers) { headers.udp.dgram_len = htons(16); }));
  EXPECT_FALSE(IsAcceptedAfter([](auto& headers) {
    headers.udp.dgram_len = htons(7);
    headers.ip.total_length = htons(27);
  }));
}

TEST(FrameTest, RejectsSourcesThatNoOtherHostCanHave) {
  for (const char* source :
       {"127.0.0.1:1", "0.0.0.0:1", "224.0.0.1:1", "255.255.255.255:1", "192.0.2.2:1"}) {
    EXPECT_FALSE(ParseFrame(MakeFrame(8, {kSource.mac, Address::Parse(source).value()}))) << source;
  }
}

TEST(NextHopCacheTest, RefreshesAnEntryWithOneSendAndExpiresItWithoutAnAnswer) {
  NextHopCache cache;
  TimePoint now;
  EXPECT_EQ(cache.SelectNextHop(1, now), nullptr);
  cache.RecordNextHop(1, kSource.mac, now);
  EXPECT_THAT(cache.SelectNextHop(1, now), testing::Pointee(kSource.mac));
  now += kNextHopRefreshInterval;
  EXPECT_EQ(cache.SelectNextHop(1, now), nullptr);
  EXPECT_THAT(cache.SelectNextHop(1, now), testing::Pointee(kSource.mac));
  cache.RecordNextHop(1, kDestination.mac, now);
  EXPECT_THAT(cache.SelectNextHop(1, now), testing::Pointee(kDestination.mac));
  now += kNextHopLifetime;
  EXPECT_EQ(cache.SelectNextHop(1, now), nullptr);
  EXPECT_EQ(cache.SelectNextHop(1, now), nullptr);
}

TEST(NextHopCacheTest, AdmitsANewDestinationWhenFull) {
  NextHopCache cache;
  for (uint32_t ip = 0; ip <= NextHopCache::kMaxEntryCount; ++ip) cache.RecordNextHop(ip, {}, {});
  EXPECT_EQ(cache.SelectNextHop(0, {}), nullptr);
  EXPECT_NE(cache.SelectNextHop(NextHopCache::kMaxEntryCount, {}), nullptr);
}

}  // namespace
}  // namespace capsule::dpdk
