/* Connects to the nearest live instance of an app once for each line of standard input, and prints the instance.
 * The line, unless it is empty, is a key that keeps its user on one instance.
 *
 *     cc connect.c $(pkg-config --cflags --libs zroute) -o connect
 *     echo user-1017 | ./connect /run/zroute/table checkout [RELEASE]
 */

#include <stdbool.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/time.h>
#include <time.h>
#include <unistd.h>
#include <zroute.h>

enum { MAX_ATTEMPTS = 4 };

static bool try_connection(const zroute_route *route) {
    const int descriptor = socket(route->address.any.sa_family, SOCK_STREAM, 0);
    if (descriptor < 0) {
        return false;
    }
    const struct timeval timeout = {.tv_sec = 1};
    const bool is_connected = setsockopt(descriptor, SOL_SOCKET, SO_SNDTIMEO, &timeout, sizeof timeout) == 0 &&
                              connect(descriptor, &route->address.any, route->address_length) == 0;
    close(descriptor);
    return is_connected;
}

static void connect_to_app(const zroute_table *table, zroute_string app, const zroute_query *query, uint64_t random) {
    zroute_route routes[MAX_ATTEMPTS] = {0};
    for (size_t failed_count = 0; failed_count < MAX_ATTEMPTS; failed_count++) {
        zroute_route *route = &routes[failed_count];
        const zroute_status status = zroute_pick_next(table, app, query, random, routes, failed_count, route);
        /* While the agent is down, most last known routes are still right. */
        if (status != ZROUTE_OK && status != ZROUTE_STALE) {
            printf("error: %s\n", zroute_describe_status(status));
            return;
        }
        if (try_connection(route)) {
            printf("%s on %s in %s%s\n", route->id, route->node, route->region, status == ZROUTE_STALE ? " (stale)" : "");
            return;
        }
    }
    printf("error: %d instances failed\n", MAX_ATTEMPTS);
}

int main(int argument_count, char **arguments) {
    if (argument_count < 3 || argument_count > 4) {
        fputs("usage: connect TABLE APP [RELEASE]\n", stderr);
        return 2;
    }
    zroute_table *table = NULL;
    char message[512];
    if (zroute_open(arguments[1], &table, message, sizeof message) != ZROUTE_OK) {
        fprintf(stderr, "%s\n", message);
        return EXIT_FAILURE;
    }

    zroute_query query = zroute_create_query();
    zroute_metadata_entry release = {.key = zroute_wrap_string("release")};
    if (argument_count == 4) {
        release.value = zroute_wrap_string(arguments[3]);
        query.metadata = &release;
        query.metadata_count = 1;
    }
    char *line = NULL;
    size_t capacity = 0;
    for (uint64_t counter = (uint64_t)time(NULL) << 32 ^ (uint64_t)getpid() << 16; getline(&line, &capacity, stdin) >= 0;
         counter++) {
        query.key = (zroute_string){line, strcspn(line, "\n")};
        connect_to_app(table, zroute_wrap_string(arguments[2]), &query, counter);
        fflush(stdout);
    }
    free(line);
    zroute_close(table);
    return EXIT_SUCCESS;
}
