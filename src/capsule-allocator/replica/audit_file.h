// The files of the audit log.
#pragma once

#include <absl/status/status.h>

#include <filesystem>
#include <string_view>

namespace capsule::replica {

// The size at which a file rotates. AppendToAuditFile needs `lines` of at most this size.
uint64_t GetMaxAuditFileBytes();

// Blocks until the disk has `lines`. A failure leaves none of them. It first removes a partial last
// line, and rotates a full file: audit.jsonl becomes audit.1.jsonl, and so on.
absl::Status AppendToAuditFile(const std::filesystem::path& path, std::string_view lines);

}  // namespace capsule::replica
