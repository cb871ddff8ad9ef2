// The C API, for C and for bindings to other languages. docs/c.md has an example, and
// docs/client.md defines outcomes, retries and notices.
//
// The ABI is stable: a release only adds functions and enumerators.
//
// A function that can fail returns NULL, or an error that the caller destroys. Its output
// parameters are then unchanged. Every input is copied, an object keeps its allocation handle,
// and a destroy function accepts NULL. Names and addresses end with a zero byte. Keys, values
// and payloads have a size and may hold any byte.
#pragma once

#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif

// NOLINTBEGIN(modernize-use-using, readability-identifier-naming)

enum { CAPSULE_MAX_RESULT_WORDS = 32, CAPSULE_MAX_PAYLOAD_BYTES = 1472 };

// Errors

// The status codes of gRPC.
enum {
  CAPSULE_OK = 0,
  CAPSULE_CANCELLED = 1,
  CAPSULE_UNKNOWN = 2,
  CAPSULE_INVALID_ARGUMENT = 3,
  CAPSULE_DEADLINE_EXCEEDED = 4,
  CAPSULE_NOT_FOUND = 5,
  CAPSULE_ALREADY_EXISTS = 6,
  CAPSULE_PERMISSION_DENIED = 7,
  CAPSULE_RESOURCE_EXHAUSTED = 8,
  CAPSULE_FAILED_PRECONDITION = 9,
  CAPSULE_ABORTED = 10,
  CAPSULE_OUT_OF_RANGE = 11,
  CAPSULE_UNIMPLEMENTED = 12,
  CAPSULE_INTERNAL = 13,
  CAPSULE_UNAVAILABLE = 14,
  CAPSULE_DATA_LOSS = 15,
  CAPSULE_UNAUTHENTICATED = 16,
};

typedef struct capsule_error capsule_error;

// CAPSULE_OK and an empty message for NULL.
int32_t capsule_error_get_code(const capsule_error* error);
const char* capsule_error_get_message(const capsule_error* error);
void capsule_error_destroy(capsule_error* error);

// Programs. They are immutable and thread-safe.

typedef struct capsule_program capsule_program;

capsule_error* capsule_program_assemble(const char* source, size_t source_size,
                                        capsule_program** program);
void capsule_program_destroy(capsule_program* program);

// Specs: what an allocation is created from.

enum {
  CAPSULE_POLICY_DIRECT = 0,
  CAPSULE_POLICY_SKETCH = 1,
  CAPSULE_POLICY_KEYED = 2,
  CAPSULE_POLICY_OR = 3,
  CAPSULE_POLICY_SUM = 4,
};

typedef struct capsule_spec capsule_spec;

capsule_spec* capsule_spec_create(const char* name);
void capsule_spec_destroy(capsule_spec* spec);
capsule_error* capsule_spec_add_table(capsule_spec* spec, const char* name, int32_t policy,
                                      uint32_t row_count, uint32_t array_count);
// These set the largest tables of a service within `word_count` words. For a cache's sizes and for
// `depth`, 0 selects the default. Heavy hitters with a `key_bytes` of 0 take integer keys only.
capsule_error* capsule_spec_set_cache_tables(capsule_spec* spec, uint64_t word_count,
                                             uint32_t key_bytes, uint32_t value_bytes);
capsule_error* capsule_spec_set_heavy_hitters_tables(capsule_spec* spec, uint64_t word_count,
                                                     uint32_t depth, uint32_t key_bytes);
capsule_error* capsule_spec_set_load_balancer_tables(capsule_spec* spec, uint64_t word_count);
void capsule_spec_add_endpoint(capsule_spec* spec, const char* address);
void capsule_spec_add_allowed_rack(capsule_spec* spec, uint32_t rack);
void capsule_spec_set_groups(capsule_spec* spec, const char* affinity_group,
                             const char* anti_affinity_group);
// The allocation is deleted after this long without a capsule or a change. 0: never.
void capsule_spec_set_ttl(capsule_spec* spec, uint32_t ttl_s);

// Allocations. A handle is thread-safe, and follows resizes and moves but not a new epoch.

typedef struct capsule_allocation capsule_allocation;

