// Programs that are already built depend on these sizes and offsets.
#include <capsule/capsule.h>

#define CHECK_LAYOUT(type, last_field, offset, size) \
  _Static_assert(offsetof(type, last_field) == (offset) && sizeof(type) == (size), #type)

CHECK_LAYOUT(capsule_call_options, queue_timeout_ms, 16, 24);
CHECK_LAYOUT(capsule_notice, reason, 16, 272);
CHECK_LAYOUT(capsule_completion, payload_size, 48, 56);
CHECK_LAYOUT(capsule_forward, payload_size, 176, 184);
CHECK_LAYOUT(capsule_store, thread_count, 40, 48);
CHECK_LAYOUT(capsule_top_key, string_key_size, 24, 32);
CHECK_LAYOUT(capsule_packet, pin_state, 12, 16);
