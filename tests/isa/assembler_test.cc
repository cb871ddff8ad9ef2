#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <fstream>
#include <sstream>

#include "base/status.h"
#include "capsule/program.h"
#include "isa/opcode_table.h"

namespace capsule {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

std::string Repeat(std::string_view line, int count) {
  std::string text;
  for (int index = 0; index < count; ++index) text += fmt::format(fmt::runtime(line), index);
  return text;
}

std::vector<Word> GetWords(const Program& program) {
  const auto* words = reinterpret_cast<const Word*>(program.bytes().data());
  return {words, words + program.bytes().size() / sizeof(Word)};
}

TEST(AssemblerTest, EncodesByTheByte) {
  const Program program = *Program::Assemble(R"(
      .array unused, counts
      .result total
      .argument index
      .const STEP 0x10
      add_fetch total, counts[index], STEP)");
  EXPECT_THAT(GetWords(program), ElementsAre(0x0000'0101'0201'0201, 0x0001'0000'0200'012b,
                                             0x0100'0000'0000'0000, 0x10));
}

TEST(AssemblerTest, ExposesNames) {
  const Program program =
      *Program::Assemble(".array tag, value[4]\n.argument key[2], flag\n.result found\nreply");
  EXPECT_THAT(program.arguments(), ElementsAre(Symbol{"key", 0, 2}, Symbol{"flag", 2, 1}));
  EXPECT_EQ(FindSymbol(program.arrays(), "value"), (Symbol{"value", 1, 4}));
  EXPECT_EQ(FindSymbol(program.results(), "absent"), std::nullopt);
  EXPECT_EQ(program.argument_count(), 3);
  EXPECT_EQ(program.array_count(), 5);
}

TEST(AssemblerTest, AcceptsCrlfByteOrderMarkAndComments) {
  EXPECT_EQ(GetWords(*Program::Assemble("\xef\xbb\xbf.result r\r\n\r\n\tmov r , -1 # a: b\r\n; c")),
            GetWords(*Program::Assemble(".result r\nmov r, 0xffffffffffffffff")));
}

TEST(AssemblerTest, ErrorsGiveLineAndCause) {
  const std::pair<std::string, std::string> cases[] = {
      {"\n\nmove a, 1", "line 3: unknown instruction 'move'"},
      {"; one\r\r\n\rmove a, 1", "line 4: unknown instruction 'move'"},
      {"", "line 1: the source has no instruction"},
      {"; comment\n.array a", "line 2: the source has no instruction"},
      {".arrays a", "line 1: unknown directive '.arrays'"},
      {".array", "line 1: .array needs a name"},
      {".const A", "line 1: expected '.const NAME NUMBER'"},
      {"add a, 1", "line 1: operand count is 2; expected 'add destination, source, source'"},
      {"mov a, 1,", "line 1: operand count is 3"},
      {"mov a, typo", "line 1: 'typo' is not a declared register or array"},
      {"mov a, 18446744073709551616", "line 1: '18446744073709551616' is not a name or a 64-bit"},
      {"mov a, -9223372036854775809", "line 1: '-9223372036854775809' is not a name or a 64-bit"},
      {".const A -0x8000000000000001", "line 1: '-0x8000000000000001' is not a 64-bit number"},
      {".result total\nmov sum, 1", "line 2: 'sum' is not declared and never read"},
      {".result total\nmov total, 1\nmov totla, 2", "line 3: 'totla' is not declared"},
      {"mov 1, 2", "line 1: '1' is a constant, but a register is expected"},
      {"mov _, 1\nmov a, _", "line 2: '_' discards a value"},
      {".array a\n.local a", "line 2: 'a' is already declared"},
      {".array a\nmov b, a", "line 2: 'a' is an array, but a register is expected"},
      {".local a\nread b, a[0]", "line 2: 'a' is a register, but an array is expected"},
      {".array a\nread b, a", "line 2: expected array[index] but found 'a'"},
      {".local v[2]\nmov v.2, 0", "line 2: 'v.2' is not one of v.0 to v.1"},
      {".local v[0]", "line 1: width '0' is not a number from 1 to 64"},
      {".array a\n.local v[2]\nread v, a[0]", "line 3: the access to 2 arrays runs past"},
      {".array a[2]\nread v, a[0], 2", "line 2: the access to 2 arrays needs 2 consecutive"},
      {".array a\nread v, a[0], 0", "line 2: the repeat count is 0"},
      {".local v\nreply v", "line 2: 'v' is not declared with .result"},
      {"reply 1", "line 1: the instruction sends more results"},
      {"jump nowhere", "line 1: label 'nowhere' is not defined"},
      {"a:\na:", "line 2: label 'a' is already defined"},
      {"top: mov a, 1\njump top", "line 2: the jump target is not a later instruction"},
      {".array a\nread v, a[0]\nwrite a[0], v", "line 3: this array, or a later one, may already"},
      {".array a, b\nread v, b[0]\nread v, a[0]", "line 3: this array, or a later one"},
      {Repeat("mov a, 1\n", 17), "line 17: more than 16 arithmetic instructions"},
      {Repeat("drop\n", 97), "line 97: the program exceeds the limit of 96 instructions"},
      {Repeat("forward {}\n", 25), "line 25: the program needs 25 distinct constants"},
      {".array a[21]", "line 1: the program needs 21 arrays, but the limit is 20"},
      {".argument a[33]", "line 1: the program needs 33 argument words"},
      {".argument a[32]\n.result b[32]\nmov c, 0", "line 3: the program needs 65 registers"},
      {"\x1b[2J", "line 1: unknown instruction '\\x1b[2J'"},
      {std::string(2 << 20, ' '), "the source has 2097152 bytes"}};
  for (const auto& [source, message] : cases) {
    const absl::Status status = Program::Assemble(source).status();
    EXPECT_EQ(status.code(), absl::StatusCode::kInvalidArgument) << message;
    EXPECT_THAT(GetMessage(status), HasSubstr(message));
  }
}

TEST(AssemblerTest, AcceptsTheLowestNumberAndAnUnreadLocalUnlikeEveryResult) {
  EXPECT_EQ(GetWords(*Program::Assemble("mov _, -9223372036854775808")).back(), Word{1} << 63);
  EXPECT_TRUE(Program::Assemble(".array a\n.result total\nswap old, a[0], 1\nmov total, 1").ok());
}

TEST(AssemblerTest, RefusesAWideNameWhereOneWordIsUsed) {
  const std::string declarations = ".array one, wide[2]\n.argument a[2], b[2]\n.result r\n";
  for (const char* instruction :
       {"eq r, a, b", "eq r, a.0, b", "mov a, 1", "add_fetch r, one[0], a",
        "add_fetch r, wide[0], 1", "read r, one[a]", "write wide[a], b", "read r, wide[0]",
        "write wide[0], 0", "forward a", "jeq a, 0, end\nend:"}) {
    EXPECT_THAT(std::string(Program::Assemble(declarations + instruction).status().message()),
                testing::ContainsRegex("line 4: .* has 2 elements"))
        << instruction;
  }
  for (const char* instruction : {"eq r, a.0, b.1", "write wide[a.0], b", "read r, wide.0[0]",
                                  "read r, wide[0], 1", "row r, wide, a.0"}) {
    EXPECT_TRUE(Program::Assemble(declarations + instruction).ok()) << instruction;
  }
}

TEST(AssemblerTest, RefusesUnreachableCode) {
  for (const char* source : {"forward 0\nforward 1", "drop\nunused: reply",
                             "jump end\ndrop\nend:", "reply\njump end\nend: drop"}) {
    EXPECT_THAT(std::string(Program::Assemble(source).status().message()),
                HasSubstr("line 2: the instruction is unreachable"))
        << source;
  }
  for (const char* source : {"jeq 0, 1, other\nreply\nother: drop", "reply\nunused:"}) {
    EXPECT_TRUE(Program::Assemble(source).ok()) << source;
  }
}

TEST(AssemblerTest, AlternativeBranchesMayAccessTheSameArray) {
  EXPECT_TRUE(Program::Assemble(".array a\n.argument x\njeq x, 0, other\nwrite a[0], 1\nreply\n"
                                "other: read x, a[0]")
                  .ok());
}

TEST(DisassemblerTest, KeepsNames) {
  const std::string source =
      ".array    tag, data[2]\n.argument key\n.result   found, value[2]\n.local    index\n\n"
      "  row index, tag, key\n  cas found, tag[index], 0, 0x10000\n  jeq found, 0, label_5\n"
      "  read value.0, data.0[index], 2\n  reply\nlabel_5:\n  forward 1, found\n";
  EXPECT_EQ(Program::Assemble(source)->Disassemble(), source);
}

TEST(DecodeTest, RefusesEachKindOfDamage) {
  const Program program = *Program::Assemble(".array a\n.result r\nread r, a[7]");
  const std::tuple<size_t, uint8_t, const char*> cases[] = {
      {0, 2, "unknown format"},
      {1, 3, "its header implies"},
      {3, 65, "count out of range"},
      {8, 54, "opcode is unknown"},
      {9, 1, "outside the program's registers"},
      {10, 2, "outside the program's registers"},
      {11, 1, "does not use"},
      {14, 20, "limit of 20 arrays"},
      {16, 38, "last instruction"}};
  for (const auto& [offset, value, message] : cases) {
    std::vector<std::byte> bytes(program.bytes().begin(), program.bytes().end());
    bytes[offset] = std::byte{value};
    // The last case turns `reply` into a read, which must be of a later array to be otherwise
    // valid.
    if (offset == 16) bytes[22] = std::byte{1};
    EXPECT_THAT(GetMessage(Program::Decode(bytes).status()), HasSubstr(message)) << offset;
  }
  EXPECT_FALSE(Program::Decode({}).ok());
}

TEST(LinearHashTest, GrowingByOneRowSplitsOneRow) {
  for (uint32_t row_count = 1; row_count < 70; ++row_count) {
    for (Word hash = 0; hash < 256; ++hash) {
      const uint32_t before = GetLinearHashRow(hash, row_count);
      const uint32_t after = GetLinearHashRow(hash, row_count + 1);
      ASSERT_LT(before, row_count);
      ASSERT_TRUE(after == before ||
                  (after == row_count && before == row_count - std::bit_floor(row_count)));
    }
  }
}

std::string ReadDocument(const std::string& name) {
  std::stringstream text;
  text << std::ifstream(CAPSULE_SOURCE_DIRECTORY "/docs/" + name).rdbuf();
  return text.str();
}

TEST(DocumentationTest, ExamplesAssemble) {
  const std::string text = ReadDocument("instruction-set.md");
  int example_count = 0;
  for (size_t start = 0; (start = text.find("```asm", start)) != std::string::npos;
       ++example_count) {
    start = text.find('\n', start);
    EXPECT_EQ(Program::Assemble(text.substr(start, text.find("```", start) - start)).status(),
              absl::OkStatus());
  }
  EXPECT_GE(example_count, 2);
}

TEST(DocumentationTest, WireFormatListsEveryOpcode) {
  const std::string text = ReadDocument("wire-format.md");
  for (size_t opcode = 0; opcode < isa::kOpcodeCount; ++opcode) {
    const std::string entry = fmt::format(" {} `{}`", opcode, isa::kOpcodeTable[opcode].mnemonic);
    EXPECT_NE(text.find(entry), std::string::npos) << entry;
  }
}

TEST(AssemblerTest, RefusesARepeatedAccessThatIncludesTheDiscardRegister) {
  const std::string prefix =
      ".array hits, values[2]\n.local pair[2]\nmov first, 1\nfetch_add _, hits[0], 1\nmov last, "
      "2\n";
  for (const char* access :
       {"read _, values[0], 2", "read first, values[0], 2", "write values[0], first, 2"}) {
    EXPECT_THAT(GetMessage(Program::Assemble(prefix + access).status()),
                HasSubstr("line 6: the access to 2 arrays would use '_'"));
  }
  EXPECT_TRUE(Program::Assemble(prefix + "read pair, values[0], 2").ok());
}

}  // namespace
}  // namespace capsule
