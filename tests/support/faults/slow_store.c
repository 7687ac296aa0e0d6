// Preloaded into a node, limits how fast it reads the files under SLOW_STORE_FOLDER, and counts
// those bytes in the file SLOW_STORE_METER, which all nodes share. With SLOW_STORE_IS_SHARED, the
// limit is on all nodes together.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <limits.h>
#include <stdatomic.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>

// How much of an idle moment may be made up for, so that a late wake-up costs no bandwidth.
#define BURST_S 0.02

static ssize_t (*real_pread)(int, void *, size_t, off64_t);
static const char *folder;
static double bytes_per_s;
static struct {
    _Atomic uint64_t bytes;
    _Atomic double free_at_s;
} *meter;
// When the link will have served all that has been asked of it.
static _Atomic double own_free_at_s, *free_at_s = &own_free_at_s;

__attribute__((constructor)) static void set_up(void) {
    real_pread = dlsym(RTLD_NEXT, "pread64");
    folder = getenv("SLOW_STORE_FOLDER");
    bytes_per_s = atof(getenv("SLOW_STORE_BYTES_PER_S"));
    int file = open(getenv("SLOW_STORE_METER"), O_RDWR);
    meter = mmap(NULL, sizeof *meter, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    close(file);
    if (getenv("SLOW_STORE_IS_SHARED")) free_at_s = &meter->free_at_s;
}

static void wait_for(size_t bytes) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    double now_s = now.tv_sec + now.tv_nsec / 1e9;
    double before_s = *free_at_s, after_s;
    do {
        after_s = (before_s > now_s - BURST_S ? before_s : now_s - BURST_S) + bytes / bytes_per_s;
    } while (!atomic_compare_exchange_weak(free_at_s, &before_s, after_s));
    if (after_s > now_s) usleep((after_s - now_s) * 1e6);
}

ssize_t pread64(int descriptor, void *into, size_t bytes, off64_t at) {
    char link[32], path[PATH_MAX] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    if (readlink(link, path, sizeof path - 1) > 0 && !strncmp(path, folder, strlen(folder))) {
        wait_for(bytes);
        meter->bytes += bytes;
    }
    return real_pread(descriptor, into, bytes, at);
}
