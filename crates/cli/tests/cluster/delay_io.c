// Preloaded into a node. Delays each fsync of a file whose path ends in $TPIR_SLOW_FILE by $TPIR_DELAY_MS.
// With $TPIR_TRIGGER_FILE, it delays reads too, but only while that file exists, and skips the first such call.
#define _GNU_SOURCE
#include <limits.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

static atomic_int triggered_count;

static void delay_io(int descriptor) {
  char link[64], path[PATH_MAX];
  snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
  const char *suffix = getenv("TPIR_SLOW_FILE"), *trigger_file = getenv("TPIR_TRIGGER_FILE");
  ssize_t offset = readlink(link, path, sizeof path) - (ssize_t)strlen(suffix);
  if (offset < 0 || memcmp(path + offset, suffix, strlen(suffix)) != 0) return;
  if (trigger_file && (access(trigger_file, F_OK) != 0 || atomic_fetch_add(&triggered_count, 1) == 0)) return;
  usleep(atoi(getenv("TPIR_DELAY_MS")) * 1000);
}

int fsync(int descriptor) {
  delay_io(descriptor);
  return syscall(SYS_fsync, descriptor);
}

int fdatasync(int descriptor) {
  delay_io(descriptor);
  return syscall(SYS_fdatasync, descriptor);
}

ssize_t pread64(int descriptor, void *buffer, size_t byte_count, off_t offset) {
  if (getenv("TPIR_TRIGGER_FILE")) delay_io(descriptor);
  return syscall(SYS_pread64, descriptor, buffer, byte_count, offset);
}
