/* Maps the control file when the library is loaded. */
#include "control.h"

#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <unistd.h>

static struct control no_faults;

const volatile struct control *tiller_control = &no_faults;
const char *tiller_data_directory;
const char *tiller_undo_directory;

void tiller_require(int condition, const char *operation) {
  if (!condition) {
    fprintf(stderr, "fault injection: %s failed: %m\n", operation);
    abort();
  }
}

__attribute__((constructor)) static void map_control_file(void) {
  const char *path = getenv("FAULT_CONTROL_FILE");
  tiller_data_directory = getenv("FAULT_DATA_DIRECTORY");
  tiller_undo_directory = getenv("FAULT_UNDO_DIRECTORY");
  tiller_require(path && tiller_data_directory && tiller_undo_directory, "getenv");
  int fd = open(path, O_RDONLY);
  void *mapping = mmap(NULL, sizeof(struct control), PROT_READ, MAP_SHARED, fd, 0);
  tiller_require(mapping != MAP_FAILED, "mapping the control file");
  close(fd);
  tiller_control = mapping;
}