void capsule_allocation_destroy(capsule_allocation* allocation);
uint64_t capsule_allocation_get_id(const capsule_allocation* allocation);
// The adopted epoch, which capsules carry.
uint32_t capsule_allocation_get_epoch(const capsule_allocation* allocation);
bool capsule_allocation_is_lost(const capsule_allocation* allocation);
bool capsule_allocation_is_deleted(const capsule_allocation* allocation);
// Accepts the empty contents of `epoch`, from a CAPSULE_NOTICE_LOST, for this handle and the
// services that were opened from it. Handles that were opened separately adopt separately.
void capsule_allocation_adopt_epoch(const capsule_allocation* allocation, uint32_t epoch);
// 0 while the allocation has no switch.
uint32_t capsule_allocation_get_switch_id(const capsule_allocation* allocation);
// Returns the number of tables, and writes the row counts of the first `capacity`.
size_t capsule_allocation_get_row_counts(const capsule_allocation* allocation, uint32_t* row_counts,
                                         size_t capacity);

// The control client. It is thread-safe, and its calls block.

typedef struct capsule_client capsule_client;
typedef struct capsule_snapshot capsule_snapshot;

// A NULL pointer to this, or in it, selects the default.
typedef struct capsule_call_options {
  // From capsule_client_fetch_request_id. A repeat with the same ID returns the first result.
  const char* request_id;
  // For an operator credential: the tenant of a create or find call.
  const char* tenant;
  // How long a create or resize call may wait for memory.
  uint32_t queue_timeout_ms;
} capsule_call_options;

enum { CAPSULE_REQUEST_ID_SIZE = 37, CAPSULE_REASON_SIZE = 256 };

enum {
  // The contents of every epoch before the notice's are gone.
  CAPSULE_NOTICE_LOST = 0,
  // The switch does not answer. A CAPSULE_NOTICE_LOST or a CAPSULE_NOTICE_REACHABLE follows.
  CAPSULE_NOTICE_UNREACHABLE = 1,
  CAPSULE_NOTICE_REACHABLE = 2,
  CAPSULE_NOTICE_DELETED = 3,
};

typedef struct capsule_notice {
  uint64_t allocation_id;
  int32_t kind;
  uint32_t epoch;
  char reason[CAPSULE_REASON_SIZE];
} capsule_notice;

// A NULL or empty `profile_path` means $CAPSULE_PROFILE, else ./.capsule/profile.toml. `timeout_ms`
// limits each call with its retries; 0 means 10 s.
capsule_error* capsule_client_connect(const char* profile_path, uint32_t timeout_ms,
                                      capsule_client** client);
// No call may be in progress. Handles stay usable but receive no more updates.
void capsule_client_destroy(capsule_client* client);
capsule_error* capsule_client_fetch_request_id(capsule_client* client,
                                               char request_id[CAPSULE_REQUEST_ID_SIZE]);
capsule_error* capsule_client_create_allocation(capsule_client* client, const capsule_spec* spec,
                                                const capsule_call_options* options,
                                                capsule_allocation** allocation);
// `reference` is a name, or an ID as the command line prints it.
capsule_error* capsule_client_find_allocation(capsule_client* client, const char* reference,
                                              const capsule_call_options* options,
                                              capsule_allocation** allocation);
capsule_error* capsule_client_resize_allocation(capsule_client* client,
                                                const capsule_allocation* allocation,
                                                const uint32_t* row_counts, size_t table_count,
                                                const capsule_call_options* options);
// Resizes the tables of a service to at most `word_count` words.
capsule_error* capsule_client_resize_service(capsule_client* client,
                                             const capsule_allocation* allocation,
                                             uint64_t word_count,
                                             const capsule_call_options* options);
// With a `switch_id` of 0 the allocator chooses the destination.
capsule_error* capsule_client_move_allocation(capsule_client* client,
                                              const capsule_allocation* allocation,
                                              uint32_t switch_id,
                                              const capsule_call_options* options);
capsule_error* capsule_client_set_endpoints(capsule_client* client,
                                            const capsule_allocation* allocation,
                                            const char* const* addresses, size_t address_count,
                                            const capsule_call_options* options);
capsule_error* capsule_client_delete_allocation(capsule_client* client,
                                                const capsule_allocation* allocation,
                                                const capsule_call_options* options);
// Reads the adopted epoch at one point of its capsule order. `clear` zeroes it in the same step.
capsule_error* capsule_client_take_snapshot(capsule_client* client,
                                            const capsule_allocation* allocation, bool clear,
                                            const capsule_call_options* options,
                                            capsule_snapshot** snapshot);
