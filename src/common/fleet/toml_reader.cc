#include "fleet/toml_reader.h"

#include <absl/strings/str_join.h>
#include <toml++/toml.h>

#include <algorithm>
#include <functional>
#include <map>
#include <set>
#include <sstream>

#include "base/file.h"

namespace capsule {
namespace {

// For brackets and braces, and for the parts of one dotted key.
constexpr int kMaxNestingDepth = 16;

// Returns the index of the last character of the TOML string that starts at `start`.
size_t FindStringEnd(std::string_view text, size_t start) {
  const char quote = text[start];
  std::string delimiter(3, quote);
  if (!text.substr(start).starts_with(delimiter)) delimiter.resize(1);
  for (size_t index = start + delimiter.size(); index < text.size(); ++index) {
    if (quote == '"' && text[index] == '\\') {
      ++index;
    } else if (text.substr(index).starts_with(delimiter)) {
      // A multi-line string may end with quotes of its own.
      return std::min(text.find_first_not_of(quote, index), text.size()) - 1;
    }
  }
  return text.size();
}

// toml++ recurses once for each part of a dotted key, without a limit, and overflows the stack.
absl::Status CheckNestingDepth(std::string_view text, const std::string& source_name) {
  int bracket_depth = 0;
  int key_depth = 1;
  for (size_t index = 0; index < text.size(); ++index) {
    const char character = text[index];
    if (character == '"' || character == '\'') index = FindStringEnd(text, index);
    if (character == '#') index = std::min(text.find('\n', index), text.size()) - 1;
    if (character == '[' || character == '{') ++bracket_depth;
    if (character == ']' || character == '}') --bracket_depth;
    if (character == '.') ++key_depth;
    if (character == '=' || character == ',' || character == '\n') key_depth = 1;
    if (std::max(bracket_depth, key_depth) > kMaxNestingDepth) {
      return MakeInvalidArgument("{}:{}: the nesting exceeds the limit of {} levels", source_name,
                                 std::ranges::count(text.substr(0, index), '\n') + 1,
                                 kMaxNestingDepth);
    }
  }
  return absl::OkStatus();
}

}  // namespace

struct TomlReader::Document {
  std::string source_name;
  toml::table root;
  absl::Status first_error;
  // For each table that has had a reader, the keys that getters asked for.
  std::map<const toml::table*, std::set<std::string, std::less<>>> known_keys;

  absl::Status MakeError(const toml::node& node, std::string_view message) const {
    return MakeInvalidArgument("{}:{}: {}", source_name, std::max(node.source().begin.line, 1U),
                               message);
  }
};

struct TomlReader::Table {
  std::shared_ptr<Document> document;
  // Null for an absent table, whose errors are reported at `location`.
  const toml::table* entries;
  const toml::node* location;

  const toml::node* Find(std::string_view key) const {
    return entries ? entries->get(key) : nullptr;
  }

  const toml::node* Read(std::string_view key) const {
    if (entries) document->known_keys[entries].emplace(key);
    return Find(key);
  }

  TomlReader MakeChild(const toml::table* child) const {
    if (child) document->known_keys.try_emplace(child);
    return TomlReader(std::make_shared<Table>(Table{document, child, child ? child : location}));
  }

