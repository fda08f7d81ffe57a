/*
 * Disk faults for the files under the data directory: slow and failing syncs, a quota, and an undo
 * log of unsynced writes, which the Java class UndoLogs applies after a simulated power loss.
 *
 * Each file with unsynced writes has one undo log, named after its inode:
 *   synced_size:int64 (offset:int64 length:int64 overwritten_bytes)*
 */
#include "control.h"

#include <errno.h>
#include <fcntl.h>
#include <ftw.h>
#include <limits.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <sys/uio.h>
#include <time.h>
#include <unistd.h>

#include "disk.h"

enum { INODE_LOCK_COUNT = 1021, DIRECT_IO_ALIGNMENT = 4096, USAGE_REFRESH_MICROS = 20000 };

static pthread_mutex_t inode_locks[INODE_LOCK_COUNT] = {
    [0 ... INODE_LOCK_COUNT - 1] = PTHREAD_MUTEX_INITIALIZER};
static pthread_mutex_t usage_lock = PTHREAD_MUTEX_INITIALIZER;
static int64_t used_bytes;
static int64_t usage_time_micros;

static int64_t get_time_micros(void) {
  struct timespec now;
  clock_gettime(CLOCK_MONOTONIC, &now);
  return now.tv_sec * 1000000 + now.tv_nsec / 1000;
}

static int is_data_path(const char *path) {
  size_t length = strlen(tiller_data_directory);
  return strncmp(path, tiller_data_directory, length) == 0 &&
         (path[length] == '/' || path[length] == '\0');
}

static int is_data_file(int fd, struct stat *status) {
  if (fstat(fd, status) != 0 || !S_ISREG(status->st_mode)) {
    return 0;
  }
  char link[32];
  char path[PATH_MAX] = "";
  snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
  return readlink(link, path, sizeof path - 1) > 0 && is_data_path(path);
}

static int add_file_size(const char *path, const struct stat *status, int type) {
  (void)path;
  used_bytes += type == FTW_F ? status->st_size : 0;
  return 0;
}

/* Returns the bytes that were free, and deducts growth_bytes if they fit. */
static int64_t reserve_bytes(int64_t quota_bytes, int64_t growth_bytes) {
  pthread_mutex_lock(&usage_lock);
  if (get_time_micros() - usage_time_micros > USAGE_REFRESH_MICROS) {
    used_bytes = 0;
    ftw(tiller_data_directory, add_file_size, 8);
    usage_time_micros = get_time_micros();
  }
  int64_t free_bytes = quota_bytes > used_bytes ? quota_bytes - used_bytes : 0;
  used_bytes += growth_bytes <= free_bytes ? growth_bytes : 0;
  pthread_mutex_unlock(&usage_lock);
  return free_bytes;
}

static void format_undo_path(char path[PATH_MAX], const struct stat *status) {
  snprintf(path, PATH_MAX, "%s/%ju", tiller_undo_directory, (uintmax_t)status->st_ino);
}

static void append_to_undo_log(int undo_fd, const void *bytes, ssize_t length) {
  tiller_require(REAL(write)(undo_fd, bytes, length) == length, "writing an undo log");
}

static void record_undo(int fd, const struct stat *status, int64_t offset, int64_t length) {
  char path[PATH_MAX];
  format_undo_path(path, status);
  int64_t size = status->st_size;
  /* An empty file may reuse the inode of a deleted file that left an undo log. */
  int undo_fd = open(path, O_WRONLY | O_CREAT | (size == 0 ? O_TRUNC : 0), 0600);
  tiller_require(undo_fd >= 0, "opening an undo log");
  if (lseek(undo_fd, 0, SEEK_END) == 0) {
    append_to_undo_log(undo_fd, &size, sizeof size);
  }
  int64_t header[2] = {offset, offset + length <= size ? length : size - offset};
  if (header[1] > 0) {
    void *overwritten = NULL;
    tiller_require(!posix_memalign(&overwritten, DIRECT_IO_ALIGNMENT, length), "posix_memalign");
    tiller_require(pread(fd, overwritten, length, offset) == header[1], "reading old content");
    append_to_undo_log(undo_fd, header, sizeof header);
    append_to_undo_log(undo_fd, overwritten, header[1]);
    free(overwritten);
  }
  close(undo_fd);
}