// Takes the oldest notice for this client's handles. Returns false after `timeout_ms` without one.
bool capsule_client_wait_for_notice(capsule_client* client, uint32_t timeout_ms,
                                    capsule_notice* notice);

// Sharded allocations. See docs/shards.md.
enum { CAPSULE_MAX_SHARD_COUNT = 64 };
void capsule_spec_set_shard_count(capsule_spec* spec, uint32_t shard_count);
// Writes a new handle for each shard of the set of `allocation`, in index order. That of its own
// shard adopts epochs together with `allocation`.
capsule_error* capsule_client_open_shards(capsule_client* client,
                                          const capsule_allocation* allocation,
                                          capsule_allocation* shards[CAPSULE_MAX_SHARD_COUNT],
                                          uint32_t* shard_count);
// For an integer key, pass its 8 little-endian bytes.
uint32_t capsule_get_shard_index(const void* key, size_t key_size, uint32_t shard_count);

void capsule_snapshot_destroy(capsule_snapshot* snapshot);
// Returns the row count of an array and sets `words`, or returns 0 past the last array.
size_t capsule_snapshot_get_array(const capsule_snapshot* snapshot, size_t array_index,
                                  const uint64_t** words);

// Channels. Use one for each thread.
//
// A submit function starts an operation, which has exactly one completion. If it fails there is no
// completion. CAPSULE_RESOURCE_EXHAUSTED means that the channel is full: poll, and submit again.

typedef struct capsule_channel capsule_channel;

enum {
  // Executing the capsule twice is harmless, so it is repeated if its reply cannot be recovered.
  CAPSULE_IDEMPOTENT = 1,
  // The capsule ends in a drop, or in a forward that no endpoint answers.
  CAPSULE_NO_REPLY = 2,
};

typedef struct capsule_completion {
  uint64_t tag;
  // NULL after a success. The channel owns it.
  const capsule_error* error;
  // Such as "replied" or "timeout", of the operation's last capsule.
  const char* outcome;
  const uint64_t* results;
  size_t result_count;
  const char* payload;
  size_t payload_size;
} capsule_completion;

// `timeout_ms` limits the wait for one reply; 0 means 1 s.
capsule_error* capsule_channel_open(uint32_t timeout_ms, capsule_channel** channel);
void capsule_channel_destroy(capsule_channel* channel);
// `flags` combines CAPSULE_IDEMPOTENT and CAPSULE_NO_REPLY. The switch passes `payload` to the
// endpoint of a forward.
capsule_error* capsule_channel_submit(capsule_channel* channel,
                                      const capsule_allocation* allocation,
                                      const capsule_program* program, const uint64_t* arguments,
                                      size_t argument_count, const char* payload,
                                      size_t payload_size, uint32_t flags, uint64_t tag);
// For a caller that queues operations before it submits them. Those that are submitted from now on
// run in no epoch after `epoch`: they are lost if their handle has adopted one. UINT32_MAX: no
// limit.
void capsule_channel_set_epoch_limit(capsule_channel* channel, uint32_t epoch);
// Sends what is due, and waits up to `timeout_ns` for the first completion. A negative timeout
// waits as long as an operation is pending. Returns the number of `completions`, which are valid
// until the next poll.
size_t capsule_channel_poll(capsule_channel* channel, int64_t timeout_ns,
                            const capsule_completion** completions);
// For an event loop: poll when the descriptor is readable, and after the timeout, which must be
// read before each wait. It is negative when no operation is pending.
int capsule_channel_get_file_descriptor(const capsule_channel* channel);
int64_t capsule_channel_get_poll_timeout_ns(const capsule_channel* channel);

// Endpoints receive forwards. Use each from one thread; only accept and remove are thread-safe.

typedef struct capsule_endpoint capsule_endpoint;

// It may be copied, and answered at any later time through the endpoint that received it.
typedef struct capsule_reply_target {
  uint64_t opaque[16];
} capsule_reply_target;

typedef struct capsule_forward {
  capsule_reply_target target;
  uint64_t allocation_id;
  // As the client sent them.
  const uint64_t* arguments;
  size_t argument_count;
  // The results that the program forwarded.
  const uint64_t* words;
  size_t word_count;
  const char* payload;
  size_t payload_size;
} capsule_forward;

