// Compares ways to write many outputs at once. See journal/output-writes.md.
// Usage: modes MODE DIRECTORY PROCESS_COUNT FILE_MIB BLOCK_BYTES
// Each process writes its file in blocks, syncs after each SYNC_BYTES and at the end. All files are then read.
#define _GNU_SOURCE
#include <err.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/resource.h>
#include <sys/uio.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

#ifndef RWF_DONTCACHE
#define RWF_DONTCACHE 0x80
#endif
#define SYNC_BYTES (2L << 20)
#define PAGE_BYTES 4096L

static const char *mode, *directory;
static long file_bytes, block_bytes;

static int has_mode(const char *name) { return strstr(mode, name) != NULL; }

static int open_output(int index, int flags) {
    char path[4096];
    snprintf(path, sizeof path, "%s/%d", directory, index);
    int descriptor = open(path, flags, 0644);
    if (descriptor < 0) err(1, "open %s", path);
    return descriptor;
}

static void write_bytes(int descriptor, char *data, long length, long offset, int flags) {
    struct iovec vector = {data, length};
    if (length && pwritev2(descriptor, &vector, 1, offset, flags) != length) err(1, "pwritev2");
}

static void write_output(int index) {
    int descriptor = open_output(index, O_RDWR | O_CREAT);
    int direct = has_mode("direct") ? open_output(index, O_RDWR | O_DIRECT) : -1;
    char *source = malloc(block_bytes), *aligned = aligned_alloc(PAGE_BYTES, block_bytes);
    memset(source, 1, block_bytes);
    if (fallocate(descriptor, 0, 0, file_bytes)) err(1, "fallocate");
    for (long offset = 0, synced = 0; offset < file_bytes; offset += block_bytes) {
        long end = offset + block_bytes < file_bytes ? offset + block_bytes : file_bytes;
        if (direct >= 0) {
            // The pages that a block shares with its neighbors go through the page cache.
            long first = (offset + PAGE_BYTES - 1) & -PAGE_BYTES, last = end & -PAGE_BYTES;
            write_bytes(descriptor, source, first - offset, offset, 0);
            memcpy(aligned, source + (first - offset), last - first);
            write_bytes(direct, aligned, last - first, first, 0);
            write_bytes(descriptor, source, end - last, last, 0);
        } else {
            write_bytes(descriptor, source, end - offset, offset, has_mode("dontcache") ? RWF_DONTCACHE : 0);
        }
        if (has_mode("writeback")) sync_file_range(descriptor, offset, end - offset, SYNC_FILE_RANGE_WRITE);
        if (end == file_bytes || (!has_mode("once") && end - synced >= SYNC_BYTES)) {
            if (fdatasync(descriptor)) err(1, "fdatasync");
            if (has_mode("drop")) posix_fadvise(descriptor, 0, end, POSIX_FADV_DONTNEED);
            synced = end;
        }
    }
}

static void read_output(int index) {
    static char buffer[256 << 10];
    int descriptor = open_output(index, O_RDONLY);
    while (read(descriptor, buffer, sizeof buffer) > 0) {}
}

static double read_wall_time(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec + time.tv_nsec / 1e9;
}

static double read_cpu_time(void) {
    struct rusage usage;
    getrusage(RUSAGE_CHILDREN, &usage);
    return usage.ru_utime.tv_sec + usage.ru_stime.tv_sec + (usage.ru_utime.tv_usec + usage.ru_stime.tv_usec) / 1e6;
}

static void run_phase(const char *name, void (*function)(int), int process_count) {
    double wall_s = read_wall_time(), cpu_s = read_cpu_time(), gigabytes = process_count * file_bytes / 1e9;
    for (int index = 0; index < process_count; index++)
        if (fork() == 0) function(index), _exit(0);
    for (int status; wait(&status) > 0;)
        if (status) errx(1, "a process has failed");
    printf("  %s: %.2f GB/s, %.2f CPU s/GB", name, gigabytes / (read_wall_time() - wall_s), (read_cpu_time() - cpu_s) / gigabytes);
    fflush(stdout);
}

int main(int count, char **arguments) {
    if (count != 6) errx(2, "usage: modes MODE DIRECTORY PROCESS_COUNT FILE_MIB BLOCK_BYTES");
    mode = arguments[1], directory = arguments[2];
    file_bytes = atol(arguments[4]) << 20, block_bytes = atol(arguments[5]);
    printf("%-16s %8ld", mode, block_bytes);
    fflush(stdout);
    run_phase("write", write_output, atoi(arguments[3]));
    run_phase("read", read_output, atoi(arguments[3]));
    puts("");
}
