/* Prints the nanoseconds per pick in C. Usage: zroute-measure-pick TABLE APP COUNT */

#include <stdio.h>
#include <stdlib.h>
#include <time.h>
#include <zroute.h>

static double read_clock_ns(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return (double)time.tv_sec * 1e9 + (double)time.tv_nsec;
}

int main(int argument_count, char **arguments) {
    zroute_table *table = NULL;
    if (argument_count != 4 || zroute_open(arguments[1], &table, NULL, 0) != ZROUTE_OK) {
        return EXIT_FAILURE;
    }
    const zroute_string app = zroute_wrap_string(arguments[2]);
    const uint64_t pick_count = strtoull(arguments[3], NULL, 10);
    const double start_ns = read_clock_ns();
    for (uint64_t random = 0; random < pick_count; random++) {
        zroute_route route;
        if (zroute_pick(table, app, NULL, random, &route) != ZROUTE_OK) {
            return EXIT_FAILURE;
        }
    }
    printf("%.1f\n", (read_clock_ns() - start_ns) / (double)pick_count);
    zroute_close(table);
    return EXIT_SUCCESS;
}
