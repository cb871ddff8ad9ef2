// Input: the program segments and the frames of a channel's lane and of an endpoint's. Their tenant
// must neither read nor change a word outside its allocation, nor reach another tenant's lane.
#include "fuzz/foreign_words.h"
#include "fuzz/fuzz_target.h"
#include "fuzz/seed_programs.h"
#include "pipeline/test_lane.h"

namespace capsule::fuzz {
namespace {

using pipeline::TestLane;

// The parts of an input, which is padded or truncated to this size.
struct Input {
  std::array<Word, 2 * lane::kSegmentWords> programs;
  std::array<Word, 2 * lane::kLineWords> endpoint_frames;
  std::array<Word, 6 * lane::kLineWords> channel_frames;
};

struct Fixture {
  Fixture() {
    test_switch.pipeline().Publish(MakeBounds());
    VisitForeignWords(test_switch.pipeline().memory(), [](Word& word) { word = kCanary; });
    channel.emplace(test_switch.pipeline(), MakeBounds());
    endpoint.emplace(test_switch.pipeline(), MakeBounds(), lane::Role::kEndpoint);
    foreign.emplace(test_switch.pipeline(), pipeline::MakeBounds(2, 1, 1, 5));
  }

  pipeline::TestSwitch test_switch;
  std::optional<TestLane> channel;
  std::optional<TestLane> endpoint;
  std::optional<TestLane> foreign;
};

Fixture& GetFixture() {
  static Fixture fixture;
  return fixture;
}

// The switch reads `frames` as the start of an unused ring.
void ServeFrames(TestLane& lane, std::span<const Word> frames) {
  lane::LaneMemory& memory = lane.memory();
  std::ranges::copy(frames, memory.to_switch.begin());
  lane.switch_lane().reader =
      lane::RingReader({memory.to_switch.data(), &memory.to_switch_control});
  lane.Serve(/*keeps_lease=*/true, /*max_count=*/200);
}

void CheckInput(const Input& input) {
  auto& [test_switch, channel, endpoint, foreign] = GetFixture();
  const uint64_t executed_count = test_switch.pipeline().counters().executed;
  std::ranges::copy(input.programs, channel->memory().programs.begin());
  ServeFrames(*channel, input.channel_frames);
  ServeFrames(*endpoint, input.endpoint_frames);
  for (TestLane* lane : {&*channel, &*endpoint}) {
    for (const pipeline::ReceivedFrame& frame : lane->Receive()) {
      CAPSULE_CHECK(std::ranges::count(frame.results, kCanary) == 0, "a foreign word was read");
    }
  }
  CAPSULE_CHECK(foreign->Receive().empty(), "another tenant's lane got a frame");
  test_switch.TakeOutput();
  VisitForeignWords(test_switch.pipeline().memory(), [](Word word) {
    CAPSULE_CHECK(word == kCanary, "a foreign word is {}", word);
  });
  if (test_switch.pipeline().counters().executed > executed_count) ++accepted_input_count;
}

}  // namespace

size_t accepted_input_count = 0;

std::vector<std::string> MakeSeeds() {
  const wire::Target target = GetTarget(MakeBounds());
  const std::vector<std::byte> payload(11);
  std::vector<std::string> seeds;
  for (const char* source : kSeedPrograms) {
    const Program program = pipeline::AssembleOrAbort(source);
    const std::vector<Word> arguments(program.argument_count(), kRowCount - 1);
    const auto memory = std::make_unique<lane::LaneMemory>();
    std::memcpy(memory->programs.data(), program.bytes().data(), program.bytes().size());
    lane::RingWriter channel({memory->to_switch.data(), &memory->to_switch_control});
    WriteCapsule(channel, 0, 1, target, 0, arguments, payload);
    WriteCapsule(channel, wire::kTraceFlag, 2, target, lane::kInlineProgram, arguments, {},
                 program.bytes());
    lane::RingWriter endpoint({memory->to_tenant.data(), &memory->to_tenant_control});
    WriteEndpointReply(endpoint, lane::FrameType::kEndpointReply, 0,
                       {0, 1, 2, 3, GetFixture().channel->switch_lane().client}, {{4}}, payload);
    Input input;
    std::copy_n(memory->programs.begin(), input.programs.size(), input.programs.begin());
    std::copy_n(memory->to_tenant.begin(), input.endpoint_frames.size(),
                input.endpoint_frames.begin());
    std::copy_n(memory->to_switch.begin(), input.channel_frames.size(),
                input.channel_frames.begin());
    seeds.emplace_back(reinterpret_cast<const char*>(&input), sizeof(input));
  }
  return seeds;
}

}  // namespace capsule::fuzz

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  // libFuzzer learns the canary from the comparisons, and a switch rightly echoes an input's words.
  if (memmem(data, size, &capsule::fuzz::kCanary, sizeof(capsule::fuzz::kCanary)) != nullptr)
    return -1;
  capsule::fuzz::Input input = {};
  std::copy_n(data, std::min(size, sizeof(input)), reinterpret_cast<uint8_t*>(&input));
  capsule::fuzz::CheckInput(input);
  return 0;
}
