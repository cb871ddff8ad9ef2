#include "cli/snapshot_file.h"

#include <fmt/format.h>

#include "base/status.h"
#include "cli/arguments.h"
#include "cli/formatting.h"
#include "cli_limits/limits.h"

namespace capsule::cli {
namespace {

constexpr int kSnapshotFormatVersion = 1;

absl::StatusOr<TableSpec> ParseTable(const Json& object) {
  for (const char* key : {"row_count", "array_count"}) {
    const Json& value = object.at(key);
    if (!value.is_number_unsigned() || value > UINT32_MAX) {
      return MakeInvalidArgument("{} is {}; expected an unsigned 32-bit integer", key,
                                 value.dump());
    }
  }
  CAPSULE_ASSIGN_OR_RETURN(const TablePolicy policy,
                           ParsePolicy(object.at("policy").get<std::string>()));
  return TableSpec{object.value("name", ""), policy, object["row_count"], object["array_count"]};
}

absl::StatusOr<std::vector<Word>> ParseArray(const Json& array, size_t index, uint32_t row_count) {
  if (!array.is_array() || (!array.empty() && array.size() != row_count)) {
    return MakeInvalidArgument("arrays[{}] must be a list of {} words, or empty", index, row_count);
  }
  std::vector<Word> words;
  words.reserve(array.size());
  for (const Json& word : array) {
    if (!word.is_number_unsigned()) {
      return MakeInvalidArgument("arrays[{}][{}] is {}; expected an unsigned 64-bit integer", index,
                                 words.size(), word.dump());
    }
    words.push_back(word);
  }
  return words;
}

// Throws Json::exception for malformed JSON, a missing key or a wrong type.
absl::StatusOr<MemorySnapshot> ParseSnapshot(const std::string& text) {
  bool is_too_deep = false;
  const Json object = Json::parse(text, [&](int depth, Json::parse_event_t, const Json&) {
    is_too_deep |= depth > kMaxSnapshotNestingDepth;
    return depth <= kMaxSnapshotNestingDepth;
  });
  if (is_too_deep) {
    return MakeInvalidArgument("the nesting exceeds the limit of {} levels",
                               kMaxSnapshotNestingDepth);
  }
  if (object.at("snapshot_format") != kSnapshotFormatVersion) {
    return MakeInvalidArgument("snapshot_format is {}; this program reads version {}",
                               object["snapshot_format"].dump(), kSnapshotFormatVersion);
  }
  MemorySnapshot snapshot;
  const auto& arrays = object.at("arrays").get_ref<const Json::array_t&>();
  size_t array_count = 0;
  for (const Json& table : object.at("tables")) {
    CAPSULE_ASSIGN_OR_RETURN(snapshot.tables.emplace_back(), ParseTable(table));
    array_count += snapshot.tables.back().array_count;
  }
  if (arrays.size() != array_count) {
    return MakeInvalidArgument("arrays has {} entries but the tables have {} arrays", arrays.size(),
                               array_count);
  }
  for (const TableSpec& table : snapshot.tables) {
    for (uint32_t i = 0; i < table.array_count; ++i) {
      const size_t index = snapshot.arrays.size();
      CAPSULE_ASSIGN_OR_RETURN(snapshot.arrays.emplace_back(),
                               ParseArray(arrays[index], index, table.row_count));
    }
  }
  return snapshot;
}

}  // namespace

std::string FormatSnapshot(const MemorySnapshot& snapshot) {
  const Json object = {{"snapshot_format", kSnapshotFormatVersion},
                       {"epoch", snapshot.epoch},
                       {"version", snapshot.version},
                       {"tables", ToJson(snapshot.tables)},
                       {"arrays", snapshot.arrays}};
  return object.dump(-1, ' ', /*ensure_ascii=*/true) + '\n';
}

absl::StatusOr<MemorySnapshot> LoadSnapshot(const std::string& path) {
  CAPSULE_ASSIGN_OR_RETURN(const std::string text, ReadInput(path, kMaxSnapshotFileBytes));
  std::string cause;
  try {
    absl::StatusOr<MemorySnapshot> snapshot = ParseSnapshot(text);
    if (snapshot.ok()) return snapshot;
    cause = GetMessage(snapshot.status());
  } catch (const Json::exception& error) {
    // Drops the prefix "[json.exception.parse_error.101] ".
    cause = error.what();
    cause.erase(0, cause.find(' ') + 1);
  }
  return MakeInvalidArgument("{} is not a valid file from `capsule alloc snapshot`: {}", path,
                             EscapeControlCharacters(cause));
}

}  // namespace capsule::cli
