// What each fuzz target defines. libFuzzer or mutation_test.cc drives it.
#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <vector>

// Aborts if the input breaks an invariant. Returns 0.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size);

namespace capsule::fuzz {

// Valid inputs to start mutating from.
std::vector<std::string> MakeSeeds();

// The inputs so far that got past the parser. It shows that mutation reaches the code behind it.
extern size_t accepted_input_count;

}  // namespace capsule::fuzz
