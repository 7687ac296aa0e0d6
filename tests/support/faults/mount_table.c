// Shows a process and its children the file MOUNT_TABLE in the place of their table of mounts.

#define _GNU_SOURCE
#include <fcntl.h>
#include <stdarg.h>
#include <stdlib.h>
#include <string.h>

int open64(const char *path, int flags, ...) {
    va_list rest;
    va_start(rest, flags);
    int mode = va_arg(rest, int);
    va_end(rest);
    if (!strcmp(path, "/proc/self/mounts")) path = getenv("MOUNT_TABLE");
    return openat64(AT_FDCWD, path, flags, mode);
}
