// Strict reading of TOML: wrong types, values out of range and unknown keys are errors that give
// the file name and line.
//
// A getter never fails. It records the document's first error and returns a default, so a parser
// reads every key and then calls Finish() once. A copy of a reader refers to the same document.
#pragma once

#include <absl/status/statusor.h>

#include <cstdint>
#include <filesystem>
#include <limits>
#include <memory>
#include <string>
#include <string_view>
#include <type_traits>
#include <vector>

namespace capsule {

class TomlReader {
 public:
  // Both accept CRLF and a byte order mark, and return a reader of the root table.
  static absl::StatusOr<TomlReader> Load(const std::filesystem::path& path);
  static absl::StatusOr<TomlReader> Parse(std::string_view text, const std::string& source_name);

  bool Has(std::string_view key) const;
  // Records an error unless `key` is present.
  void Require(std::string_view key) const;

  // Each returns `fallback` when `key` is absent. Bounds are inclusive.
  bool GetBool(std::string_view key, bool fallback) const;
  std::string GetString(std::string_view key, const std::string& fallback = "") const;
  std::string GetChoice(std::string_view key, const std::string& fallback,
                        const std::vector<std::string>& choices) const;
  // Accepts an integer too. Refuses NaN.
  double GetDouble(std::string_view key, double fallback, double min, double max) const;
  template <typename Integer>
  Integer GetInteger(std::string_view key, Integer fallback, std::type_identity_t<Integer> min,
                     std::type_identity_t<Integer> max) const {
    constexpr uint64_t kLargest = std::numeric_limits<int64_t>::max();
    const int64_t limit = static_cast<uint64_t>(max) > kLargest ? kLargest : max;
    return static_cast<Integer>(GetInt64(key, fallback, min, limit));
  }

  // Each returns an empty value when `key` is absent.
  std::vector<std::string> GetStrings(std::string_view key) const;
  std::vector<double> GetDoubles(std::string_view key) const;
  TomlReader GetTable(std::string_view key) const;
  std::vector<TomlReader> GetTables(std::string_view key) const;

  // Records the error "FILE:LINE: 'key' <message>", at this table's line when `key` is absent.
  void Fail(std::string_view key, std::string_view message) const;

  // An error for the first key of the document that no getter read, else the first recorded error.
  absl::Status Finish() const;

 private:
  struct Document;
  struct Table;
  explicit TomlReader(std::shared_ptr<const Table> table) : table_(std::move(table)) {}

  int64_t GetInt64(std::string_view key, int64_t fallback, int64_t min, int64_t max) const;

  std::shared_ptr<const Table> table_;
};

// `text` as a TOML string literal.
std::string QuoteTomlString(std::string_view text);

// `values` as a TOML array on one line.
std::string FormatTomlStrings(std::vector<std::string> values);

}  // namespace capsule
