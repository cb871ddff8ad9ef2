#include "monitor/redaction.h"

#include <re2/re2.h>

#include <vector>

#include "capsule/types.pb.h"

namespace capsule::monitor {

void RedactHashSecrets(google::protobuf::Message& message) {
  using google::protobuf::FieldDescriptor;
  if (auto* table = dynamic_cast<proto::Table*>(&message)) {
    static const LazyRE2 kSecretPattern = {":[0-9a-f]{32}$"};
    RE2::Replace(table->mutable_name(), *kSecretPattern, ":redacted");
    return;
  }
  const google::protobuf::Reflection& reflection = *message.GetReflection();
  std::vector<const FieldDescriptor*> fields;
  reflection.ListFields(message, &fields);
  for (const FieldDescriptor* field : fields) {
    if (field->cpp_type() != FieldDescriptor::CPPTYPE_MESSAGE || field->is_map()) continue;
    if (!field->is_repeated()) {
      RedactHashSecrets(*reflection.MutableMessage(&message, field));
      continue;
    }
    for (int index = 0; index < reflection.FieldSize(message, field); ++index) {
      RedactHashSecrets(*reflection.MutableRepeatedMessage(&message, field, index));
    }
  }
}

}  // namespace capsule::monitor
