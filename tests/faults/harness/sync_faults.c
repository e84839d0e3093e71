// A preloaded library that kills its process before a sync or a rename, or omits syncs.
//
// Each such call decrements a counter, and the call that takes it from 1 to 0 is never made. All
// processes share the counter in the file CRASH_COUNTER_PATH. Without that variable, each has its
// own, which starts at CRASH_INDEX. A sync of a path that matches the extended regular expression
// OMITTED_SYNC does nothing.

#define _GNU_SOURCE
#include <fcntl.h>
#include <limits.h>
#include <regex.h>
#include <signal.h>
#include <stdbool.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

static int own_counter, *counter = &own_counter;
static regex_t omitted_paths;
static bool omits_syncs;

__attribute__((constructor)) static void read_environment(void) {
    const char *path = getenv("CRASH_COUNTER_PATH"), *index = getenv("CRASH_INDEX");
    own_counter = index ? atoi(index) : 0;
    if (path) {
        int descriptor = open(path, O_RDWR | O_CLOEXEC);
        counter = mmap(NULL, sizeof *counter, PROT_READ | PROT_WRITE, MAP_SHARED, descriptor, 0);
        if (counter == MAP_FAILED) abort();
        close(descriptor);
    }
    const char *pattern = getenv("OMITTED_SYNC");
    omits_syncs = pattern != NULL;
    if (pattern && regcomp(&omitted_paths, pattern, REG_EXTENDED | REG_NOSUB)) abort();
}

static void count_call(const char *name, const char *path) {
    if (__atomic_sub_fetch(counter, 1, __ATOMIC_SEQ_CST) == 0) {
        dprintf(STDERR_FILENO, "injected crash before %s of %s\n", name, path);
        kill(getpid(), SIGKILL);
        pause();
    }
}

static int run_sync(long number, int descriptor) {
    char link[64], path[PATH_MAX] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    if (readlink(link, path, sizeof path - 1) < 0) abort();
    count_call("sync", path);
    if (omits_syncs && regexec(&omitted_paths, path, 0, NULL, 0) == 0) return 0;
    return syscall(number, descriptor);
}

int fsync(int descriptor) { return run_sync(SYS_fsync, descriptor); }

int fdatasync(int descriptor) { return run_sync(SYS_fdatasync, descriptor); }

int rename(const char *source, const char *target) {
    count_call("rename", source);
    return renameat(AT_FDCWD, source, AT_FDCWD, target);
}
