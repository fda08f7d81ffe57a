/* State shared by the fault injection library and the Java class FaultInjector. */
#ifndef TILLER_CONTROL_H
#define TILLER_CONTROL_H

#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdint.h>

/* Resolves the C library's implementation of an interposed function. */
#define REAL(name)                                \
  ({                                              \
    static __typeof__(name) *_Atomic function;    \
    if (!function) {                              \
      function = dlsym(RTLD_NEXT, #name);         \
    }                                             \
    (__typeof__(name) *)function;                 \
  })

enum { DROP_INBOUND = 1, DROP_OUTBOUND = 2 };

/* The layout of the memory-mapped control file. Zero disables each fault. */
struct control {
  int64_t broker_port;
  int64_t record_unsynced_writes;
  int64_t min_sync_micros;
  int64_t fail_syncs;
  int64_t quota_bytes;
  /* Indexed by the peer broker's port. Index 0 stands for all clients. */
  uint8_t drop_flags[65536];
};

extern const volatile struct control *tiller_control;
extern const char *tiller_data_directory;
extern const char *tiller_undo_directory;

/* Aborts unless condition holds, because a fault that is silently not injected proves nothing. */
void tiller_require(int condition, const char *operation);

#endif
