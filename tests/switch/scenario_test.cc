// Runs the scripts in scenarios/. Each line is a command, optionally followed by "->" and the
// output that it must give. Every allocation has one direct array. Switches 1 and 2 exist.
//
//   place SWITCH ID [rows= block= epoch= version= token= send= receive= cancel=]
//                        Edits the next Configure. `send` and `receive` give the move version.
//   unplace SWITCH ID
//   configure SWITCH [term= sequence= incarnation= base=]
//                        Sends every placement; with `base`, a delta of those edited. Shows the
//                        Report.
//   run [MILLISECONDS]   Runs jobs and delivers messages.
//   drop none|chunks|last_chunk|handover|last_transfer|acks|last_ack
//                        `last_chunk` drops both copies: the handover datagram and the last
//                        Transfer.
//   report SWITCH
//   add SWITCH ID [row= epoch= token=]    Adds 1 to a row. Shows the sum and version, or the
//   status.
#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <fmt/core.h>
#include <gtest/gtest.h>

#include <filesystem>
#include <fstream>
#include <map>

#include "switch/simulated_fleet.h"

namespace capsule::control {
namespace {

struct Command {
  std::vector<std::string> words;
  std::map<std::string, uint64_t> options;

  uint64_t GetNumber(size_t index) const { return std::stoull(words.at(index)); }
  uint64_t GetOption(const std::string& name, uint64_t default_value) const {
    return options.contains(name) ? options.at(name) : default_value;
  }
};

Command ParseCommand(const std::string& text) {
  Command command;
  for (const absl::string_view word : absl::StrSplit(text, ' ', absl::SkipEmpty())) {
    const std::pair<std::string, std::string> parts = absl::StrSplit(word, '=');
    if (parts.second.empty()) {
      command.words.push_back(parts.first);
    } else {
      command.options[parts.first] = std::stoull(parts.second);
    }
  }
  return command;
}

class ScenarioRunner {
 public:
  std::string RunCommand(const Command& command) {
    const std::string& verb = command.words.at(0);
    if (verb == "run") {
      fleet_.RunFor(std::chrono::milliseconds(command.words.size() > 1 ? command.GetNumber(1) : 0));
    } else if (verb == "drop") {
      SetFilter(command.words.at(1));
    } else if (verb == "place") {
      edits_[command.GetNumber(1)][command.GetNumber(2)] = BuildPlacement(command);
    } else if (verb == "unplace") {
      edits_[command.GetNumber(1)][command.GetNumber(2)] = std::nullopt;
    } else if (verb == "configure") {
      SendConfigure(command);
      return FormatReport(command.GetNumber(1));
    } else if (verb == "report") {
      return FormatReport(command.GetNumber(1));
    } else if (verb == "add") {
      return AddToRow(command);
    } else {
      ADD_FAILURE() << "unknown command " << verb;
    }
    return "";
  }

 private:
  proto::Placement BuildPlacement(const Command& command) {
    const TestTable table{.row_count = static_cast<uint32_t>(command.GetOption("rows", 10))};
    proto::Placement placement =
        MakePlacement(command.GetNumber(2), MakeLayout({{table}}, command.GetOption("block", 0)),
                      command.GetOption("version", 1), command.GetOption("epoch", 1));
    placement.mutable_access()->mutable_token()->front() = command.GetOption("token", 0);
    const proto::Peer& peer = fleet_.GetSwitch(3 - command.GetNumber(1)).peer();
    const uint32_t move_version = command.GetOption("send", command.GetOption("receive", 0));
    if (move_version == 0) return placement;
    placement.set_cancel_move(command.GetOption("cancel", 0) != 0);
    MovePlacements move = MakeMove(placement, peer, peer, placement.layout(), move_version);
    return command.options.contains("send") ? move.send : move.receive;
  }