  // The elements of an array that all satisfy `is_valid`. Otherwise `reader` fails.
  template <typename Predicate>
  std::vector<const toml::node*> ReadArray(const TomlReader& reader, std::string_view key,
                                           std::string_view element_type,
                                           Predicate is_valid) const {
    std::vector<const toml::node*> elements;
    const toml::node* node = Read(key);
    if (node == nullptr) return elements;
    const toml::array* array = node->as_array();
    if (array && std::all_of(array->begin(), array->end(), std::mem_fn(is_valid))) {
      for (const toml::node& element : *array) elements.push_back(&element);
    } else {
      reader.Fail(key, fmt::format("must be an array of {}", element_type));
    }
    return elements;
  }
};

absl::StatusOr<TomlReader> TomlReader::Load(const std::filesystem::path& path) {
  CAPSULE_ASSIGN_OR_RETURN(const std::string text, ReadFile(path));
  return Parse(text, path.string());
}

absl::StatusOr<TomlReader> TomlReader::Parse(std::string_view text,
                                             const std::string& source_name) {
  if (text.find('\0') != std::string_view::npos) {
    return MakeInvalidArgument("{} has a zero byte, as UTF-16 text does; save it as UTF-8",
                               source_name);
  }
  CAPSULE_RETURN_IF_ERROR(CheckNestingDepth(text, source_name));
  auto document = std::make_shared<Document>();
  document->source_name = source_name;
  try {
    document->root = toml::parse(text);
  } catch (const toml::parse_error& error) {
    return MakeInvalidArgument("{}:{}: {}", source_name, error.source().begin.line,
                               error.description());
  }
  return Table{document, nullptr, nullptr}.MakeChild(&document->root);
}

bool TomlReader::Has(std::string_view key) const { return table_->Find(key) != nullptr; }

void TomlReader::Require(std::string_view key) const {
  if (!Has(key)) Fail(key, "is required");
}

bool TomlReader::GetBool(std::string_view key, bool fallback) const {
  const toml::node* node = table_->Read(key);
  if (node && node->is_boolean()) return node->as_boolean()->get();
  if (node) Fail(key, "must be true or false");
  return fallback;
}

std::string TomlReader::GetString(std::string_view key, const std::string& fallback) const {
  const toml::node* node = table_->Read(key);
  if (node && node->is_string()) return node->as_string()->get();
  if (node) Fail(key, "must be a string");
  return fallback;
}

std::string TomlReader::GetChoice(std::string_view key, const std::string& fallback,
                                  const std::vector<std::string>& choices) const {
  std::string value = GetString(key, fallback);
  if (!Has(key) || std::ranges::find(choices, value) != choices.end()) return value;
  Fail(key, fmt::format("is {} but must be one of: {}", QuoteTomlString(value),
                        absl::StrJoin(choices, ", ")));
  return fallback;
}

double TomlReader::GetDouble(std::string_view key, double fallback, double min, double max) const {
  const toml::node* node = table_->Read(key);
  if (node == nullptr) return fallback;
  const std::optional<double> value = node->value<double>();
  if (value && *value >= min && *value <= max) return *value;
  Fail(key, fmt::format("must be a number from {} to {}{}", min, max,
                        node->is_string() ? ", without quotes" : ""));
  return fallback;
}

int64_t TomlReader::GetInt64(std::string_view key, int64_t fallback, int64_t min,
                             int64_t max) const {
  const toml::node* node = table_->Read(key);
  if (node == nullptr) return fallback;
  const std::optional<int64_t> value = node->value_exact<int64_t>();
  if (value && *value >= min && *value <= max) return *value;
  Fail(key, fmt::format("must be an integer from {} to {}{}", min, max,
                        node->is_string() ? ", without quotes" : ""));
  return fallback;
}

std::vector<std::string> TomlReader::GetStrings(std::string_view key) const {
  std::vector<std::string> values;
  for (const auto* node : table_->ReadArray(*this, key, "strings", &toml::node::is_string)) {
    values.push_back(node->as_string()->get());
  }
  return values;
}

std::vector<double> TomlReader::GetDoubles(std::string_view key) const {
  std::vector<double> values;
  for (const auto* node : table_->ReadArray(*this, key, "numbers", &toml::node::is_number)) {
    values.push_back(node->is_integer() ? static_cast<double>(node->as_integer()->get())
                                        : node->as_floating_point()->get());
  }
  return values;
}

TomlReader TomlReader::GetTable(std::string_view key) const {
  const toml::node* node = table_->Read(key);
  if (node && !node->is_table()) Fail(key, "must be a table");
  return table_->MakeChild(node ? node->as_table() : nullptr);
}

std::vector<TomlReader> TomlReader::GetTables(std::string_view key) const {
  std::vector<TomlReader> readers;
  for (const auto* node : table_->ReadArray(*this, key, "tables", &toml::node::is_table)) {
    readers.push_back(table_->MakeChild(node->as_table()));
  }
  return readers;
}

void TomlReader::Fail(std::string_view key, std::string_view message) const {
  Document& document = *table_->document;
  if (!document.first_error.ok()) return;
  const toml::node* node = table_->Read(key);
  document.first_error =
      document.MakeError(node ? *node : *table_->location, fmt::format("'{}' {}", key, message));
}

absl::Status TomlReader::Finish() const {
  const Document& document = *table_->document;
  const toml::node* first_unknown = nullptr;
  std::string message;
  for (const auto& [entries, keys] : document.known_keys) {
    for (const auto& [key, node] : *entries) {
      if (keys.contains(key.str())) continue;
      if (first_unknown && first_unknown->source().begin <= node.source().begin) continue;
      first_unknown = &node;
      message = fmt::format("unknown key '{}'; the keys here are: {}", key.str(),
                            absl::StrJoin(keys, ", "));
    }
  }
  return first_unknown ? document.MakeError(*first_unknown, message) : document.first_error;
}

std::string QuoteTomlString(std::string_view text) {
  std::ostringstream output;
  const toml::value<std::string> value{std::string(text)};
  output << toml::toml_formatter(value, toml::format_flags::allow_unicode_strings);
  return output.str();
}

std::string FormatTomlStrings(std::vector<std::string> values) {
  for (std::string& value : values) value = QuoteTomlString(value);
  return fmt::format("[{}]", absl::StrJoin(values, ", "));
}

}  // namespace capsule
