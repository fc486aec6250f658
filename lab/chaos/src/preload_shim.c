// Preloaded into the processes of a chaos run. It moves their wall clock and fills their disk, as
// a small shared file tells it to, and counts there how often that made a difference.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <time.h>
#include <unistd.h>

// The order of `ShimVariable` in preload_shim.rs.
enum { SKEW_S, SKEWED_READS, DISK_FULL, REFUSED_WRITES, VARIABLES };

static int64_t unset[VARIABLES];
static volatile int64_t *variables = unset;
static int (*real_clock_gettime)(clockid_t, struct timespec *);

__attribute__((constructor)) static void attach(void) {
    real_clock_gettime = dlsym(RTLD_NEXT, "clock_gettime");
    const char *path = getenv("TIDEMARK_SHIM_VARIABLES");
    int file = path ? open(path, O_RDWR) : -1;
    void *shared = mmap(NULL, sizeof unset, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    if (shared != MAP_FAILED) variables = shared;
    if (file >= 0) close(file);
}

int clock_gettime(clockid_t clock, struct timespec *now) {
    if (!real_clock_gettime) return syscall(SYS_clock_gettime, clock, now);
    int result = real_clock_gettime(clock, now);
    if ((clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE) && variables[SKEW_S]) {
        now->tv_sec += variables[SKEW_S];
        variables[SKEWED_READS]++;
    }
    return result;
}

// The process's log is not on the disk that fills.
static int refused(int file) {
    struct stat status;
    if (!variables[DISK_FULL] || file <= STDERR_FILENO) return 0;
    if (fstat(file, &status) || !S_ISREG(status.st_mode)) return 0;
    variables[REFUSED_WRITES]++;
    errno = ENOSPC;
    return 1;
}

ssize_t write(int file, const void *bytes, size_t len) {
    return refused(file) ? -1 : syscall(SYS_write, file, bytes, len);
}

ssize_t writev(int file, const struct iovec *parts, int count) {
    return refused(file) ? -1 : syscall(SYS_writev, file, parts, count);
}

ssize_t pwrite64(int file, const void *bytes, size_t len, off64_t position) {
    return refused(file) ? -1 : syscall(SYS_pwrite64, file, bytes, len, position);
}
