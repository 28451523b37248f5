// Preloaded into a node, this fails positional reads of the first sector of the inode $UNREADABLE_INODE with EIO.
// Without that variable, it does so for every file.

#define _GNU_SOURCE
#include <errno.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

ssize_t pread64(int fd, void *buffer, size_t count, off64_t offset) {
    struct stat status;
    const char *inode = getenv("UNREADABLE_INODE");
    if (offset < 512 && fstat(fd, &status) == 0 && (!inode || status.st_ino == strtoull(inode, NULL, 10))) {
        errno = EIO;
        return -1;
    }
    return syscall(SYS_pread64, fd, buffer, count, offset);
}
