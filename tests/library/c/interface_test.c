/* What only C can pass: NULL pointers, small buffers, and queries of other sizes. The argument is the table of
 * startFleet in package_test.go. It is built with AddressSanitizer, which also finds leaks. */

#include <arpa/inet.h>
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <zroute.h>

#define CHECK(condition) ((condition) ? (void)0 : report_failure(__LINE__, #condition))

static void report_failure(int line, const char *condition) {
    fprintf(stderr, "line %d: expected %s\n", line, condition);
    exit(EXIT_FAILURE);
}

static void test_open(void) {
    char message[8];
    zroute_table *table = (zroute_table *)message;
    CHECK(zroute_open("/absent", &table, message, sizeof message) == ZROUTE_ERROR_IO);
    CHECK(errno == ENOENT && table == NULL && strcmp(message, "cannot ") == 0);
    CHECK(zroute_open("/", &table, NULL, 8) == ZROUTE_ERROR_FORMAT);
    CHECK(zroute_open(NULL, &table, message, 0) == ZROUTE_ERROR_ARGUMENT);
    CHECK(zroute_open("/absent", NULL, NULL, 0) == ZROUTE_ERROR_ARGUMENT);
    zroute_close(NULL);
    zroute_free_list(NULL);
    CHECK(strcmp(zroute_describe_status((zroute_status)-99), "unknown status") == 0);
}

static void test_null_pointers(const zroute_table *table, zroute_string app) {
    zroute_route route;
    zroute_instance_list *list = (zroute_instance_list *)&route;
    CHECK(zroute_pick(NULL, app, NULL, 0, &route) == ZROUTE_ERROR_ARGUMENT);
    CHECK(zroute_pick(table, app, NULL, 0, NULL) == ZROUTE_ERROR_ARGUMENT);
    CHECK(zroute_pick(table, (zroute_string){NULL, 3}, NULL, 0, &route) == ZROUTE_ERROR_ARGUMENT);
    CHECK(zroute_pick(table, (zroute_string){NULL, 0}, NULL, 0, &route) == ZROUTE_NO_ROUTE);
    CHECK(zroute_pick_next(table, app, NULL, 0, NULL, 1, &route) == ZROUTE_ERROR_ARGUMENT);
    CHECK(zroute_resolve_host(table, app, NULL) == ZROUTE_ERROR_ARGUMENT);
    CHECK(zroute_resolve_host(table, (zroute_string){NULL, 0}, route.id) == ZROUTE_NO_ROUTE);
    CHECK(zroute_wait_for_route(NULL, app, NULL, 0) == ZROUTE_ERROR_ARGUMENT);
    CHECK(zroute_wait_for_route(table, app, NULL, UINT64_MAX) == ZROUTE_OK);
    CHECK(zroute_lookup(table, app, NULL, 8, NULL) == ZROUTE_ERROR_ARGUMENT);
    CHECK(zroute_lookup(NULL, app, NULL, 8, &list) == ZROUTE_ERROR_ARGUMENT && list == NULL);
}

static void test_query_sizes(const zroute_table *table, zroute_string app) {
    zroute_route route;
    struct {
        zroute_query query;
        size_t later_field;
    } larger = {zroute_create_query(), 0};
    larger.query.size = sizeof larger;
    CHECK(zroute_pick(table, app, &larger.query, 0, &route) == ZROUTE_OK);
    larger.later_field = 1;
    CHECK(zroute_pick(table, app, &larger.query, 0, &route) == ZROUTE_ERROR_ARGUMENT);
    /* A program that was built for 0.3.0 has no later field, whatever follows its query. */
    larger.query.flags = UINT64_MAX;
    larger.query.size = offsetof(zroute_query, regions);
    CHECK(zroute_pick(table, app, &larger.query, 0, &route) == ZROUTE_OK && route.state == ZROUTE_RUNNING);
    larger.query.size = sizeof larger.query;
    CHECK(zroute_pick(table, app, &larger.query, 0, &route) == ZROUTE_ERROR_ARGUMENT);
    larger.query.flags = 0;
    larger.query.size = 0;
    CHECK(zroute_pick(table, app, &larger.query, 0, &route) == ZROUTE_ERROR_ARGUMENT);
}

static void test_outputs(const zroute_table *table, zroute_string app) {
    zroute_route route;
    zroute_query query = zroute_create_query();
    query.id = zroute_wrap_string("nrt-v2");
    CHECK(zroute_pick(table, app, &query, 0, &route) == ZROUTE_OK && route.address_length == sizeof route.address.ipv6);
    CHECK(route.address.ipv6.sin6_port == htons(443) && route.address.ipv6.sin6_addr.s6_addr[15] == 2);
    /* The output may be one of the excluded routes. */
    CHECK(zroute_pick_next(table, app, NULL, 0, &route, 1, &route) == ZROUTE_OK && strcmp(route.id, "nrt-v1") == 0);
    CHECK(route.address_length == sizeof route.address.ipv4 && route.address.ipv4.sin_addr.s_addr == inet_addr("10.0.0.1"));

    zroute_instance_list *list = NULL;
    CHECK(zroute_lookup(table, app, NULL, SIZE_MAX, &list) == ZROUTE_OK && list->count == 3);
    CHECK(strlen(list->instances[2].route.id) == 63 && list->instances[2].metadata_count == 2);
    CHECK(memcmp(list->instances[2].metadata[1].key.data, "zone", 4) == 0);
    zroute_free_list(list);
    CHECK(zroute_lookup(table, zroute_wrap_string("absent"), NULL, 8, &list) == ZROUTE_NO_ROUTE && list->count == 0);
    zroute_free_list(list);
}

int main(int argument_count, char **arguments) {
    zroute_table *table = NULL;
    CHECK(argument_count == 2 && zroute_open(arguments[1], &table, NULL, 0) == ZROUTE_OK);
    test_open();
    test_null_pointers(table, zroute_wrap_string("web"));
    test_query_sizes(table, zroute_wrap_string("web"));
    test_outputs(table, zroute_wrap_string("web"));
    zroute_close(table);
    return EXIT_SUCCESS;
}
