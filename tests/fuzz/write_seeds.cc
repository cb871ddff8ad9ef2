// Adds the target's seeds to the corpus directory, the first argument of a libFuzzer program.
#include <filesystem>
#include <fstream>

#include "fuzz/fuzz_target.h"

// NOLINTNEXTLINE(readability-non-const-parameter): libFuzzer fixes the signature.
extern "C" int LLVMFuzzerInitialize(int* argument_count, char*** arguments) {
  if (*argument_count < 2 || !std::filesystem::is_directory((*arguments)[1])) return 0;
  int index = 0;
  for (const std::string& seed : capsule::fuzz::MakeSeeds()) {
    std::ofstream(std::filesystem::path((*arguments)[1]) / ("seed-" + std::to_string(index++)),
                  std::ios::binary)
        << seed;
  }
  return 0;
}
