// For LD_PRELOAD. The wall clock is ahead by as many seconds as the file $WALL_CLOCK_FILE has
// bytes. libfaketime cannot initialize itself in an allocator.
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cstdlib>
#include <ctime>

extern "C" int clock_gettime(clockid_t clock_id, timespec* tp) noexcept {
  if (syscall(SYS_clock_gettime, clock_id, tp) != 0) return -1;
  const char* path = clock_id == CLOCK_REALTIME ? secure_getenv("WALL_CLOCK_FILE") : nullptr;
  if (struct stat status{}; path != nullptr && stat(path, &status) == 0)
    tp->tv_sec += status.st_size;
  return 0;
}
