// Extends the fault harness's power_loss.c: the process is killed before step number $TPIR_CRASH_STEP, counting from 1.
// A step is an fsync, or the creation, renaming or removal of a directory or a directory entry.

#define _GNU_SOURCE
#include <dlfcn.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdio.h>
#include <unistd.h>

static int rename_without_step(const char *source, const char *target) {
    return ((int (*)(const char *, const char *))dlsym(RTLD_NEXT, "rename"))(source, target);
}

#define fsync tracked_fsync
#define fdatasync tracked_fdatasync
#define rename rename_without_step
#include "../../../../testing/harness/src/fault/power_loss.c"
#undef fsync
#undef fdatasync
#undef rename

static void count_step(void) {
    static atomic_int step_count;
    if (++step_count == atoi(getenv("TPIR_CRASH_STEP"))) raise(SIGKILL);
}

int fsync(int descriptor) {
    count_step();
    return tracked_fsync(descriptor);
}

int fdatasync(int descriptor) {
    count_step();
    return tracked_fdatasync(descriptor);
}

int rename(const char *source, const char *target) {
    count_step();
    return rename_without_step(source, target);
}

int mkdir(const char *path, mode_t mode) {
    count_step();
    return mkdirat(AT_FDCWD, path, mode);
}

int unlinkat(int directory, const char *path, int flags) {
    count_step();
    return syscall(SYS_unlinkat, directory, path, flags);
}
