/* An LD_PRELOAD library that changes the clocks of a node and stalls its urgent copies, as machine.py requests. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <sched.h>
#include <stdarg.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

#define NANOSECONDS_PER_SECOND 1000000000

struct clock_error {
    int64_t origin_ns, offset_ns, drift_percent;
};

static struct control {
    _Atomic int64_t sequence; /* Odd while the clock errors change. */
    _Atomic int64_t are_imports_stalled;
    volatile struct clock_error monotonic, wall;
} *control;

static int (*read_real_clock)(clockid_t, struct timespec *);

__attribute__((constructor)) static void map_control_file(int argument_count, char **arguments) {
    read_real_clock = dlsym(RTLD_NEXT, "clock_gettime");
    for (int index = 1; index < argument_count; index++) {
        if (strcmp(arguments[index - 1], "--fault-file") != 0) continue;
        char *path;
        if (asprintf(&path, "%s.machine", arguments[index]) < 0) abort();
        int file = open(path, O_RDWR | O_CREAT | O_CLOEXEC, 0600);
        if (file < 0 || ftruncate(file, sizeof *control) != 0) abort();
        control = mmap(NULL, sizeof *control, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    }
}

/* CLOCK_MONOTONIC stays correct, because the kernel compares it with absolute timeouts. Leases use CLOCK_BOOTTIME. */
int clock_gettime(clockid_t clock, struct timespec *time) {
    if (!read_real_clock) return syscall(SYS_clock_gettime, clock, time);
    if (!control || (clock != CLOCK_BOOTTIME && clock != CLOCK_REALTIME)) return read_real_clock(clock, time);
    for (;; sched_yield()) {
        int64_t sequence = control->sequence;
        struct clock_error error = clock == CLOCK_BOOTTIME ? control->monotonic : control->wall;
        read_real_clock(clock, time);
        if (sequence % 2 == 1 || sequence != control->sequence) continue;
        int64_t now_ns = time->tv_sec * NANOSECONDS_PER_SECOND + time->tv_nsec;
        now_ns += error.offset_ns + (now_ns - error.origin_ns) * error.drift_percent / 100;
        *time = (struct timespec){now_ns / NANOSECONDS_PER_SECOND, now_ns % NANOSECONDS_PER_SECOND};
        return 0;
    }
}

static int is_urgent_import(const char *path) {
    char thread_name[16];
    prctl(PR_GET_NAME, thread_name);
    return strstr(thread_name, "urgent-copy") && strstr(path, "/engine/import.");
}

int open64(const char *path, int flags, ...) {
    va_list arguments;
    va_start(arguments, flags);
    int mode = va_arg(arguments, int);
    va_end(arguments);
    while (control && control->are_imports_stalled && is_urgent_import(path)) usleep(1000);
    return syscall(SYS_openat, AT_FDCWD, path, flags, mode);
}

int open(const char *path, int flags, ...) __attribute__((alias("open64")));
