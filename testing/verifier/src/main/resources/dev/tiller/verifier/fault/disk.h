/* The write path that files share with sockets. */
#ifndef TILLER_DISK_H
#define TILLER_DISK_H

#include <sys/uio.h>

enum { CURRENT_OFFSET = -1 };

/* Writes like pwritev2, and applies the disk faults if fd is a file under the data directory. */
ssize_t tiller_write_file(int fd, const struct iovec *buffers, int count, off_t offset);

static inline ssize_t sum_lengths(const struct iovec *buffers, int count) {
  ssize_t length = 0;
  for (int index = 0; index < count; index++) {
    length += buffers[index].iov_len;
  }
  return length;
}

#endif
