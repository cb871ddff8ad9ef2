// Input: assembly text. Whatever assembles must survive disassembly and decoding.
#include <algorithm>

#include "base/check.h"
#include "base/status.h"
#include "capsule/program.h"
#include "fuzz/fuzz_target.h"
#include "fuzz/seed_programs.h"

namespace capsule::fuzz {

size_t accepted_input_count = 0;

std::vector<std::string> MakeSeeds() {
  return {std::begin(kSeedPrograms), std::end(kSeedPrograms)};
}

static void CheckSource(std::string_view source) {
  const absl::StatusOr<Program> program = Program::Assemble(source);
  if (!program.ok()) {
    CAPSULE_CHECK(GetMessage(program.status()).starts_with("line "), "error without a line: {}",
                  GetMessage(program.status()));
    return;
  }
  ++accepted_input_count;
  for (const Program& variant : {*program, Program::Decode(program->bytes()).value()}) {
    const absl::StatusOr<Program> copy = Program::Assemble(variant.Disassemble());
    CAPSULE_CHECK(copy.ok() && std::ranges::equal(copy->bytes(), program->bytes()),
                  "{} after disassembling\n{}", copy.status().ToString(), source);
  }
}

}  // namespace capsule::fuzz

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  capsule::fuzz::CheckSource({reinterpret_cast<const char*>(data), size});
  return 0;
}
