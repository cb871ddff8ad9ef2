// Runs programs in this process, on the switch's own pipeline, with a per-stage trace.
#pragma once

#include <absl/status/statusor.h>

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "capsule/outcome.h"
#include "capsule/program.h"

namespace capsule {

struct SimulatedTable {
  uint32_t row_count = 1024;
  uint32_t array_count = 1;
};

struct SimulationResult {
  // kOk, kForwarded, kDropped, a fault or kUnknownArray.
  ReplyStatus status = ReplyStatus::kOk;
  std::vector<Word> results;
  // Set if the status is kForwarded.
  std::optional<uint32_t> endpoint_index;
  // Where the program stopped.
  uint32_t instruction_index = 0;
  std::vector<TraceStep> trace;
};

// One allocation on a private switch. Its memory starts zeroed and persists between runs. All
// kMaxEndpoints endpoints count as registered. Not thread-safe.
class Simulator {
 public:
  // Fails if the tables do not fit a switch.
  static absl::StatusOr<Simulator> Create(std::span<const SimulatedTable> tables);
  // One table of `row_count` rows with all the arrays that `program` declares, or one if none.
  static absl::StatusOr<Simulator> CreateForProgram(const Program& program,
                                                    uint32_t row_count = 1024);

  Simulator(Simulator&&) noexcept;
  Simulator& operator=(Simulator&&) noexcept;
  ~Simulator();

  // Fails unless there are program.argument_count() arguments.
  absl::StatusOr<SimulationResult> Run(const Program& program, std::span<const Word> arguments);

  // The value of the `time` instruction, 0 at first. Like a switch, it ignores a step backwards.
  void SetTime(uint64_t wall_time_us);

  // Both fail if `array` or `row` is out of range.
  absl::StatusOr<Word> ReadWord(uint32_t array, uint32_t row) const;
  absl::Status WriteWord(uint32_t array, uint32_t row, Word value);

 private:
  class Switch;
  explicit Simulator(std::unique_ptr<Switch> local_switch);

  std::unique_ptr<Switch> switch_;
};

// Returns a table with one line per step of a trace of `program`, from a switch or a Simulator.
std::string FormatTrace(const Program& program, std::span<const TraceStep> trace);

}  // namespace capsule
