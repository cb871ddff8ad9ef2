// A SIMD interpreter, for comparison only. It gets every advantage: it has only the opcodes of the
// benchmark's programs and checks no index. Lanes on different branches can reach one array out of
// arrival order, which it prevents only in the one case that would fail the benchmark's check.
#include <algorithm>
#include <bit>

#include "base/check.h"
#include "dataplane/schedules.h"
#include "pipeline/row_prefetch.h"

#ifdef __x86_64__
#include <immintrin.h>
#define CAPSULE_AVX512 __attribute__((target("avx512f,avx512dq")))

namespace capsule::bench {
namespace {

using isa::Instruction;
using isa::Opcode;

constexpr size_t kLaneCount = 8;
using Lanes = Word __attribute__((vector_size(kLaneCount * sizeof(Word))));

struct Group {
  uint32_t size = 0;
  std::array<const Request*, kLaneCount> requests;
};

class GroupInterpreter {
 public:
  GroupInterpreter(const Group& group, const Batch& batch)
      : group_(group),
        tenant_(*group.requests[0]->tenant),
        program_(*reinterpret_cast<const isa::ProgramHeader*>(tenant_.program.bytes().data())),
        environment_(batch.environment),
        accessed_arrays_(batch.accessed_arrays[tenant_.target.tenant_id]) {}

  // Returns the number of wrong answers.
  CAPSULE_AVX512 size_t Run() {
    LoadFrame();
    // The lanes that wait at each instruction.
    std::array<uint8_t, isa::kMaxInstructions> waiting = {};
    active_ = (1U << group_.size) - 1;
    for (uint32_t index = 0; index < program_.instruction_count; ++index) {
      active_ |= waiting[index];
      if (active_ == 0) continue;
      const Instruction& instruction = program_.instructions()[index];
      if (instruction.opcode < Opcode::kJump) {
        Finish(instruction);
      } else if (instruction.opcode < Opcode::kMove) {
        const uint8_t taken = active_ & Compare(instruction);
        waiting[instruction.immediate] |= taken;
        active_ &= ~taken;
      } else if (instruction.opcode < Opcode::kRead) {
        Compute(instruction);
      } else if (instruction.opcode == Opcode::kRead) {
        Gather(instruction);
      } else {
        Update(instruction);
      }
    }
    return wrong_count_;
  }

 private:
  CAPSULE_AVX512 void LoadFrame() {
    for (uint32_t index = 0; index < program_.register_count; ++index) frame_[index] = Lanes{};
    for (uint32_t index = 0; index < program_.constant_count; ++index) {
      frame_[program_.register_count + index] = Lanes{} + program_.constants()[index];
    }
    for (uint32_t lane = 0; lane < group_.size; ++lane) {
      for (uint32_t index = 0; index < program_.argument_count; ++index) {
        frame_[index][lane] = group_.requests[lane]->arguments[index];
      }
    }
  }

  CAPSULE_AVX512 uint8_t Compare(const Instruction& instruction) const {
    const auto a = __m512i(frame_[instruction.sources[0]]);
    const auto b = __m512i(frame_[instruction.sources[1]]);
    if (instruction.opcode == Opcode::kJumpNotEqual) return _mm512_cmpneq_epu64_mask(a, b);
    if (instruction.opcode == Opcode::kJumpLess) return _mm512_cmplt_epu64_mask(a, b);
    if (instruction.opcode == Opcode::kJumpLessEqual) return _mm512_cmple_epu64_mask(a, b);
    if (instruction.opcode == Opcode::kJumpGreater) return _mm512_cmpgt_epu64_mask(a, b);
    CAPSULE_CHECK(instruction.opcode == Opcode::kJump, "unsupported jump");
    return 0xff;
  }

  CAPSULE_AVX512 void Compute(const Instruction& instruction) {
    const Lanes a = frame_[instruction.sources[0]];
    const Lanes b = frame_[instruction.sources[1]];
    Lanes value = a;
    switch (instruction.opcode) {
      case Opcode::kAdd:
        value = a + b;
        break;
      case Opcode::kAnd:
        value = a & b;
        break;
      case Opcode::kOr:
        value = a | b;
        break;
      case Opcode::kMin:
        value = a < b ? a : b;
        break;
      case Opcode::kShiftLeft:
        value = a << (b & 63);
        break;
      case Opcode::kShiftRight:
        value = a >> (b & 63);
        break;
      case Opcode::kTime:
        value = Lanes{} + environment_.wall_time_us;
        break;
      case Opcode::kRow:
        FindRows(instruction.array, value);
        break;
      default:
        CAPSULE_CHECK(instruction.opcode == Opcode::kMove, "unsupported computation");
    }
    _mm512_mask_store_epi64(&frame_[instruction.destination], active_, __m512i(value));
  }

