// Measures three logs on one disk: each writes and syncs batches, while threads read old records.
// Usage: log-roofline DIRECTORY WRITE_MODE READ_MODE SPACE SEGMENT_COUNT SECONDS
//   WRITE_MODE  direct or buffered
//   READ_MODE   none, direct or buffered; at most 160,000 reads/s of 2,560 bytes in all
//   SPACE       reuse (a ring of existing files), zero (new zero-filled files) or fallocate
#define _GNU_SOURCE
#include <fcntl.h>
#include <pthread.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/resource.h>
#include <time.h>
#include <unistd.h>

enum { LOGS = 3, READERS = 8, SEGMENT = 64 << 20, BATCH = 512 << 10, MAX_SEGMENTS = 256 };
static const char *directory, *write_mode, *read_mode, *space;
static int segment_count, write_files[LOGS][MAX_SEGMENTS], read_files[LOGS][MAX_SEGMENTS];
static atomic_long positions[LOGS], prepared[LOGS], read_count, slow_syncs;
static double start_time, end_time;

static double get_time(void) {
  struct timespec now;
  clock_gettime(CLOCK_MONOTONIC, &now);
  return now.tv_sec + now.tv_nsec / 1e9;
}

static void check(int success, const char *operation) {
  if (!success) perror(operation), exit(1);
}

static int open_segment(long log, int index, const char *mode) {
  char path[4096];
  snprintf(path, sizeof path, "%s/%s-%ld-%d", directory, space, log, index);
  int file = open(path, O_CREAT | O_RDWR | (strcmp(mode, "direct") ? 0 : O_DIRECT), 0644);
  check(file >= 0, "open");
  posix_fadvise(file, 0, 0, POSIX_FADV_RANDOM);
  return file;
}

static void *prepare_segments(void *argument) {
  long log = (long)argument;
  int is_ring = !strcmp(space, "reuse");
  char *zeros = memset(aligned_alloc(4096, 1 << 20), 0, 1 << 20);
  for (int index = 0; index < segment_count && (is_ring || get_time() < end_time); index++) {
    while (!is_ring && index > positions[log] / SEGMENT + 2 && get_time() < end_time) usleep(500);
    int file = write_files[log][index] = open_segment(log, index, write_mode);
    read_files[log][index] = open_segment(log, index, read_mode);
    if (!strcmp(space, "fallocate")) check(!fallocate(file, 0, 0, SEGMENT), "fallocate");
    for (long offset = lseek(file, 0, SEEK_END); offset < SEGMENT; offset += 1 << 20)
      check(pwrite(file, zeros, 1 << 20, offset) > 0, "pwrite");
    check(!fdatasync(file), "fdatasync");
    prepared[log]++;
  }
  return NULL;
}

static void *write_log(void *argument) {
  long log = (long)argument;
  int *batch = aligned_alloc(4096, BATCH);
  for (int index = 0; index < BATCH / 4; index++) batch[index] = rand();
  while (get_time() < end_time) {
    int index = positions[log] / SEGMENT % segment_count;
    if (index >= prepared[log]) { usleep(200); continue; }
    double write_time = get_time();
    check(pwrite(write_files[log][index], batch, BATCH, positions[log] % SEGMENT) > 0, "pwrite");
    check(!fdatasync(write_files[log][index]), "fdatasync");
    slow_syncs += get_time() - write_time > 0.05;
    positions[log] += BATCH;
  }
  return NULL;
}

static void *read_log(void *argument) {
  long log = (long)argument % LOGS;
  unsigned seed = (long)argument;
  char *buffer = aligned_alloc(4096, 8192);
  for (long count = 0; get_time() < end_time; count++) {
    if (count > (get_time() - start_time) * 160000 / (LOGS * READERS)) usleep(5000);
    long position = positions[log] / 2 + rand_r(&seed) % (2 * SEGMENT);
    long offset = position % (SEGMENT - 8192), length = 2560;
    if (!strcmp(read_mode, "direct")) length = (offset % 4096 + 6655) & -4096, offset &= -4096;
    check(pread(read_files[log][position / SEGMENT % segment_count], buffer, length, offset) > 0, "pread");
    read_count++;
  }
  return NULL;
}

static double get_cpu_seconds(void) {
  struct rusage usage;
  getrusage(RUSAGE_SELF, &usage);
  return usage.ru_stime.tv_sec + usage.ru_stime.tv_usec / 1e6;
}

int main(int count, char **arguments) {
  check(count == 7 && atoi(arguments[5]) <= MAX_SEGMENTS, "arguments");
  directory = arguments[1], write_mode = arguments[2], read_mode = arguments[3];
  space = arguments[4], segment_count = atoi(arguments[5]);
  int seconds = atoi(arguments[6]), is_ring = !strcmp(space, "reuse"), thread_count = 0;
  pthread_t threads[LOGS * (READERS + 2)];
  end_time = get_time() + seconds;
  for (long log = 0; log < LOGS; log++) pthread_create(&threads[thread_count++], NULL, prepare_segments, (void *)log);
  while (is_ring && thread_count > 0) pthread_join(threads[--thread_count], NULL);
  start_time = get_time(), end_time = start_time + seconds;
  double cpu_seconds = get_cpu_seconds();
  for (long log = 0; log < LOGS; log++) pthread_create(&threads[thread_count++], NULL, write_log, (void *)log);
  for (long index = 0; strcmp(read_mode, "none") && index < LOGS * READERS; index++)
    pthread_create(&threads[thread_count++], NULL, read_log, (void *)index);
  printf("w=%s r=%s %s %d: MB/s", write_mode, read_mode, space, segment_count);
  for (long step = 0, previous = 0; step < 4; step++) {
    usleep(seconds * 250000);
    long total = positions[0] + positions[1] + positions[2];
    printf(" %.0f", (total - previous) * 4e-6 / seconds);
    previous = total;
  }
  while (thread_count > 0) pthread_join(threads[--thread_count], NULL);
  printf(", reads/s %ld, cores %.2f, slow syncs %ld\n", read_count / seconds,
         (get_cpu_seconds() - cpu_seconds) / seconds, (long)slow_syncs);
}