  void SendConfigure(const Command& command) {
    const SwitchId switch_id = command.GetNumber(1);
    proto::Configure configure = fleet_.GetSwitch(switch_id).MakeConfigure({});
    configure.set_term(command.GetOption("term", configure.term()));
    configure.set_sequence(command.GetOption("sequence", configure.sequence()));
    configure.set_incarnation(command.GetOption("incarnation", configure.incarnation()));
    configure.set_complete(!command.options.contains("base"));
    configure.set_base_sequence(command.GetOption("base", 0));
    const Placements edits = std::exchange(edits_[switch_id], {});
    for (const auto& [id, placement] : edits) placements_[switch_id][id] = placement;
    for (const auto& [id, placement] : configure.complete() ? placements_[switch_id] : edits) {
      if (placement) {
        *configure.add_placements() = *placement;
      } else if (!configure.complete()) {
        configure.add_removed_allocation_ids(id);
      }
    }
    fleet_.GetSwitch(switch_id).Configure(configure);
  }

  void SetFilter(const std::string& kind) {
    fleet_.set_filter([this, kind](const OutgoingMessage& outgoing) {
      const proto::NodeMessage& message = outgoing.message;
      has_sent_last_chunk_ |= message.transfer().last();
      return !(kind == "chunks" && message.has_transfer()) &&
             !(kind == "last_chunk" && (message.transfer().last() || IsHandover(message))) &&
             !(kind == "handover" && IsHandover(message)) &&
             !(kind == "last_transfer" && message.transfer().last()) &&
             !(kind == "acks" && message.has_transfer_ack()) &&
             !(kind == "last_ack" && message.has_transfer_ack() && has_sent_last_chunk_);
    });
  }

  std::string FormatReport(SwitchId switch_id) {
    const proto::Report& report = fleet_.GetSwitch(switch_id).report();
    std::string text = fmt::format("term {} sequence {}", report.term(), report.sequence());
    for (const proto::PlacementStatus& status : report.statuses()) {
      const std::string phase = proto::PlacementStatus::Phase_Name(status.phase());
      text += fmt::format(", {} {}", status.allocation_id(),
                          absl::AsciiStrToLower(phase.substr(phase.find('_') + 1)));
      if (!status.error().empty()) text += fmt::format(" ({})", status.error());
    }
    return text;
  }

  std::string AddToRow(const Command& command) {
    static const Program kProgram = *Program::Assemble(
        ".array counter\n.argument index\n.result total\nadd_fetch total, counter[index], 1");
    const TestReply reply = fleet_.GetSwitch(command.GetNumber(1))
                                .Execute(MakeTarget(BuildPlacement(command)), kProgram,
                                         {{command.GetOption("row", 0)}});
    if (reply.status == ReplyStatus::kOk) {
      return fmt::format("{} at version {}", reply.results.at(0), reply.version);
    }
    std::string text(GetReplyStatusName(reply.status));
    if (reply.status == ReplyStatus::kMoved) {
      text += " to " + wire::UnpackAddress(reply.results.at(0)).ToString();
    }
    return text;
  }

  // An absent value is a removal.
  using Placements = std::map<AllocationId, std::optional<proto::Placement>>;

  SimulatedFleet fleet_{2};
  std::map<SwitchId, Placements> placements_;
  std::map<SwitchId, Placements> edits_;
  bool has_sent_last_chunk_ = false;
};

std::vector<std::filesystem::path> ListScenarios() {
  const std::filesystem::directory_iterator directory(CAPSULE_SOURCE_DIRECTORY
                                                      "/tests/switch/scenarios");
  const std::set<std::filesystem::path> paths(begin(directory), end(directory));
  return {paths.begin(), paths.end()};
}

class SwitchScenarioTest : public testing::TestWithParam<std::filesystem::path> {};

TEST_P(SwitchScenarioTest, GivesTheExpectedOutput) {
  ScenarioRunner runner;
  std::ifstream script(GetParam());
  int line_number = 0;
  for (std::string line; std::getline(script, line);) {
    ++line_number;
    if (line.empty() || line.starts_with('#')) continue;
    const std::pair<std::string, std::string> parts = absl::StrSplit(line, " -> ");
    const std::string output = runner.RunCommand(ParseCommand(parts.first));
    if (!parts.second.empty()) {
      ASSERT_EQ(output, parts.second) << GetParam().string() << ":" << line_number;
    }
  }
  EXPECT_GT(line_number, 0);
}

INSTANTIATE_TEST_SUITE_P(Scripts, SwitchScenarioTest, testing::ValuesIn(ListScenarios()),
                         [](const auto& info) { return info.param.stem().string(); });

}  // namespace
}  // namespace capsule::control
