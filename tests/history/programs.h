// The capsule programs for a register allocation, which history.h describes.
#pragma once

#include <array>

#include "capsule/program.h"
#include "history/history.h"

namespace capsule::history {

// Requires a kind that is not a cache operation. Every program takes GetArguments().
inline const Program& GetProgram(CapsuleKind kind) {
  constexpr auto kAssemble = [](const char* body) {
    return Program::Assemble(std::string(".array cell[3], fill[2]\n.argument index, word[3]\n") +
                             body)
        .value();
  };
  static const Program kRead = kAssemble(".result old[3]\n read old, cell[index]");
  static const Program kScan = kAssemble(".result old[2]\n read old, fill[index]");
  static const Program kSwap = kAssemble(R"(.result old[3]
      swap old.0, cell.0[index], word.0
      swap old.1, cell.1[index], word.1
      swap old.2, cell.2[index], word.2)");
  return kind == CapsuleKind::kRead ? kRead : kind == CapsuleKind::kScan ? kScan : kSwap;
}

inline std::array<Word, 1 + kRegisterArrayCount> GetArguments(const Capsule& capsule) {
  return {capsule.row, MakeWord(capsule.value, 0, capsule.row),
          MakeWord(capsule.value, 1, capsule.row), MakeWord(capsule.value, 2, capsule.row)};
}

}  // namespace capsule::history