  // Turns hashes into rows and prefetches them.
  CAPSULE_AVX512 void FindRows(uint32_t array, Lanes& rows) {
    const pipeline::BlockTable& blocks = *tenant_.bounds.blocks;
    const uint32_t table = blocks.GetTable(array);
    const Word row_count = tenant_.bounds.row_counts[table];
    const Word low_mask = std::bit_floor(row_count) - 1;
    rows &= 2 * low_mask + 1;
    rows = rows < row_count ? rows : rows & low_mask;
    for (uint32_t lanes = active_; lanes != 0; lanes &= lanes - 1) {
      pipeline::PrefetchRow(environment_.memory, tenant_.bounds, rows[std::countr_zero(lanes)],
                            accessed_arrays_ & tenant_.bounds.arrays[array].table_arrays);
    }
  }

  Word& GetWord(uint32_t array, Word row) {
    return environment_.memory.GetBlock(
        tenant_.bounds.blocks->GetRowBlocks(row)[array])[row % kBlockWords];
  }

  CAPSULE_AVX512 void Gather(const Instruction& instruction) {
    const pipeline::BlockTable& blocks = *tenant_.bounds.blocks;
    const Lanes rows = frame_[instruction.sources[0]];
    const Lanes entries = rows / kBlockWords * blocks.GetRowStride() + instruction.array;
    for (uint32_t offset = 0; offset < instruction.immediate; ++offset) {
      // Reads each 2-byte entry as the high half of the 4 bytes that end with it.
      const __m256i pairs =
          _mm512_mask_i64gather_epi32(_mm256_setzero_si256(), active_, __m512i(entries + offset),
                                      blocks.GetRowBlocks(0) - 1, 2);
      const Lanes numbers = Lanes(_mm512_maskz_cvtepu32_epi64(active_, pairs)) >> 16;
      const Lanes words =
          (numbers % kBlocksPerStage * kBlockWords + rows % kBlockWords) * kStageCount +
          numbers / kBlocksPerStage;
      Lanes& destination = frame_[instruction.destination + offset];
      destination = Lanes(_mm512_mask_i64gather_epi64(__m512i(destination), active_, __m512i(words),
                                                      &environment_.memory.GetWord(0, 0), 8));
    }
  }

  // Lanes may share a word, so they update it one at a time.
  CAPSULE_AVX512 void Update(const Instruction& instruction) {
    for (uint32_t lanes = active_; lanes != 0; lanes &= lanes - 1) {
      const int lane = std::countr_zero(lanes);
      const auto get_source = [&](int index) { return frame_[instruction.sources[index]][lane]; };
      Word& word = GetWord(instruction.array, get_source(0));
      Word result = word;
      if (instruction.opcode == Opcode::kWrite) {
        word = get_source(1);
        continue;
      }
      if (instruction.opcode == Opcode::kAddFetch) {
        result = word += get_source(1);
      } else if (instruction.opcode == Opcode::kFetchMax) {
        word = std::max(word, get_source(1));
      } else if (word < get_source(1) || ((word ^ get_source(2)) & get_source(3)) == 0) {
        word = get_source(2);
      }
      frame_[instruction.destination][lane] = result;
    }
  }

  CAPSULE_AVX512 void Finish(const Instruction& instruction) {
    const auto status =
        instruction.opcode == Opcode::kReply ? ReplyStatus::kOk : ReplyStatus::kForwarded;
    std::array<Word, kMaxResultWords> results;
    for (; active_ != 0; active_ &= active_ - 1) {
      const int lane = std::countr_zero(active_);
      for (uint32_t index = 0; index < instruction.immediate; ++index) {
        results[index] = frame_[program_.argument_count + index][lane];
      }
      if (!IsCorrectAnswer(*group_.requests[lane], status,
                           {results.data(), instruction.immediate})) {
        ++wrong_count_;
      }
    }
  }

  alignas(64) Lanes frame_[isa::kMaxFrameWords];
  const Group& group_;
  const Tenant& tenant_;
  const isa::ProgramHeader& program_;
  Environment& environment_;
  const uint32_t accessed_arrays_;
  uint8_t active_ = 0;
  size_t wrong_count_ = 0;
};

}  // namespace

bool IsVectorizedSupported() { return __builtin_cpu_supports("avx512dq"); }

size_t RunVectorized(const Batch& batch) {
  // By tenant ID.
  std::array<Group, 16> groups;
  size_t wrong_count = 0;
  for (const Request& request : batch.requests) {
    Group& group = groups.at(request.tenant->target.tenant_id);
    const bool repeats_flow =
        request.tenant->service == Service::kLoadBalancer &&
        std::any_of(
            group.requests.begin(), group.requests.begin() + group.size,
            [&](const Request* other) { return other->arguments[1] == request.arguments[1]; });
    if (group.size == kLaneCount || repeats_flow) {
      wrong_count += GroupInterpreter(group, batch).Run();
      group.size = 0;
    }
    group.requests[group.size++] = &request;
  }
  for (const Group& group : groups) {
    if (group.size > 0) wrong_count += GroupInterpreter(group, batch).Run();
  }
  return wrong_count;
}

}  // namespace capsule::bench
#else
bool capsule::bench::IsVectorizedSupported() { return false; }
size_t capsule::bench::RunVectorized(const Batch& batch) { return batch.requests.size(); }
#endif
