// The CPU time of a wake-up for processes that do nothing but sleep: the least that a sleeping
// tenant pays for each arrival. Usage: wakeup_bench
#include <fmt/core.h>
#include <sched.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <random>
#include <thread>

int main() {
  // As 700 tenants on 32 cores, with 500 arrivals/s each.
  constexpr int kProcessesPerCore = 22;
  constexpr int kWakeupCount = 800;
  constexpr int kMaxSleepUs = 4000;
  cpu_set_t cores = {};
  sched_getaffinity(0, sizeof(cores), &cores);
  for (int index = 0; index < kProcessesPerCore * CPU_COUNT(&cores); ++index) {
    if (fork() != 0) continue;
    std::mt19937 random(index);
    for (int count = 0; count < kWakeupCount; ++count) {
      std::this_thread::sleep_for(std::chrono::microseconds(random() % kMaxSleepUs));
    }
    _exit(0);
  }
  int process_count = 0;
  while (wait(nullptr) > 0) ++process_count;
  rusage usage = {};
  getrusage(RUSAGE_CHILDREN, &usage);
  const double cpu_us = (usage.ru_utime.tv_sec + usage.ru_stime.tv_sec) * 1e6 +
                        usage.ru_utime.tv_usec + usage.ru_stime.tv_usec;
  fmt::print("{:.1f} us for each wake-up\n", cpu_us / process_count / kWakeupCount);
}
