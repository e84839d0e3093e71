// A preloaded library that imitates the thread limit: `pthread_create` fails if the process has
// THREAD_LIMIT threads already, if the file THREAD_LIMIT_MARKER exists, or after THREAD_START_LIMIT calls.

#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <pthread.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <unistd.h>

int pthread_create(pthread_t *thread, const pthread_attr_t *attributes, void *(*start)(void *),
                   void *argument) {
    const char *limit = getenv("THREAD_LIMIT"), *marker = getenv("THREAD_LIMIT_MARKER");
    struct stat tasks;
    // The directory has two links, and one for each thread.
    if (limit && stat("/proc/self/task", &tasks) == 0 && (int)tasks.st_nlink - 2 >= atoi(limit)) {
        return EAGAIN;
    }
    if (marker && access(marker, F_OK) == 0) {
        return EAGAIN;
    }
    static _Atomic int call_count;
    const char *start_limit = getenv("THREAD_START_LIMIT");
    if (start_limit && call_count++ >= atoi(start_limit)) {
        return EAGAIN;
    }
    __typeof__(&pthread_create) create = dlsym(RTLD_NEXT, "pthread_create");
    return create(thread, attributes, start, argument);
}
