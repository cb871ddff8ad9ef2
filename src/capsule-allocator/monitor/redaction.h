// Removes what only a tenant may know from the messages that the operator's tools print.
#pragma once

#include <google/protobuf/message.h>

namespace capsule::monitor {

// In every proto::Table below `message`. Heavy hitters with string keys end a table's name with ':'
// and their hash secret in hexadecimal, with which anybody could choose colliding keys.
void RedactHashSecrets(google::protobuf::Message& message);

}  // namespace capsule::monitor
