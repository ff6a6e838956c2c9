/* An LD_PRELOAD library that makes system calls fail. A macro selects the failure. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdio.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

#ifdef BAD_SECTOR
/* The middle byte of each table of at least 64 KiB cannot be read. */
static int has_bad_sector(int descriptor, size_t count, off_t offset) {
    char link[32], path[4096] = {0};
    struct stat status;
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    if (readlink(link, path, sizeof path - 1) > 0 && strstr(path, ".sst") && fstat(descriptor, &status) == 0
        && status.st_size >= 65536 && offset <= status.st_size / 2 && status.st_size / 2 < offset + (off_t)count) {
        errno = EIO;
        return 1;
    }
    return 0;
}

ssize_t pread(int descriptor, void *buffer, size_t count, off_t offset) {
    return has_bad_sector(descriptor, count, offset) ? -1 : syscall(SYS_pread64, descriptor, buffer, count, offset);
}

ssize_t pread64(int descriptor, void *buffer, size_t count, off_t offset) {
    return pread(descriptor, buffer, count, offset);
}

ssize_t preadv2(int descriptor, const struct iovec *vectors, int count, off_t offset, int flags) {
    if (has_bad_sector(descriptor, vectors->iov_len, offset)) return -1;
    return syscall(SYS_preadv2, descriptor, vectors, (long)count, offset, 0L, (long)flags);
}
#endif

#ifdef BUSY_RING
/* Of every four calls of io_uring_enter, one succeeds. The assembler name avoids the variadic declaration. */
long call_system(long number, long a, long b, long c, long d, long e, long f) __asm__("syscall");
long call_system(long number, long a, long b, long c, long d, long e, long f) {
    static long (*call_library)(long, ...);
    static int call_count;
    if (number == SYS_io_uring_enter && ++call_count % 4 != 0) {
        errno = call_count % 2 ? EAGAIN : EINTR;
        return -1;
    }
    if (!call_library) call_library = dlsym(RTLD_NEXT, "syscall");
    return call_library(number, a, b, c, d, e, f);
}
#endif