// Port 0 selects a free port.
capsule_error* capsule_endpoint_open(const char* address, capsule_endpoint** endpoint);
void capsule_endpoint_destroy(capsule_endpoint* endpoint);
const char* capsule_endpoint_get_address(const capsule_endpoint* endpoint);
// Delivers the forwards of `allocation` until it is removed.
capsule_error* capsule_endpoint_accept(capsule_endpoint* endpoint,
                                       const capsule_allocation* allocation);
void capsule_endpoint_remove(capsule_endpoint* endpoint, uint64_t allocation_id);
// Sends queued replies, and waits up to `timeout_ns` for forwards. Returns the number of
// `forwards`, which are valid until the next poll.
size_t capsule_endpoint_poll(capsule_endpoint* endpoint, int64_t timeout_ns,
                             const capsule_forward** forwards);
// Queues a reply.
capsule_error* capsule_endpoint_reply(capsule_endpoint* endpoint,
                                      const capsule_reply_target* target, const uint64_t* results,
                                      size_t result_count, const char* payload,
                                      size_t payload_size);
// For an event loop: when it is readable, poll until no forward is returned.
int capsule_endpoint_get_file_descriptor(const capsule_endpoint* endpoint);

// The key cache. Use one capsule_cache for each thread.

typedef struct capsule_cache capsule_cache;

// Indexes into the results of a get. Its payload is the value.
enum { CAPSULE_CACHE_IS_FOUND = 0, CAPSULE_CACHE_IS_HIT = 1 };

capsule_error* capsule_cache_open(const capsule_allocation* allocation, capsule_cache** cache);
void capsule_cache_destroy(capsule_cache* cache);
capsule_error* capsule_cache_submit_get(capsule_cache* cache, capsule_channel* channel,
                                        const char* key, size_t key_size, uint64_t tag);
// The key expires after `ttl_ms`; 0 means never. A write that completes with CAPSULE_ABORTED was
// not applied. After any other error its outcome is unknown.
capsule_error* capsule_cache_submit_put(capsule_cache* cache, capsule_channel* channel,
                                        const char* key, size_t key_size, const char* value,
                                        size_t value_size, int64_t ttl_ms, uint64_t tag);
capsule_error* capsule_cache_submit_delete(capsule_cache* cache, capsule_channel* channel,
                                           const char* key, size_t key_size, uint64_t tag);
// Call after changing `key` directly in the store. Repeat it after an error.
capsule_error* capsule_cache_submit_invalidate(capsule_cache* cache, capsule_channel* channel,
                                               const char* key, size_t key_size, uint64_t tag);

// A cache server runs origins on threads of its own. It is thread-safe.

typedef struct capsule_cache_server capsule_cache_server;
typedef struct capsule_store_result capsule_store_result;

// The authoritative data. The server may make several calls at once, from different threads.
typedef struct capsule_store {
  // Passed to each function.
  uintptr_t context;
  // Calls capsule_store_result_set_value, unless the key does not exist.
  void (*read)(uintptr_t context, const char* key, size_t key_size, capsule_store_result* result);
  // A NULL `value` deletes the key. A store without expiry must fail unless `ttl_ms` is 0.
  void (*write)(uintptr_t context, const char* key, size_t key_size, const char* value,
                size_t value_size, int64_t ttl_ms, capsule_store_result* result);
  // Optional. Returns true once no write of an earlier origin can take effect; see docs/cache.md.
  bool (*fence_earlier_origins)(uintptr_t context);
  // Optional. Runs once for each capsule_cache_server_serve, also if that fails, after the last
  // call for its cache.
  void (*release)(uintptr_t context);
  // The most calls at once with this `context`, from all caches. Up to 1,024. 0 means 32.
  uint32_t thread_count;
} capsule_store;

// The value expires after `ttl_ms`. Negative: never. 0 keeps it out of the switch.
void capsule_store_result_set_value(capsule_store_result* result, const char* value,
                                    size_t value_size, int64_t ttl_ms);
void capsule_store_result_set_error(capsule_store_result* result, const char* message);

