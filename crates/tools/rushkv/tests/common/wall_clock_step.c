/* An LD_PRELOAD library that adds the size of the file CLOCK_STEP_PATH, as seconds, to CLOCK_REALTIME. */
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

int clock_gettime(clockid_t clock, struct timespec *time) {
    struct stat file;
    const char *path = clock == CLOCK_REALTIME ? getenv("CLOCK_STEP_PATH") : NULL;
    off_t step_seconds = path && stat(path, &file) == 0 ? file.st_size : 0;
    int status = syscall(SYS_clock_gettime, clock, time);
    if (status == 0) time->tv_sec += step_seconds;
    return status;
}
