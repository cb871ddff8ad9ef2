#include "capsule/simulator.h"

#include <numeric>

#include "base/status.h"
#include "isa/assembler.h"
#include "pipeline/datagram_recorder.h"
#include "pipeline/pipeline.h"

namespace capsule {
namespace {

constexpr Address kClientAddress = {1, 1};
// Endpoint i is port i of this IP address.
constexpr uint32_t kEndpointIp = 2;

// Starts each array in a stage of its own.
absl::StatusOr<pipeline::Bounds> MakeBounds(std::span<const SimulatedTable> tables) {
  if (tables.empty()) return MakeInvalidArgument("tables is empty; a simulator needs one or more");
  pipeline::Bounds bounds;
  std::vector<uint32_t> array_counts;
  std::vector<std::vector<pipeline::BlockNumber>> block_maps;
  uint64_t next_stage = 0;
  for (const auto& [row_count, array_count] : tables) {
    if (row_count == 0 || array_count == 0) {
      return MakeInvalidArgument("row_count is {} and array_count is {}; both must be positive",
                                 row_count, array_count);
    }
    const uint64_t stages_per_array = (row_count - 1) / kStageWords + 1;
    if (next_stage + stages_per_array * array_count > kStageCount) {
      return MakeInvalidArgument("the tables need more than {} stages of {} words", kStageCount,
                                 kStageWords);
    }
    for (uint32_t array = 0; array < array_count; ++array, next_stage += stages_per_array) {
      auto& map = block_maps.emplace_back((row_count - 1) / kBlockWords + 1);
      std::iota(map.begin(), map.end(), next_stage * kBlocksPerStage);
    }
    bounds.row_counts[array_counts.size()] = row_count;
    array_counts.push_back(array_count);
  }
  pipeline::Access access;
  access.allowed_networks = {Network{}};
  for (uint16_t port = 0; port < kMaxEndpoints; ++port) {
    access.endpoints.push_back({kEndpointIp, port});
  }
  bounds.access = std::make_shared<pipeline::Access>(std::move(access));
  bounds.blocks = std::make_shared<pipeline::BlockTable>(array_counts, block_maps);
  return bounds;
}

}  // namespace

class Simulator::Switch {
 public:
  explicit Switch(pipeline::Bounds bounds) : bounds_(std::move(bounds)) {
    pipeline_.Publish(bounds_);
    request_.numbering().sender_id = pipeline_.OpenSender(bounds_.tenant_id);
  }

  SimulationResult Run(const Program& program, std::span<const Word> arguments) {
    request_.Clear();
    request_.numbering().first_unacknowledged = request_.numbering().next_sequence;
    request_.AppendCapsule({}, 0, program, arguments, {}, wire::kTraceFlag);
    for (size_t index = 0; index < request_.datagram_count(); ++index) {
      pipeline_.Process({{{kClientAddress, request_.GetDatagram(index)}}});
    }
    SimulationResult result;
    for (const pipeline::RecordedDatagram& datagram : recorder_.TakeDatagrams()) {
      if (const auto reply = wire::RecordReader(datagram.bytes).ReadReply()) {
        result.status = reply->header->status;
        result.instruction_index = reply->header->instruction_index;
        result.results.assign(reply->results.begin(), reply->results.end());
        result.trace.assign(reply->GetTrace().begin(), reply->GetTrace().end());
      } else {
        result.endpoint_index = datagram.destination.port;
      }
    }
    return result;
  }

  void SetTime(uint64_t wall_time_us) { pipeline_.SetTime({}, wall_time_us); }

  absl::StatusOr<Word*> FindWord(uint32_t array, uint32_t row) {
    const pipeline::BlockTable& blocks = *bounds_.blocks;
    if (array >= blocks.array_count()) {
      return MakeInvalidArgument("array {} is not below the array count {}", array,
                                 blocks.array_count());
    }
    if (const uint32_t row_count = bounds_.row_counts[blocks.GetTable(array)]; row >= row_count) {
      return MakeInvalidArgument("row {} is not below the row count {}", row, row_count);
    }
    return &pipeline_.memory().GetBlock(blocks.GetRowBlocks(row)[array])[row % kBlockWords];
  }

 private:
  const pipeline::Bounds bounds_;
  pipeline::DatagramRecorder recorder_;
  pipeline::Pipeline pipeline_{recorder_};
  wire::SendBuffer request_{{}, /*max_datagram_count=*/2};
};

absl::StatusOr<Simulator> Simulator::Create(std::span<const SimulatedTable> tables) {
  CAPSULE_ASSIGN_OR_RETURN(pipeline::Bounds bounds, MakeBounds(tables));
  return Simulator(std::make_unique<Switch>(std::move(bounds)));
}

absl::StatusOr<Simulator> Simulator::CreateForProgram(const Program& program, uint32_t row_count) {
  const SimulatedTable table{row_count, std::max(program.array_count(), 1U)};
  return Create({&table, 1});
}

Simulator::Simulator(std::unique_ptr<Switch> local_switch) : switch_(std::move(local_switch)) {}
Simulator::Simulator(Simulator&&) noexcept = default;
Simulator& Simulator::operator=(Simulator&&) noexcept = default;
Simulator::~Simulator() = default;

absl::StatusOr<SimulationResult> Simulator::Run(const Program& program,
                                                std::span<const Word> arguments) {
  if (arguments.size() != program.argument_count()) {
    return MakeInvalidArgument("the program takes {} argument words, but got {}",
                               program.argument_count(), arguments.size());
  }
  return switch_->Run(program, arguments);
}

void Simulator::SetTime(uint64_t wall_time_us) { switch_->SetTime(wall_time_us); }

absl::StatusOr<Word> Simulator::ReadWord(uint32_t array, uint32_t row) const {
  CAPSULE_ASSIGN_OR_RETURN(const Word* word, switch_->FindWord(array, row));
  return *word;
}

absl::Status Simulator::WriteWord(uint32_t array, uint32_t row, Word value) {
  CAPSULE_ASSIGN_OR_RETURN(Word * word, switch_->FindWord(array, row));
  *word = value;
  return absl::OkStatus();
}

std::string FormatTrace(const Program& program, std::span<const TraceStep> trace) {
  constexpr std::string_view kLineFormat = "{:>5}  {:<28}  {:>20}  {:>20}  {}\n";
  std::string text = fmt::format(kLineFormat, "stage", "word", "before", "after", "instruction");
  for (const TraceStep& step : trace) {
    // A trace from the network is not trusted to match the program.
    const bool is_known =
        step.array < program.array_count() && step.instruction_index < program.instruction_count();
    const std::string array = is_known ? isa::FormatElement(program.arrays(), step.array) : "?";
    text += fmt::format(kLineFormat, step.stage, fmt::format("{}[{}]", array, step.row),
                        step.old_value, step.new_value,
                        is_known ? program.DisassembleInstruction(step.instruction_index) : "?");
  }
  return text;
}

}  // namespace capsule
