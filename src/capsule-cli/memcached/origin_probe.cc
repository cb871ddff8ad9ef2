#include "memcached/origin_probe.h"

#include "base/status.h"
#include "memcached/binary_protocol.h"
#include "memcached/origin_monitor.h"

namespace capsule::memcached {
namespace {

bool AnswersBinaryProtocol(Address address) {
  const auto stream = ConnectToOrigin(address);
  if (!stream.ok()) return false;
  (*stream)->output().append(GetBinaryNoOp());
  return (*stream)->Flush().ok() && (*stream)->ReadBytes(1).value_or("") == "\x81";
}

}  // namespace

absl::StatusOr<OriginSettings> ProbeOrigin(Address address) {
  CAPSULE_ASSIGN_OR_RETURN(const auto stream, ConnectToOrigin(address));
  // Padded to the size of a binary header, which an origin of that protocol waits for.
  absl::StatusOr<std::string_view> line = stream->Exchange("mn\r\nstats settings    \r\n");
  if (!line.ok() && stream->ReceiveWithoutWaiting().code() == absl::StatusCode::kUnavailable &&
      AnswersBinaryProtocol(address)) {
    return OriginSettings{"accepts only the binary protocol"};
  }
  CAPSULE_RETURN_IF_ERROR(line.status());
  if (line->starts_with("CLIENT_ERROR")) return OriginSettings{"requires authentication"};
  if (*line == "ERROR") return OriginSettings{"has no meta commands"};
  if (*line != "MN") return MakeReplyError(*line);
  OriginSettings settings;
  while ((line = stream->ReadLine()).value_or("").starts_with("STAT ")) {
    if (constexpr std::string_view kPrefix = "STAT idle_timeout "; line->starts_with(kPrefix)) {
      settings.idle_timeout =
          std::chrono::seconds(ParseInteger<uint32_t>(line->substr(kPrefix.size())).value_or(0));
    }
  }
  CAPSULE_RETURN_IF_ERROR(line.status());
  return settings;
}

}  // namespace capsule::memcached
