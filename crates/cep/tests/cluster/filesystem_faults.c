// A preloaded library that makes a local directory fail like a network file system.
//
// It affects the regular files whose path contains FAULT_PATH. Their writes reach the server in the
// call named FAULT_CALL, "close" or "fsync". The FAULT_INDEX-th such call, from 0, that has something
// to write fails with EDQUOT, loses the file's content, and creates the file FAULT_MARKER.
//
// FLOCK_RESULT and FCNTL_RESULT replace the result of a lock call by that errno, or by success if it is
// 0. With FLOCK_RESULT=emulated, an own flock conflicts with a later fcntl lock, as it may on SMB.

#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <pthread.h>
#include <stdarg.h>
#include <stdbool.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#define MAX_FLUSH_COUNT 1024

static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
// The state of the file at each call that had something to write.
static struct stat flushes[MAX_FLUSH_COUNT];
static int flush_count;

static bool has_value(const char *variable, const char *expected) {
    const char *value = getenv(variable);
    return value && strcmp(value, expected) == 0;
}

// Returns whether `descriptor` is an affected file, and stores its `path`.
static bool is_affected(int descriptor, char path[PATH_MAX]) {
    char link[64];
    struct stat status;
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    ssize_t length = readlink(link, path, PATH_MAX - 1);
    path[length < 0 ? 0 : length] = 0;
    return strstr(path, getenv("FAULT_PATH")) && fstat(descriptor, &status) == 0 &&
           S_ISREG(status.st_mode);
}

// Returns the index of the flush of a file with `status`, or -1 if it has no new writes.
static int record_flush(const struct stat *status) {
    pthread_mutex_lock(&mutex);
    bool is_dirty = status->st_blocks > 0 && flush_count < MAX_FLUSH_COUNT;
    for (int index = 0; index < flush_count; index++) {
        is_dirty &= flushes[index].st_ino != status->st_ino ||
                    memcmp(&flushes[index].st_mtim, &status->st_mtim, sizeof status->st_mtim);
    }
    int index = is_dirty ? flush_count++ : -1;
    if (is_dirty) {
        flushes[index] = *status;
    }
    pthread_mutex_unlock(&mutex);
    return index;
}

static int run_call(const char *name, long number, int descriptor) {
    char path[PATH_MAX];
    struct stat status;
    bool fails = has_value("FAULT_CALL", name) && is_affected(descriptor, path) &&
                 stat(path, &status) == 0 && record_flush(&status) == atoi(getenv("FAULT_INDEX"));
    int result = syscall(number, descriptor);
    if (!fails) {
        return result;
    }
    if (truncate(path, 0) || truncate(path, status.st_size) ||
        mknod(getenv("FAULT_MARKER"), S_IFREG | 0600, 0)) {
        abort();
    }
    errno = EDQUOT;
    return -1;
}

int close(int descriptor) { return run_call("close", SYS_close, descriptor); }

int fsync(int descriptor) { return run_call("fsync", SYS_fsync, descriptor); }

int fdatasync(int descriptor) { return run_call("fsync", SYS_fdatasync, descriptor); }

// The descriptor that holds an emulated flock.
static _Thread_local int emulated_descriptor = -1;

static int return_errno(int value) {
    errno = value;
    return value ? -1 : 0;
}

int flock(int descriptor, int operation) {
    char path[PATH_MAX];
    if (!getenv("FLOCK_RESULT") || !is_affected(descriptor, path)) {
        return syscall(SYS_flock, descriptor, operation);
    }
    if (has_value("FLOCK_RESULT", "emulated")) {
        emulated_descriptor = operation & LOCK_UN ? -1 : descriptor;
        return 0;
    }
    return return_errno(atoi(getenv("FLOCK_RESULT")));
}

int fcntl(int descriptor, int command, ...) {
    char path[PATH_MAX];
    va_list arguments;
    va_start(arguments, command);
    struct flock *lock = va_arg(arguments, struct flock *);
    va_end(arguments);
    if (command == F_OFD_SETLK && is_affected(descriptor, path)) {
        if (getenv("FCNTL_RESULT")) {
            return return_errno(atoi(getenv("FCNTL_RESULT")));
        }
        if (descriptor == emulated_descriptor && lock->l_type == F_WRLCK) {
            return return_errno(EACCES);
        }
    }
    return syscall(SYS_fcntl, descriptor, command, lock);
}
