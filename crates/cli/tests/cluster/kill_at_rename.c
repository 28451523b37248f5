// Preloaded into tpir. Kills the process before rename number $TPIR_TEST_RENAME_NUMBER, counting from 1.

#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>

int rename(const char *source, const char *target) {
    static int rename_count;
    if (++rename_count == atoi(getenv("TPIR_TEST_RENAME_NUMBER"))) raise(SIGKILL);
    return renameat(AT_FDCWD, source, AT_FDCWD, target);
}
