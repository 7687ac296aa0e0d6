// Preloaded into a node, makes the files under BAD_DISK_FOLDER slow, full or read-only.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <pthread.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

#define REAL(name) ((__typeof__(&name))dlsym(RTLD_NEXT, #name))

static int strikes(const char *fault, const char *path) {
    const char *folder = getenv("BAD_DISK_FOLDER");
    if (strcmp(fault, getenv("BAD_DISK_FAULT")) || strncmp(path, folder, strlen(folder))) return 0;
    REAL(mkdir)(getenv("BAD_DISK_WITNESS"), 0700);
    return 1;
}

static int refuses_to_create(const char *path) {
    if (!strikes("read-only", path)) return 0;
    errno = EROFS;
    return 1;
}

static int find_path(int descriptor, char path[PATH_MAX]) {
    char link[32];
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    return readlink(link, path, PATH_MAX - 1) >= 0;
}

static int refuses_to_write(int descriptor, size_t bytes) {
    static pthread_mutex_t head = PTHREAD_MUTEX_INITIALIZER;
    char path[PATH_MAX] = {0};
    if (!find_path(descriptor, path)) return 0;
    while (strikes("hung-writes", path)) sleep(1);
    if (strikes("slow", path)) {
        pthread_mutex_lock(&head);
        usleep(bytes * 1e6 / atof(getenv("BAD_DISK_BYTES_PER_S")));
        pthread_mutex_unlock(&head);
    }
    static _Atomic int large_writes;
    int is_full_once = bytes >= 1 << 20 && strikes("full-once", path) && !large_writes++;
    if (!strikes("full", path) && !is_full_once) return 0;
    errno = ENOSPC;
    return 1;
}

ssize_t write(int descriptor, const void *data, size_t bytes) {
    return refuses_to_write(descriptor, bytes) ? -1 : REAL(write)(descriptor, data, bytes);
}

ssize_t pwrite64(int descriptor, const void *data, size_t bytes, off64_t at) {
    return refuses_to_write(descriptor, bytes) ? -1 : REAL(pwrite64)(descriptor, data, bytes, at);
}

// An overlong read makes Rust's standard library panic. A fatal one stands for a crash in C code.
ssize_t pread64(int descriptor, void *data, size_t bytes, off64_t at) {
    char path[PATH_MAX] = {0};
    if (find_path(descriptor, path) && strikes("overlong-reads", path)) return bytes + 1;
    if (strikes("fatal-reads", path)) abort();
    while (strikes("hung-reads", path)) pause();
    if (!access(getenv("BAD_DISK_WITNESS"), F_OK) && strikes("later-failing-reads", path)) {
        errno = EIO;
        return -1;
    }
    return REAL(pread64)(descriptor, data, bytes, at);
}

ssize_t read(int descriptor, void *data, size_t bytes) {
    char path[PATH_MAX] = {0};
    int may_hang = !strcmp("hung-reads", getenv("BAD_DISK_FAULT")) && find_path(descriptor, path);
    while (may_hang && strikes("hung-reads", path)) pause();
    return REAL(read)(descriptor, data, bytes);
}

int mkdir(const char *path, mode_t mode) {
    return refuses_to_create(path) ? -1 : REAL(mkdir)(path, mode);
}

int open64(const char *path, int flags, ...) {
    va_list rest;
    va_start(rest, flags);
    mode_t mode = va_arg(rest, mode_t);
    va_end(rest);
    return (flags & O_CREAT) && refuses_to_create(path) ? -1 : REAL(open64)(path, flags, mode);
}

ssize_t readlink(const char *path, char *target, size_t bytes) {
    while (strikes("hung-lookups", path)) sleep(1);
    return REAL(readlink)(path, target, bytes);
}
