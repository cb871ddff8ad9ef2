// For LD_PRELOAD. Fails the calls that start a thread or open a descriptor, from a chosen one on.
// Aborts if a descriptor would survive exec. With LIMIT_MEMORY, operator new and SSL_CTX_new fail
// instead, on the thread that has set the limit.
#include <dlfcn.h>
#include <fcntl.h>
#include <pthread.h>
#include <sys/auxv.h>

#include <atomic>
#include <cerrno>
#include <cstdio>
#include <cstdlib>
#include <new>

namespace {

std::atomic<bool> is_limited = false;
// The calls that still succeed. Each failure lowers it further.
std::atomic<int> remaining_count = 0;

thread_local bool has_memory_limit = false;
const bool kLimitsMemory = std::getenv("LIMIT_MEMORY") != nullptr;

bool ShouldFail() { return is_limited && !kLimitsMemory && remaining_count-- <= 0; }

bool ShouldFailAllocation() { return has_memory_limit && is_limited && remaining_count-- <= 0; }

template <typename... Arguments>
int CallNext(const char* name, Arguments... arguments) {
  return reinterpret_cast<int (*)(Arguments...)>(dlsym(RTLD_NEXT, name))(arguments...);
}

template <typename... Arguments>
int OpenDescriptor(const char* name, Arguments... arguments) {
  if (ShouldFail()) {
    errno = EMFILE;
    return -1;
  }
  const int descriptor = CallNext(name, arguments...);
  if (is_limited && descriptor > 0 && fcntl(descriptor, F_GETFD) == 0) {
    std::fprintf(stderr, "%s opened a descriptor without FD_CLOEXEC\n", name);
    std::abort();
  }
  return descriptor;
}

bool IsInMainProgram(const void* address) {
  Dl_info caller{};
  Dl_info program{};
  dladdr(address, &caller);
  // NOLINTNEXTLINE(performance-no-int-to-ptr)
  dladdr(reinterpret_cast<const void*>(getauxval(AT_ENTRY)), &program);
  return caller.dli_fbase == program.dli_fbase;
}

}  // namespace

// NOLINTNEXTLINE(misc-new-delete-overloads): the default operator delete calls free.
void* operator new(size_t byte_count) {
  void* const block = ShouldFailAllocation() ? nullptr : std::malloc(byte_count);
  if (block == nullptr) throw std::bad_alloc();
  return block;
}

// NOLINTBEGIN(readability-identifier-naming, readability-inconsistent-declaration-parameter-name)
extern "C" {

void limit_resources(int call_count) {
  remaining_count = call_count;
  is_limited = true;
  has_memory_limit = kLimitsMemory;
}

// Returns whether a call has failed since limit_resources.
bool unlimit_resources() {
  is_limited = false;
  return remaining_count < 0;
}

int pthread_create(pthread_t* thread, const pthread_attr_t* attributes, void* (*body)(void*),
                   void* argument) {
  // Go's runtime aborts if it gets no thread.
  const bool is_exempt = std::getenv("EXEMPT_PROGRAM_THREADS") != nullptr &&
                         IsInMainProgram(__builtin_return_address(0));
  if (!is_exempt && ShouldFail()) return EAGAIN;
  const int error = CallNext("pthread_create", thread, attributes, body, argument);
  // One that starts during a call of a store would have the name of the library's thread.
  if (is_exempt && error == 0) pthread_setname_np(*thread, "program");
  return error;
}

// Without memory OpenSSL cannot store an error code either.
void* SSL_CTX_new(const void* method) {
  if (ShouldFailAllocation()) return nullptr;
  // Python loads OpenSSL outside the global scope, in which RTLD_NEXT searches.
  void* const library = dlopen("libssl.so.3", RTLD_LAZY | RTLD_NOLOAD);
  return reinterpret_cast<void* (*)(const void*)>(dlsym(library, "SSL_CTX_new"))(method);
}

int socket(int domain, int type, int protocol) {
  return OpenDescriptor("socket", domain, type, protocol);
}
int socketpair(int domain, int type, int protocol, int* pair) {
  return OpenDescriptor("socketpair", domain, type, protocol, pair);
}
int eventfd(unsigned count, int flags) { return OpenDescriptor("eventfd", count, flags); }
int epoll_create1(int flags) { return OpenDescriptor("epoll_create1", flags); }
int timerfd_create(int clock, int flags) { return OpenDescriptor("timerfd_create", clock, flags); }
int memfd_create(const char* name, unsigned flags) {
  return OpenDescriptor("memfd_create", name, flags);
}
int pipe(int* pair) { return OpenDescriptor("pipe", pair); }
// The library creates no file. Python calls open64.
int open(const char* path, int flags, ...) { return OpenDescriptor("open", path, flags, 0600); }
}
// NOLINTEND(readability-identifier-naming, readability-inconsistent-declaration-parameter-name)