ssize_t tiller_write_file(int fd, const struct iovec *buffers, int count, off_t offset) {
  int64_t quota_bytes = tiller_control->quota_bytes;
  struct stat status;
  if ((!quota_bytes && !tiller_control->record_unsynced_writes) || !is_data_file(fd, &status)) {
    return pwritev2(fd, buffers, count, offset, 0);
  }
  pthread_mutex_t *lock = &inode_locks[status.st_ino % INODE_LOCK_COUNT];
  pthread_mutex_lock(lock);
  fstat(fd, &status);
  int64_t start = offset != CURRENT_OFFSET ? offset : lseek(fd, 0, SEEK_CUR);
  if (fcntl(fd, F_GETFL) & O_APPEND) {
    start = status.st_size;
  }
  int64_t length = sum_lengths(buffers, count);
  int64_t growth_bytes = start + length - status.st_size;
  ssize_t result = -1;
  if (quota_bytes && growth_bytes > 0 && reserve_bytes(quota_bytes, growth_bytes) < growth_bytes) {
    errno = ENOSPC;
  } else {
    if (tiller_control->record_unsynced_writes) {
      record_undo(fd, &status, start, length);
    }
    result = pwritev2(fd, buffers, count, offset, 0);
  }
  pthread_mutex_unlock(lock);
  return result;
}

ssize_t pwrite(int fd, const void *bytes, size_t length, off_t offset) {
  return tiller_write_file(fd, &(struct iovec){(void *)bytes, length}, 1, offset);
}

ssize_t pwrite64(int fd, const void *bytes, size_t length, off64_t offset) {
  return pwrite(fd, bytes, length, offset);
}

int fallocate(int fd, int mode, off_t offset, off_t length) {
  int64_t quota_bytes = tiller_control->quota_bytes;
  struct stat status;
  if ((mode & FALLOC_FL_KEEP_SIZE) || !is_data_file(fd, &status)) {
    return REAL(fallocate)(fd, mode, offset, length);
  }
  int64_t growth_bytes = offset + length - status.st_size;
  if (quota_bytes && growth_bytes > 0 && reserve_bytes(quota_bytes, growth_bytes) < growth_bytes) {
    errno = ENOSPC;
    return -1;
  }
  if (tiller_control->record_unsynced_writes) {
    record_undo(fd, &status, status.st_size, 0);
  }
  return REAL(fallocate)(fd, mode, offset, length);
}

static int sync_file(int fd, int (*sync_function)(int)) {
  struct stat status;
  if (!is_data_file(fd, &status)) {
    return sync_function(fd);
  }
  if (tiller_control->fail_syncs) {
    errno = EIO;
    return -1;
  }
  int64_t start_micros = get_time_micros();
  pthread_mutex_t *lock = &inode_locks[status.st_ino % INODE_LOCK_COUNT];
  pthread_mutex_lock(lock);
  int result = sync_function(fd);
  if (result == 0) {
    int64_t delay_micros = start_micros + tiller_control->min_sync_micros - get_time_micros();
    if (delay_micros > 0) {
      usleep(delay_micros);
    }
    if (tiller_control->record_unsynced_writes) {
      char path[PATH_MAX];
      format_undo_path(path, &status);
      unlink(path);
    }
  }
  pthread_mutex_unlock(lock);
  return result;
}

int fsync(int fd) { return sync_file(fd, REAL(fsync)); }

int fdatasync(int fd) { return sync_file(fd, REAL(fdatasync)); }

int statvfs64(const char *path, struct statvfs64 *volume) {
  int result = REAL(statvfs64)(path, volume);
  int64_t quota_bytes = tiller_control->quota_bytes;
  char resolved[PATH_MAX];
  if (result == 0 && quota_bytes && realpath(path, resolved) && is_data_path(resolved)) {
    volume->f_blocks = quota_bytes / volume->f_frsize;
    volume->f_bfree = volume->f_bavail = reserve_bytes(quota_bytes, 0) / volume->f_frsize;
  }
  return result;
}

_Static_assert(sizeof(struct statvfs) == sizeof(struct statvfs64), "requires a 64-bit system");

int statvfs(const char *path, struct statvfs *volume) {
  return statvfs64(path, (struct statvfs64 *)volume);
}
