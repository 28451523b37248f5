// Preloaded into a node, this puts its wall clock 100 days ahead: with $TPIR_TRIGGER_FILE, only while that file exists.

#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

int clock_gettime(clockid_t clock_id, struct timespec *time) {
    int result = syscall(SYS_clock_gettime, clock_id, time);
    if (result || clock_id != CLOCK_REALTIME) return result;
    const char *trigger_file = getenv("TPIR_TRIGGER_FILE");
    if (!trigger_file || access(trigger_file, F_OK) == 0) time->tv_sec += 100 * 24 * 60 * 60;
    return result;
}
