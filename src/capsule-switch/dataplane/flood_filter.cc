#include "dataplane/flood_filter.h"

#include <arpa/inet.h>

#include <algorithm>
#include <cstring>

#include "pipeline/handover.h"
#include "wire/reader.h"

namespace capsule::dataplane {
namespace {

constexpr uint32_t kFirstRecordOffset = sizeof(wire::DatagramHeader);

constexpr sock_filter MakeStatement(uint16_t code, uint32_t operand = 0) {
  return {code, 0, 0, operand};
}

// The counts are of the instructions to skip.
constexpr sock_filter MakeJump(uint16_t condition, uint32_t operand, uint8_t true_count,
                               uint8_t false_count) {
  return {static_cast<uint16_t>(BPF_JMP | condition), true_count, false_count, operand};
}

constexpr sock_filter MakeProgramByteLoad(uint32_t offset) {
  return MakeStatement(BPF_LD | BPF_B | BPF_ABS,
                       kFirstRecordOffset + sizeof(wire::SenderRecord) + offset);
}

constexpr sock_filter kReturnSharedQueue = MakeStatement(BPF_RET);
constexpr uint32_t kSizeCheckLength = 4;

// Appends instructions that return the queue of classes[index], unless the message is too long.
void AppendSizeCheck(std::span<const FloodClass> classes, uint32_t index, FloodFilter& filter) {
  const std::array<sock_filter, kSizeCheckLength> instructions = {
      MakeStatement(BPF_LD | BPF_LEN), MakeJump(BPF_JGT, classes[index].max_message_bytes, 1, 0),
      MakeStatement(BPF_RET, index + 1), kReturnSharedQueue};
  filter.insert(filter.end(), instructions.begin(), instructions.end());
}

}  // namespace

void FloodClass::AddTokenPrefix(uint32_t prefix) {
  if (token_prefixes.size() < kMaxTokensPerClass &&
      std::ranges::count(token_prefixes, prefix) == 0) {
    token_prefixes.push_back(prefix);
  }
}

void FloodClass::Clear() {
  sender_id = max_message_bytes = 0;
  token_prefixes.clear();
}

uint32_t GetTokenPrefix(const wire::Token& token) {
  uint32_t prefix = 0;
  std::memcpy(&prefix, token.data(), sizeof(prefix));
  return ntohl(prefix);
}

const wire::Target* FindFirstTarget(std::span<const std::byte> datagram) {
  wire::RecordReader reader(datagram);
  reader.ReadProgram();
  const std::optional<wire::RequestView> request = reader.ReadRequest();
  return request ? request->target : nullptr;
}

FloodFilter BuildFloodFilter(std::span<const FloodClass> classes,
                             std::span<const uint32_t> known_tokens) {
  // Offsets are in the UDP payload, and a load past its end returns 0 from the program.
  const auto malformed = std::ranges::find(classes, kMalformedSenderId, &FloodClass::sender_id);
  const sock_filter return_malformed_queue =
      MakeStatement(BPF_RET, malformed == classes.end() ? 0 : malformed - classes.begin() + 1);
  FloodFilter filter = {
      MakeStatement(BPF_LD | BPF_LEN),
      MakeJump(BPF_JGE, sizeof(wire::DatagramHeader), 0, 3),
      MakeStatement(BPF_LD | BPF_W | BPF_ABS, offsetof(wire::DatagramHeader, magic)),
      MakeJump(BPF_JEQ, ntohl(wire::kMagic), 2, 0),
      MakeJump(BPF_JEQ, ntohl(pipeline::kHandoverMagic), 3, 0),
      return_malformed_queue,
      // A fragment has no token at the offset below.
      MakeStatement(BPF_LD | BPF_B | BPF_ABS, offsetof(wire::DatagramHeader, part)),
      MakeJump(BPF_JEQ, static_cast<uint32_t>(wire::DatagramPart::kWhole), 1, 0),
      kReturnSharedQueue,
      // X = the size of the sender record and the first program, or 0 without a sender record.
      MakeStatement(BPF_LDX | BPF_IMM, 0),
      MakeStatement(BPF_LD | BPF_B | BPF_ABS, kFirstRecordOffset),
      MakeJump(BPF_JEQ, static_cast<uint32_t>(wire::RecordType::kSender), 0, 7),
      MakeProgramByteLoad(offsetof(isa::ProgramHeader, instruction_count)),
      MakeStatement(BPF_MISC | BPF_TAX),
      MakeProgramByteLoad(offsetof(isa::ProgramHeader, constant_count)),
      MakeStatement(BPF_ALU | BPF_ADD | BPF_X),
      MakeStatement(BPF_ALU | BPF_MUL, sizeof(Word)),
      MakeStatement(BPF_ALU | BPF_ADD, sizeof(wire::SenderRecord) + sizeof(isa::ProgramHeader)),
      MakeStatement(BPF_MISC | BPF_TAX),
      MakeStatement(BPF_LD | BPF_W | BPF_IND, kFirstRecordOffset + sizeof(wire::RequestHeader) +
                                                  offsetof(wire::Target, token)),
  };
  for (uint32_t index = 0; index < classes.size(); ++index) {
    const FloodClass& flood_class = classes[index];
    if (flood_class.token_prefixes.empty()) continue;
    // A match skips to the size check, and no match skips past it.
    uint8_t remaining_count = flood_class.token_prefixes.size();
    for (const uint32_t prefix : flood_class.token_prefixes) {
      filter.push_back(MakeJump(BPF_JEQ, prefix, remaining_count--, 0));
    }
    filter.push_back(MakeStatement(BPF_JMP | BPF_JA, kSizeCheckLength));
    AppendSizeCheck(classes, index, filter);
  }
  const auto unknown = std::ranges::find(classes, kUnknownTokensSenderId, &FloodClass::sender_id);
  if (unknown != classes.end()) {
    for (const uint32_t prefix : known_tokens) {
      filter.insert(filter.end(), {MakeJump(BPF_JEQ, prefix, 0, 1), kReturnSharedQueue});
    }
    AppendSizeCheck(classes, unknown - classes.begin(), filter);
  }
  filter.push_back(kReturnSharedQueue);
  return filter;
}

}  // namespace capsule::dataplane
