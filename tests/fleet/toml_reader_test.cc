#include "fleet/toml_reader.h"

#include <gmock/gmock.h>

#include "support/test_helpers.h"

namespace capsule {
namespace {

using testing::ElementsAre;
using testing::StartsWith;

std::string ReadAndGetError(std::string_view text) {
  const absl::StatusOr<TomlReader> root = TomlReader::Parse(text, "f.toml");
  if (!root.ok()) return GetMessage(root.status());
  root->GetInteger<uint32_t>("count", 1, 1, 10);
  root->GetDouble("ratio", 0, 0, 1);
  root->GetChoice("kind", "a", {"a", "b"});
  root->GetStrings("names");
  root->GetTable("inner").GetBool("flag", false);
  for (const TomlReader& item : root->GetTables("items")) {
    item.Require("name");
    item.GetString("name");
  }
  return GetMessage(root->Finish());
}

TEST(TomlReaderTest, RefusesDeepNestingButNotDotsInStringsOrComments) {
  std::string key = "a";
  for (int index = 0; index < 200'000; ++index) key += ".a";
  for (const std::string& line : {key + " = 1", "[" + key + "]", "x = " + std::string(17, '['),
                                  "x = ['''a'b'''', \"\\\"#\", {" + key + " = 1}]"}) {
    EXPECT_EQ(ReadAndGetError("\n" + line), "f.toml:2: the nesting exceeds the limit of 16 levels");
  }
  EXPECT_EQ(ReadAndGetError(fmt::format("names = ['{0}', \"\", '''\n{0}'''] # {0}", key)), "");
}

TEST(TomlReaderTest, ErrorsGiveTheLineAndTheCause) {
  const std::pair<const char*, const char*> kCases[] = {
      {"\ncount = 11", "f.toml:2: 'count' must be an integer from 1 to 10"},
      {"count = -1", "f.toml:1: 'count' must be an integer"},
      {"count = 2.0", "f.toml:1: 'count' must be an integer"},
      {"count = '2'", "f.toml:1: 'count' must be an integer from 1 to 10, without quotes"},
      {"ratio = nan", "f.toml:1: 'ratio' must be a number from 0 to 1"},
      {"ratio = true", "f.toml:1: 'ratio' must be a number"},
      {"kind = 'c'", "f.toml:1: 'kind' is \"c\" but must be one of: a, b"},
      {"names = ['a', 1]", "f.toml:1: 'names' must be an array of strings"},
      {"inner = 3", "f.toml:1: 'inner' must be a table"},
      {"[inner]\nflag = true\nflog = 1", "f.toml:3: unknown key 'flog'; the keys here are: flag"},
      {"\n[other]\nx = 1", "f.toml:2: unknown key 'other'"},
      {"[[items]]\nname = 'a'\n[[items]]", "f.toml:3: 'name' is required"},
      {"[[items]]\nnmae = 'a'", "f.toml:2: unknown key 'nmae'"},
      {"\n\ncount = ", "f.toml:3: "},
  };
  for (const auto& [text, expected] : kCases)
    EXPECT_THAT(ReadAndGetError(text), StartsWith(expected));
}

TEST(TomlReaderTest, AcceptsCrlfAndAByteOrderMark) {
  ASSERT_OK_AND_ASSIGN(const TomlReader root,
                       TomlReader::Parse("\xef\xbb\xbfratio = 1\r\nrange = [1, 2.5]\r\n", "f"));
  EXPECT_EQ(root.GetDouble("ratio", 0, 0, 1), 1);
  EXPECT_THAT(root.GetDoubles("range"), ElementsAre(1, 2.5));
  EXPECT_EQ(root.GetInteger<uint64_t>("absent", 5, 0, UINT64_MAX), 5);
  EXPECT_OK(root.Finish());
}

TEST(TomlReaderTest, QuotedStringsSurviveParsing) {
  const std::string text = "a\"b\\c\n\t'é' \x01";
  ASSERT_OK_AND_ASSIGN(const TomlReader root,
                       TomlReader::Parse("values = " + FormatTomlStrings({text, ""}), "f"));
  EXPECT_THAT(root.GetStrings("values"), ElementsAre(text, ""));
}

}  // namespace
}  // namespace capsule
