// Adds an hour to this process's readings of the wall clock while $FAST_CLOCK_FILE exists.
#include <stdlib.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <time.h>
#include <unistd.h>

static time_t get_offset_s(void) { return access(getenv("FAST_CLOCK_FILE"), F_OK) == 0 ? 3600 : 0; }

int clock_gettime(clockid_t clock, struct timespec *time) {
  int result = (int)syscall(SYS_clock_gettime, clock, time);
  if (result == 0 && clock == CLOCK_REALTIME) {
    time->tv_sec += get_offset_s();
  }
  return result;
}

int gettimeofday(struct timeval *restrict time, void *restrict zone) {
  int result = (int)syscall(SYS_gettimeofday, time, zone);
  time->tv_sec += get_offset_s();
  return result;
}
