// Input: one datagram, for a switch, a client and an endpoint. The sender holds the token of one
// allocation and must neither read nor change a word outside it.
#include <algorithm>
#include <map>

#include "fuzz/foreign_words.h"
#include "fuzz/fuzz_target.h"
#include "fuzz/seed_programs.h"
#include "pipeline/test_switch.h"

namespace capsule::fuzz {
namespace {

pipeline::TestSwitch& GetSwitch(uint32_t min_group_size) {
  static std::map<uint32_t, pipeline::TestSwitch> switches;
  const pipeline::PipelineOptions options{.min_group_size = min_group_size};
  pipeline::TestSwitch& test_switch = switches.try_emplace(min_group_size, options).first->second;
  if (test_switch.pipeline().allocations().empty()) {
    test_switch.pipeline().Publish(MakeBounds());
    VisitForeignWords(test_switch.pipeline().memory(), [](Word& word) { word = kCanary; });
  }
  return test_switch;
}

// Returns whether a capsule executed.
bool CheckSwitch(pipeline::TestSwitch& test_switch, std::span<const std::byte> datagram,
                 std::span<const std::byte> previous_datagram) {
  const uint64_t executed_count = test_switch.pipeline().counters().executed;
  test_switch.SubmitDatagram(datagram);
  test_switch.SubmitDatagram(datagram, pipeline::kClient, /*is_repeated=*/true);
  // A sender may put other requests under a sequence number that it has used.
  test_switch.SubmitDatagram(previous_datagram, pipeline::kClient, /*is_repeated=*/true);
  for (const pipeline::Reply& reply : test_switch.TakeOutput().replies) {
    CAPSULE_CHECK(std::ranges::count(reply.results, kCanary) == 0, "a foreign word was read");
  }
  VisitForeignWords(test_switch.pipeline().memory(), [](Word word) {
    CAPSULE_CHECK(word == kCanary, "a foreign word is {}", word);
  });
  return test_switch.pipeline().counters().executed > executed_count;
}

void CheckSwitches(std::span<const std::byte> datagram) {
  static std::vector<std::byte> previous_datagram;
  bool is_accepted = true;
  for (const uint32_t min_group_size : pipeline::kMinGroupSizes) {
    is_accepted &= CheckSwitch(GetSwitch(min_group_size), datagram, previous_datagram);
  }
  previous_datagram = pipeline::ToVector(datagram);
  if (is_accepted) ++accepted_input_count;
}

void CheckReaders(std::span<const std::byte> datagram) {
  wire::RecordReader reader(datagram);
  while (true) {
    std::span<const std::byte> payload;
    if (const auto* header = reader.ReadProgram()) {
      payload = {reinterpret_cast<const std::byte*>(header), header->GetProgramBytes()};
      if (const auto program = Program::Decode(payload); program.ok()) {
        pipeline::AssembleOrAbort(program->Disassemble());
      }
    } else if (const auto request = reader.ReadRequest()) {
      payload = request->payload;
    } else if (const auto reply = reader.ReadReply()) {
      payload = reply->payload;
    } else if (const auto forward = reader.ReadForward()) {
      payload = forward->payload;
    } else {
      return;
    }
    CAPSULE_CHECK(payload.data() + payload.size() <= datagram.data() + datagram.size(),
                  "a record overruns the datagram of {} bytes", datagram.size());
  }
}

std::string ToString(const wire::SendBuffer& buffer, size_t datagram_index = 0) {
  const std::span<const std::byte> bytes = buffer.GetDatagram(datagram_index);
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

}  // namespace

size_t accepted_input_count = 0;

std::vector<std::string> MakeSeeds() {
  const wire::Target target = GetTarget(MakeBounds());
  const std::vector<std::byte> payload(11);
  wire::SendBuffer requests;
  for (const char* source : kSeedPrograms) {
    const Program program = pipeline::AssembleOrAbort(source);
    const std::vector<Word> arguments(program.argument_count(), kRowCount - 1);
    requests.AppendCapsule(target, 1, program, arguments, payload);
    requests.AppendCapsule(target, 2, program, arguments, {}, wire::kTraceFlag);
  }
  wire::SendBuffer repeats;
  const Program program =
      pipeline::AssembleOrAbort(".array a\n.argument row\n.result word\nswap word, a[row], 1");
  for (const wire::Target& next : {target, target, target, wire::Target(), target, target}) {
    repeats.AppendCapsule(next, 4, program, {{kRowCount - 1}});
  }
  requests.AppendProbe(target, 3);
  wire::SendBuffer answers;
  answers.AppendReply({}, {{1, 2}}, payload);
  answers.AppendForward({}, {{1}}, {{2, 3}}, payload);
  wire::Target endpoint = target;
  endpoint.token = wire::MakeEndpointToken(target.token, wire::DeriveForwardSecret(target.token));
  wire::SendBuffer endpoint_requests;
  endpoint_requests.AppendControlRequest({.type = wire::RecordType::kClockQuery}, endpoint, {{1}});
  endpoint_requests.AppendControlRequest({.type = wire::RecordType::kRelay}, endpoint,
                                         {{wire::PackAddress(pipeline::kClient), 1, 2}}, payload);
  wire::SendBuffer fragments;
  fragments.AppendCapsule(target, 5, program, {{0}}, std::vector<std::byte>(kMaxPayloadBytes));
  return {ToString(requests),          ToString(repeats),      ToString(answers),
          ToString(endpoint_requests), ToString(fragments, 0), ToString(fragments, 1)};
}

}  // namespace capsule::fuzz

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const std::vector<std::byte> datagram =
      capsule::pipeline::ToVector(std::as_bytes(std::span(data, size)));
  capsule::fuzz::CheckSwitches(datagram);
  capsule::fuzz::CheckReaders(datagram);
  return 0;
}
