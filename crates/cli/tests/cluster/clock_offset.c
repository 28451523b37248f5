// Preloaded into a node, this puts its wall clock 100 days ahead.

#define _GNU_SOURCE
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

int clock_gettime(clockid_t clock_id, struct timespec *time) {
    int result = syscall(SYS_clock_gettime, clock_id, time);
    if (result == 0 && clock_id == CLOCK_REALTIME) time->tv_sec += 100 * 24 * 60 * 60;
    return result;
}