// Port 0 selects a free port. The server's address must be endpoint 0 of each cache.
capsule_error* capsule_cache_server_start(const char* address, capsule_cache_server** server);
void capsule_cache_server_destroy(capsule_cache_server* server);
const char* capsule_cache_server_get_address(const capsule_cache_server* server);
// Becomes the only origin of `allocation`. Waits up to 5.6 s for an earlier one.
capsule_error* capsule_cache_server_serve(capsule_cache_server* server,
                                          const capsule_allocation* allocation,
                                          const capsule_store* store);

// Heavy hitters. They are thread-safe.

typedef struct capsule_heavy_hitters capsule_heavy_hitters;
typedef struct capsule_report capsule_report;

// Indexes into the results of an add.
enum { CAPSULE_COUNT_ESTIMATE = 0, CAPSULE_COUNT_TOTAL = 1 };

typedef struct capsule_top_key {
  // For a string key, its fingerprint.
  uint64_t key;
  uint64_t estimate;
  // NULL for an integer key.
  const char* string_key;
  size_t string_key_size;
} capsule_top_key;

capsule_error* capsule_heavy_hitters_open(const capsule_allocation* allocation,
                                          capsule_heavy_hitters** heavy_hitters);
void capsule_heavy_hitters_destroy(capsule_heavy_hitters* heavy_hitters);
// Weight 0 only reads the estimate.
capsule_error* capsule_heavy_hitters_submit_add(const capsule_heavy_hitters* heavy_hitters,
                                                capsule_channel* channel, uint64_t key,
                                                uint32_t weight, uint64_t tag);
capsule_error* capsule_heavy_hitters_submit_add_string(const capsule_heavy_hitters* heavy_hitters,
                                                       capsule_channel* channel, const char* key,
                                                       size_t key_size, uint32_t weight,
                                                       uint64_t tag);
// Reports at most `key_limit` keys. With `reset`, every add is counted either in this report or
// after it.
capsule_error* capsule_heavy_hitters_read(const capsule_heavy_hitters* heavy_hitters,
                                          capsule_client* client, size_t key_limit, bool reset,
                                          capsule_report** report);

void capsule_report_destroy(capsule_report* report);
// Returns the number of `keys`, which have the highest estimate first.
size_t capsule_report_get_top_keys(const capsule_report* report, const capsule_top_key** keys);
uint64_t capsule_report_get_total(const capsule_report* report);
// Without the key limit, a key with a higher count is listed, unless a shrink has evicted it.
uint64_t capsule_report_get_omitted_count_bound(const capsule_report* report);

// The load balancer. It is thread-safe, and pool changes block.

typedef struct capsule_load_balancer capsule_load_balancer;

// Indexes into the results of a packet. Its payload is the backend's reply.
enum { CAPSULE_PACKET_BACKEND = 0, CAPSULE_PACKET_PIN_STATE = 1 };
enum { CAPSULE_PIN_PINNED = 0, CAPSULE_PIN_NEW = 1, CAPSULE_PIN_UNPINNED = 2 };

typedef struct capsule_packet {
  uint64_t flow;
  uint32_t backend;
  int32_t pin_state;
} capsule_packet;

// An `idle_timeout_ms` of 0 keeps the stored value.
capsule_error* capsule_load_balancer_open(const capsule_allocation* allocation,
                                          uint32_t idle_timeout_ms,
                                          capsule_load_balancer** balancer);
void capsule_load_balancer_destroy(capsule_load_balancer* balancer);
// Adds a backend or changes its weight. Weight 0 drains it.
capsule_error* capsule_load_balancer_set_backend(const capsule_load_balancer* balancer,
                                                 const char* address, uint32_t weight);
capsule_error* capsule_load_balancer_remove_backend(const capsule_load_balancer* balancer,
                                                    const char* address);
capsule_error* capsule_load_balancer_submit_packet(const capsule_load_balancer* balancer,
                                                   capsule_channel* channel, uint64_t flow,
                                                   const char* payload, size_t payload_size,
                                                   uint64_t tag);

// For a backend. Returns false for a forward of another program.
bool capsule_load_balancer_parse_forward(const capsule_forward* forward, capsule_packet* packet);
capsule_error* capsule_load_balancer_reply(capsule_endpoint* endpoint,
                                           const capsule_reply_target* target,
                                           const capsule_packet* packet, const char* payload,
                                           size_t payload_size);

// NOLINTEND(modernize-use-using, readability-identifier-naming)

#ifdef __cplusplus
}
#endif
