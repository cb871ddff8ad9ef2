// Forks with pending writes of a cache, and prints the tags and outcomes that each process polls.
#include <capsule/capsule.h>
#include <inttypes.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/wait.h>
#include <unistd.h>

enum { kWriteCount = 3, kChildTag = 9 };

static void exit_on_error(const capsule_error* error) {
  if (error == NULL) return;
  fprintf(stderr, "%s\n", capsule_error_get_message(error));
  exit(1);
}

static void print_completions(const char* process_name, capsule_channel* channel) {
  const capsule_completion* completions;
  for (size_t count; (count = capsule_channel_poll(channel, -1, &completions)) > 0;) {
    for (size_t index = 0; index < count; ++index) {
      printf("%s %" PRIu64 " %s\n", process_name, completions[index].tag,
             completions[index].outcome);
    }
  }
  fflush(stdout);
}

static void read_key(uintptr_t context, const char* key, size_t key_size,
                     capsule_store_result* result) {}

static void write_key(uintptr_t context, const char* key, size_t key_size, const char* value,
                      size_t value_size, int64_t ttl_ms, capsule_store_result* result) {}

int main(void) {
  static const char value[65536];
  const capsule_store store = {.read = read_key, .write = write_key};
  capsule_client* client;
  capsule_cache_server* server;
  capsule_channel* channel;
  capsule_allocation* allocation;
  capsule_cache* cache;
  capsule_spec* spec = capsule_spec_create("");
  exit_on_error(capsule_client_connect(NULL, 0, &client));
  exit_on_error(capsule_cache_server_start("127.0.0.1:0", &server));
  exit_on_error(capsule_channel_open(60000, &channel));
  exit_on_error(capsule_spec_set_cache_tables(spec, 10000, 0, 0));
  capsule_spec_add_endpoint(spec, capsule_cache_server_get_address(server));
  exit_on_error(capsule_client_create_allocation(client, spec, NULL, &allocation));
  exit_on_error(capsule_cache_server_serve(server, allocation, &store));
  exit_on_error(capsule_cache_open(allocation, &cache));
  for (uint64_t tag = 1; tag <= kWriteCount; ++tag) {
    exit_on_error(capsule_cache_submit_put(cache, channel, "key", 3, value, sizeof(value), 0, tag));
  }
  if (fork() == 0) {
    alarm(30);
    printf("timeout %" PRId64 "\n", capsule_channel_get_poll_timeout_ns(channel));
    print_completions("child", channel);
    exit_on_error(capsule_cache_submit_get(cache, channel, "key", 3, kChildTag));
    print_completions("child", channel);
    _exit(0);
  }
  int status;
  wait(&status);
  print_completions("parent", channel);
  capsule_cache_server_destroy(server);
  capsule_client_destroy(client);
  return status != 0;
}
