// Preloaded into a node by power_loss.rs. Each fsync of a regular file also saves the file's contents as
// $TPIR_DURABLE_DIRECTORY/<inode>, and that of a directory its entries. If that fails, so does the fsync.

#define _GNU_SOURCE
#include <dirent.h>
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/sendfile.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

// Writes a line "<inode> <name>" for each entry to <inode>.entries.
static int save_entries(int descriptor, const char *directory, unsigned long long inode) {
    // Without it, an older listing could replace a newer one.
    static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
    char listing_path[PATH_MAX], temporary_path[PATH_MAX];
    snprintf(listing_path, PATH_MAX, "%s/%llu.entries", directory, inode);
    snprintf(temporary_path, PATH_MAX, "%s/%d.tmp", directory, gettid());
    DIR *entries = fdopendir(openat(descriptor, ".", O_RDONLY));
    FILE *listing = fopen(temporary_path, "w");
    if (entries == NULL || listing == NULL) return -1;

    pthread_mutex_lock(&mutex);
    struct stat status;
    for (struct dirent *entry; (entry = readdir(entries)) != NULL;) {
        if (fstatat(descriptor, entry->d_name, &status, 0) != 0) continue;
        fprintf(listing, "%llu %s\n", (unsigned long long)status.st_ino, entry->d_name);
    }
    closedir(entries);
    int result = fclose(listing) == 0 ? rename(temporary_path, listing_path) : -1;
    pthread_mutex_unlock(&mutex);
    return result;
}

static int save_contents(int descriptor) {
    const char *directory = getenv("TPIR_DURABLE_DIRECTORY");
    struct stat status;
    if (directory == NULL || fstat(descriptor, &status) != 0) return 0;
    if (S_ISDIR(status.st_mode)) return save_entries(descriptor, directory, status.st_ino);
    if (!S_ISREG(status.st_mode)) return 0;

    char source_path[PATH_MAX], copy_path[PATH_MAX], temporary_path[PATH_MAX], link_path[PATH_MAX];
    unsigned long long inode = status.st_ino;
    snprintf(source_path, PATH_MAX, "/proc/self/fd/%d", descriptor);
    snprintf(copy_path, PATH_MAX, "%s/%llu", directory, inode);
    snprintf(temporary_path, PATH_MAX, "%s/%d.tmp", directory, gettid());
    snprintf(link_path, PATH_MAX, "%s/%llu.link", directory, inode);

    // The hard link keeps the inode number from being reused. A deleted file cannot be linked and needs no copy.
    if (linkat(AT_FDCWD, source_path, AT_FDCWD, link_path, AT_SYMLINK_FOLLOW) != 0 && errno != EEXIST) {
        return errno == ENOENT ? 0 : -1;
    }
    int source = open(source_path, O_RDONLY);
    int copy = open(temporary_path, O_WRONLY | O_CREAT | O_TRUNC, 0600);
    ssize_t byte_count;
    do byte_count = sendfile(copy, source, NULL, 1 << 30);
    while (byte_count > 0);
    close(source);
    close(copy);
    return byte_count == 0 ? rename(temporary_path, copy_path) : -1;
}

int fsync(int descriptor) {
    return syscall(SYS_fsync, descriptor) == 0 ? save_contents(descriptor) : -1;
}

int fdatasync(int descriptor) {
    return syscall(SYS_fdatasync, descriptor) == 0 ? save_contents(descriptor) : -1;
}
