// Adds an hour to this process's readings of the wall clock while $FAST_CLOCK_FILE exists.
// Fails its writes to table files with ENOSPC while $FULL_DISK_FILE exists.
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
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

static int is_table_file(int descriptor) {
  char link[64];
  char path[4096] = "";
  snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
  return readlink(link, path, sizeof path - 1) > 0 && strstr(path, ".sst") != NULL;
}

ssize_t write(int descriptor, const void *buffer, size_t size) {
  if (access(getenv("FULL_DISK_FILE"), F_OK) == 0 && is_table_file(descriptor)) {
    errno = ENOSPC;
    return -1;
  }
  return syscall(SYS_write, descriptor, buffer, size);
}
