// Preloaded into a node, limits how fast it reads the files under SLOW_STORE_FOLDER, and counts
// those bytes in the file SLOW_STORE_METER, which all nodes share.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <limits.h>
#include <pthread.h>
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
static _Atomic uint64_t *meter;

__attribute__((constructor)) static void set_up(void) {
    real_pread = dlsym(RTLD_NEXT, "pread64");
    folder = getenv("SLOW_STORE_FOLDER");
    bytes_per_s = atof(getenv("SLOW_STORE_BYTES_PER_S"));
    int file = open(getenv("SLOW_STORE_METER"), O_RDWR);
    meter = mmap(NULL, sizeof *meter, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    close(file);
}

static void wait_for(size_t bytes) {
    static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;
    static double free_at_s;
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    double now_s = now.tv_sec + now.tv_nsec / 1e9;
    pthread_mutex_lock(&lock);
    if (free_at_s < now_s - BURST_S) free_at_s = now_s - BURST_S;
    double wait_s = (free_at_s += bytes / bytes_per_s) - now_s;
    pthread_mutex_unlock(&lock);
    if (wait_s > 0) usleep(wait_s * 1e6);
}

ssize_t pread64(int descriptor, void *into, size_t bytes, off64_t at) {
    char link[32], path[PATH_MAX] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    if (readlink(link, path, sizeof path - 1) > 0 && !strncmp(path, folder, strlen(folder))) {
        wait_for(bytes);
        *meter += bytes;
    }
    return real_pread(descriptor, into, bytes, at);
}
