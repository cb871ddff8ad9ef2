// Runs a fuzz target briefly, on seeded random mutations, as an ordinary test.
#include <gtest/gtest.h>

#include <random>

#include "fuzz/fuzz_target.h"

namespace capsule::fuzz {
namespace {

void Mutate(std::string& input, std::mt19937_64& random) {
  if (input.empty()) return;
  const size_t offset = random() % input.size();
  const std::string piece = input.substr(random() % input.size(), 1 + random() % 16);
  switch (random() % 8) {
    case 0:
      input.erase(offset, piece.size());
      break;
    case 1:
      input.insert(offset, piece);
      break;
    case 2:
      input.replace(offset, piece.size(), piece);
      break;
    case 3:
    case 4:
      input[offset] = static_cast<char>(random());
      break;
    default:
      input[offset] = static_cast<char>(input[offset] + random() % 9 - 4);
  }
}

TEST(MutationTest, NoInputBreaksAnInvariant) {
  constexpr size_t kInputCount = 50000;
  const std::vector<std::string> seeds = MakeSeeds();
  std::mt19937_64 random(1);
  for (size_t count = 0; count < kInputCount; ++count) {
    std::string input = seeds[count % seeds.size()];
    for (size_t remaining = 1 + random() % 3; remaining > 0; --remaining) Mutate(input, random);
    LLVMFuzzerTestOneInput(reinterpret_cast<const uint8_t*>(input.data()), input.size());
  }
  EXPECT_GT(accepted_input_count, kInputCount / 100);
  EXPECT_LT(accepted_input_count, kInputCount);
}

}  // namespace
}  // namespace capsule::fuzz
