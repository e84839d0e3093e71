// Measures the ways in which TASK_COUNT processes can copy overlapping ranges of a cache to files on tmpfs.
// Usage: paths MODE DIRECTORY. See journal/host-agent.md.
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/sendfile.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

enum { TASK_COUNT = 32, TASK_BYTES = 128 << 20, CACHE_BYTES = 512 << 20, BLOCK_BYTES = 256 << 10 };

#define CHECK(condition) ((condition) ? (void)0 : (perror(#condition), exit(1)))

static const char *mode;
static int cache;
static char *heap;

static int is_mode(const char *name) { return strcmp(mode, name) == 0; }

static void send_range(int socket, off_t offset) {
    for (off_t end = offset + TASK_BYTES; offset < end;) {
        size_t length = end - offset < 1 << 20 ? end - offset : 1 << 20;
        if (is_mode("write")) {
            CHECK(write(socket, heap + offset, length) == (ssize_t)length);
            offset += length;
        } else {
            CHECK(sendfile(socket, cache, &offset, length) > 0);
        }
    }
}

static void run_task(const char *path, off_t offset) {
    static char buffer[BLOCK_BYTES];
    int output = open(path, O_CREAT | O_WRONLY, 0600), sockets[2], buffer_bytes = 1 << 20;
    int has_sender = is_mode("write") || is_mode("sendfile");
    char *mapping = mmap(0, CACHE_BYTES, PROT_READ, MAP_SHARED, cache, 0);
    if (has_sender) {
        CHECK(socketpair(AF_UNIX, SOCK_STREAM, 0, sockets) == 0);
        setsockopt(sockets[1], SOL_SOCKET, SO_SNDBUF, &buffer_bytes, sizeof buffer_bytes);
        if (fork() == 0) {
            send_range(sockets[1], offset);
            exit(0);
        }
    }
    for (off_t position = offset; position < offset + TASK_BYTES; position += BLOCK_BYTES) {
        char *block = buffer;
        struct flock lock = {.l_type = F_RDLCK, .l_start = position, .l_len = BLOCK_BYTES};
        if (has_sender) {
            CHECK(recv(sockets[0], buffer, BLOCK_BYTES, MSG_WAITALL) == BLOCK_BYTES);
        } else if (is_mode("mmap")) {
            block = mapping + position;
            madvise(block, BLOCK_BYTES, MADV_POPULATE_READ);
        } else {
            CHECK(!is_mode("locks") || fcntl(cache, F_SETLKW, &lock) == 0);
            CHECK(pread(cache, buffer, BLOCK_BYTES, position) == BLOCK_BYTES);
            lock.l_type = F_UNLCK;
            CHECK(!is_mode("locks") || fcntl(cache, F_SETLK, &lock) == 0);
        }
        CHECK(write(output, block, BLOCK_BYTES) == BLOCK_BYTES);
    }
    wait(0);
}

static double read_cpu_s(int who) {
    struct rusage usage;
    getrusage(who, &usage);
    return usage.ru_utime.tv_sec + usage.ru_stime.tv_sec + (usage.ru_utime.tv_usec + usage.ru_stime.tv_usec) / 1e6;
}

int main(int argument_count, char **arguments) {
    CHECK(argument_count == 3);
    mode = arguments[1];
    heap = mmap(0, CACHE_BYTES, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    madvise(heap, CACHE_BYTES, MADV_HUGEPAGE);
    memset(heap, 1, CACHE_BYTES);
    double heap_s = read_cpu_s(RUSAGE_SELF);
    cache = memfd_create("cache", 0);
    CHECK(write(cache, heap, CACHE_BYTES) == CACHE_BYTES);
    double shared_s = read_cpu_s(RUSAGE_SELF) - heap_s;
    char paths[TASK_COUNT][4096];
    for (int index = 0; index < TASK_COUNT; index++) {
        snprintf(paths[index], sizeof paths[index], "%s/%d", arguments[2], index);
        if (fork() == 0) {
            run_task(paths[index], (off_t)index * (12 << 20));
            exit(0);
        }
    }
    while (wait(0) > 0) {}
    printf("%-8s %.2f s/GB delivered; filling the heap %.2f, shared memory %.2f s/GB\n", mode,
           read_cpu_s(RUSAGE_CHILDREN) / TASK_COUNT / TASK_BYTES * 1e9, heap_s / CACHE_BYTES * 1e9,
           shared_s / CACHE_BYTES * 1e9);
    for (int index = 0; index < TASK_COUNT; index++) unlink(paths[index]);
}
