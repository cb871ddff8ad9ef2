#include "wire/replay_cache.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <map>
#include <random>

namespace capsule::wire {
namespace {

using namespace std::chrono_literals;
using Verdict = ReplayCache::Verdict;

struct Peer {
  Peer(ReplayCache& cache, uint32_t tenant_id, uint64_t id, TimePoint now = {})
      : index(cache.OpenWindow(tenant_id, now)), id(id) {
    cache.GetLabel(index).id = id;
  }

  uint32_t index;
  uint64_t id;
  // By admitted number.
  std::map<uint64_t, std::vector<Word>> answers;
};

TEST(ReplayCacheTest, AdmitsNoNumberTwiceAndKeepsAnswersIntactUnderEviction) {
  const ReplayCache::Limits limits = {6, 4, 900, 600};
  ReplayCache cache(limits);
  std::mt19937_64 random(1);
  std::map<size_t, Peer> peers;
  std::map<Verdict, size_t> verdict_counts;
  std::vector<Word> answer;
  for (uint64_t step = 1; step <= 200000; ++step) {
    const size_t key = random() % 5000 == 0 ? 5 + random() % 3 : random() % 5;
    if (!peers.contains(key) || !cache.IsOpen(peers.at(key).index, peers.at(key).id)) {
      peers.insert_or_assign(key, Peer(cache, key % 3, step));
    }
    Peer& peer = peers.at(key);
    // The numbers cross a multiple of 2^32.
    const uint64_t highest =
        peer.answers.empty() ? (1ULL << 33) - 3000 : peer.answers.rbegin()->first;
    const uint64_t number =
        random() % 3 == 0 ? highest - random() % (2 << random() % 11) : highest + 1 + random() % 3;
    const uint64_t first_unacknowledged = key % 2 == 0 ? 0 : number - random() % 200;
    const auto [verdict, handle] = cache.AdmitMessage(peer.index, number, first_unacknowledged, {});
    ++verdict_counts[verdict];
    if (verdict == Verdict::kNew) {
      ASSERT_FALSE(peer.answers.contains(number));
      std::vector<Word>& words = peer.answers[number];
      for (size_t count = random() % 3; count > 0; --count) {
        answer.resize(random() % 70);
        std::ranges::generate(answer, std::ref(random));
        cache.AppendAnswer(handle, answer);
        words.insert(words.end(), answer.begin(), answer.end());
      }
    } else if (verdict == Verdict::kDuplicate) {
      cache.CopyAnswer(handle, answer);
      ASSERT_EQ(answer, peer.answers.at(number));
    } else {
      ASSERT_LE(number, highest);
    }
    ASSERT_LE(cache.chunk_count(), limits.chunk_count);
    ASSERT_LE(cache.window_count(), limits.window_count);
  }
  EXPECT_EQ(verdict_counts.size(), 3);
}

TEST(ReplayCacheTest, AdmitsAMessageThatLaterOnesHaveOvertaken) {
  ReplayCache cache({});
  const Peer waiting(cache, 1, 1);
  const Peer acknowledging(cache, 1, 2);
  for (uint64_t number = 2; number < 50000; ++number)
    cache.AdmitMessage(waiting.index, number, 1, {});
  for (uint64_t number = 2; number <= ReplayCache::kRecentCount; ++number) {
    cache.AdmitMessage(acknowledging.index, number, number, {});
  }
  EXPECT_EQ(cache.AdmitMessage(waiting.index, 1, 1, {}).verdict, Verdict::kNew);
  EXPECT_EQ(cache.AdmitMessage(waiting.index, 1, 1, {}).verdict, Verdict::kDuplicate);
  EXPECT_EQ(cache.AdmitMessage(acknowledging.index, 1, 1, {}).verdict, Verdict::kNew);
  EXPECT_EQ(cache.AdmitMessage(acknowledging.index, 2, 1, {}).verdict, Verdict::kTooOld);
}

TEST(ReplayCacheTest, AdmitsOnlyTheMissingNumberBetweenRunsOfConsecutiveOnes) {
  ReplayCache cache({});
  const Peer peer(cache, 1, 1);
  const auto admit = [&](uint64_t number) {
    return cache.AdmitMessage(peer.index, number, number, {}).verdict == Verdict::kNew;
  };
  // Of each 1,000 numbers the 100th is lost, and the 750th arrives last.
  for (uint64_t start = 0; start < 3000; start += 1000) {
    for (uint64_t offset = 1; offset <= 1000; ++offset) {
      ASSERT_TRUE(offset == 100 || offset == 750 || admit(start + offset));
    }
    for (uint64_t offset = 1; offset <= 1000; ++offset) {
      ASSERT_EQ(admit(start + offset), offset == 750);
    }
  }
}

TEST(ReplayCacheTest, AdmitsEachOvertakenBacklogOnce) {
  ReplayCache cache({});
  const Peer peer(cache, 1, 1);
  const auto count_admitted = [&](uint64_t begin, uint64_t end) {
    uint64_t count = 0;
    for (uint64_t number = begin; number < end; ++number) {
      count += cache.AdmitMessage(peer.index, number, number, {}).verdict == Verdict::kNew ? 1 : 0;
    }
    return count;
  };
  // Each round also loses 5,000 numbers, whose ranges must not displace the later backlogs.
  for (uint64_t start = 1; start < 400'000; start += 10'000) {
    ASSERT_EQ(count_admitted(start, start + 100), 100);
    ASSERT_EQ(count_admitted(start + 1100, start + 3000), 1900);
    ASSERT_EQ(count_admitted(start + 3500, start + 5000), 1500);
    ASSERT_EQ(count_admitted(start + 600, start + 5000), 1000);
    ASSERT_EQ(count_admitted(start, start + 5000), 500);
    ASSERT_EQ(count_admitted(start, start + 5000), 0);
  }
}

TEST(ReplayCacheTest, TenantsThatFillTheCacheDisplaceNothingOfASmallOne) {
  ReplayCache cache({64, 48, 1000, 800});
  const Peer small(cache, 1, 1);
  cache.AdmitMessage(small.index, 1, 0, {});
  for (uint64_t id = 2; id < 2000; ++id) {
    const Peer flooder(cache, 2 + id % 3, id);
    for (uint64_t number = 1; number < 100; ++number)
      cache.AdmitMessage(flooder.index, number, 0, {});
  }
  EXPECT_EQ(cache.chunk_count(), 1000);
  ASSERT_TRUE(cache.IsOpen(small.index, small.id));
  EXPECT_EQ(cache.AdmitMessage(small.index, 1, 0, {}).verdict, Verdict::kDuplicate);
}

TEST(ReplayCacheTest, IdleWindowsDoNotAccumulate) {
  ReplayCache cache({.idle_timeout = 100s});
  const Peer active(cache, 1, 1);
  for (uint64_t second = 2; second < 5000; ++second) {
    const TimePoint now(second * 1s);
    const Peer brief(cache, second / 50, second, now);
    ASSERT_TRUE(cache.IsOpen(active.index, active.id));
    cache.AdmitMessage(active.index, second, second, now);
  }
  EXPECT_LT(cache.window_count(), 300);
}

}  // namespace
}  // namespace capsule::wire
