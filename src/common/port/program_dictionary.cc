#include "port/program_dictionary.h"

#include <algorithm>

namespace capsule::port {

EncodedBody ProgramEncoder::EncodeDatagram(std::span<const std::byte> datagram,
                                           DefinedPrograms& defined) {
  const std::byte* const body = datagram.data() + sizeof(wire::DatagramHeader);
  const std::byte* uncopied = body;
  std::byte* output = bytes_.data();
  size_t reference_count = 0;
  for (wire::RecordReader reader(datagram); reference_count < kMaxReferenceCount;) {
    const isa::ProgramHeader* program = reader.ReadProgram();
    const std::optional<wire::RequestView> request = reader.ReadRequest();
    if (!request) break;
    if (program == nullptr) continue;
    const auto* start = reinterpret_cast<const std::byte*>(program);
    const size_t size = program->GetProgramBytes();
    const uint64_t id = FindOrAddProgram({reinterpret_cast<const char*>(program), size});
    const bool is_omitted = std::exchange(defined[id % kDictionarySize], id) == id &&
                            (request->header->flags & wire::kResentFlag) == 0;
    references_[reference_count++] = {(start - body) / sizeof(Word),
                                      is_omitted ? 0 : size / sizeof(Word), id};
    if (!is_omitted) continue;
    output = std::copy(uncopied, start, output);
    uncopied = start + size;
  }
  output = std::copy(uncopied, datagram.data() + datagram.size(), output);
  return {std::as_bytes(std::span(references_).first(reference_count)), {bytes_.data(), output}};
}

uint64_t ProgramEncoder::FindOrAddProgram(std::string_view program) {
  if (const auto entry = ids_.find(program); entry != ids_.end()) return entry->second;
  std::string& stored_program = programs_[next_id_ % kDictionarySize];
  ids_.erase(stored_program);
  stored_program = program;
  return ids_[stored_program] = next_id_++;
}

std::span<const std::byte> ProgramDecoder::DecodeBody(EncodedBody body) {
  size_t size = 0;
  // Moves `count` bytes from the front of `source` to the result.
  const auto append = [&](std::span<const std::byte>& source, size_t count) {
    if (count > source.size() || count > body_.size() - size) return false;
    std::copy_n(source.data(), count, body_.data() + size);
    source = source.subspan(count);
    size += count;
    return true;
  };
  while (const auto reference = ConsumeValue<ProgramReference>(body.references)) {
    const size_t offset = reference->word_offset * sizeof(Word);
    if (offset < size || !append(body.bytes, offset - size)) return {};
    const size_t index = reference->id % kDictionarySize;
    if (reference->defined_word_count > 0) {
      if (!append(body.bytes, reference->defined_word_count * sizeof(Word))) return {};
      std::copy(body_.data() + offset, body_.data() + size, programs_[index].data());
      definitions_[index] = *reference;
    } else if (std::span<const std::byte> program = programs_[index];
               definitions_[index].id != reference->id ||
               !append(program, definitions_[index].defined_word_count * sizeof(Word))) {
      return {};
    }
  }
  if (!append(body.bytes, body.bytes.size())) return {};
  return std::span(body_).first(size);
}

}  // namespace capsule::port
