/* An LD_PRELOAD library that adds OFFSET_SECONDS to CLOCK_REALTIME. */
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

int clock_gettime(clockid_t clock, struct timespec *time) {
    int status = syscall(SYS_clock_gettime, clock, time);
    if (status == 0 && clock == CLOCK_REALTIME) time->tv_sec += OFFSET_SECONDS;
    return status;
}
