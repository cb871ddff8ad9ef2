// Serves two caches from one store with a thread_count of 2, reads from both, and prints the most
// calls that the store got at once and the number of its releases.
#include <capsule/capsule.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

enum { kCacheCount = 2, kKeyCount = 32 };

static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
static int active_count, max_active_count, release_count;

static void exit_on_error(const capsule_error* error) {
  if (error == NULL) return;
  fprintf(stderr, "%s\n", capsule_error_get_message(error));
  exit(1);
}

static void add_active_calls(int count) {
  pthread_mutex_lock(&mutex);
  active_count += count;
  if (active_count > max_active_count) max_active_count = active_count;
  pthread_mutex_unlock(&mutex);
}

static void read_key(uintptr_t context, const char* key, size_t key_size,
                     capsule_store_result* result) {
  add_active_calls(1);
  usleep(10000);
  add_active_calls(-1);
}

static void write_key(uintptr_t context, const char* key, size_t key_size, const char* value,
                      size_t value_size, int64_t ttl_ms, capsule_store_result* result) {
  capsule_store_result_set_error(result, "the store is read-only");
}

static void count_release(uintptr_t context) { ++release_count; }

int main(void) {
  const capsule_store store = {
      .read = read_key, .write = write_key, .release = count_release, .thread_count = 2};
  capsule_client* client;
  capsule_cache_server* server;
  capsule_channel* channel;
  capsule_cache* caches[kCacheCount];
  capsule_spec* spec = capsule_spec_create("");
  exit_on_error(capsule_client_connect(NULL, 0, &client));
  exit_on_error(capsule_cache_server_start("127.0.0.1:0", &server));
  exit_on_error(capsule_channel_open(20000, &channel));
  exit_on_error(capsule_spec_set_cache_tables(spec, 10000, 0, 0));
  capsule_spec_add_endpoint(spec, capsule_cache_server_get_address(server));
  for (int index = 0; index < kCacheCount; ++index) {
    capsule_allocation* allocation;
    exit_on_error(capsule_client_create_allocation(client, spec, NULL, &allocation));
    exit_on_error(capsule_cache_server_serve(server, allocation, &store));
    exit_on_error(capsule_cache_open(allocation, &caches[index]));
    capsule_allocation_destroy(allocation);
  }
  for (char key = 0; key < kKeyCount; ++key) {
    exit_on_error(capsule_cache_submit_get(caches[key % kCacheCount], channel, &key, 1, 0));
  }
  const capsule_completion* completions;
  for (size_t count; (count = capsule_channel_poll(channel, -1, &completions)) > 0;) {
    while (count > 0) exit_on_error(completions[--count].error);
  }
  capsule_cache_server_destroy(server);
  capsule_client_destroy(client);
  printf("%d %d\n", max_active_count, release_count);
}
