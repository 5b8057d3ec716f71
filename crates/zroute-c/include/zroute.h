/* libzroute: reads the route table that a zroute agent keeps in shared memory on this host.
 *
 * Build with `pkg-config --cflags --libs zroute`. A pick takes no lock and never waits for the agent.
 * Every function is thread-safe, except that nothing may use a table during or after its zroute_close.
 * None is async-signal-safe. A process that forks must open the table afterwards.
 * The library's threads block all signals but those of a fault.
 */

#ifndef ZROUTE_H
#define ZROUTE_H

#include <netinet/in.h>
#include <stddef.h>
#include <stdint.h>
#include <string.h>
#include <sys/socket.h>

#ifdef __cplusplus
extern "C" {
#endif

/* The most routes that zroute_pick_next can exclude. */
#define ZROUTE_MAX_EXCLUDED_ROUTES 32

/* Negative values are errors, and later releases may add more of those. */
typedef enum zroute_status {
    ZROUTE_OK = 0,
    /* No routable instance matches. */
    ZROUTE_NO_ROUTE = 1,
    /* The agent is down or catching up. The output holds last known routes, whose instances may have stopped. */
    ZROUTE_STALE = 2,
    /* The same, and no last known route matches. */
    ZROUTE_STALE_NO_ROUTE = 3,
    /* Only from zroute_resolve_host: rows of several apps list the host. */
    ZROUTE_HOST_CONFLICT = 4,
    /* A required pointer is NULL, a name is not UTF-8, a query has an invalid size or field, or too many routes are excluded. */
    ZROUTE_ERROR_ARGUMENT = -1,
    /* The file cannot be opened, and errno says why. It exists once the agent has been ready for the first time. */
    ZROUTE_ERROR_IO = -2,
    /* The file is not a complete route table. */
    ZROUTE_ERROR_FORMAT = -3,
    /* The agent writes another format version. Install the library of the agent's release. */
    ZROUTE_ERROR_VERSION = -4,
    /* Something other than the agent has modified the file. */
    ZROUTE_ERROR_CORRUPT = -5,
    /* A bug in the library. */
    ZROUTE_ERROR_INTERNAL = -6
} zroute_status;

typedef struct zroute_table zroute_table;

/* Bytes that need no terminator. `data` may be NULL if `length` is 0. */
typedef struct zroute_string {
    const char *data;
    size_t length;
} zroute_string;

typedef struct zroute_metadata_entry {
    zroute_string key;
    zroute_string value;
} zroute_metadata_entry;

/* Filters, a policy and a key. Initialize it with zroute_create_query. An empty field has no effect. */
typedef struct zroute_query {
    /* sizeof(zroute_query), by which later releases know which fields the caller has. */
    size_t size;
    /* Only instances in this region. */
    zroute_string region;
    /* Only instances with this id. */
    zroute_string id;
    /* Any bytes. Orders each region's instances by weighted rendezvous hashing, in the same way on every node. */
    zroute_string key;
    /* Only instances whose metadata has all of these entries. */
    const zroute_metadata_entry *metadata;
    size_t metadata_count;
    /* Only instances in these regions, separated by commas. */
    zroute_string regions;
    /* Only instances with this named port. Their addresses then have its number. */
    zroute_string port;
    /* "KEY:VALUE:PERCENT": that share of the picks, or of the keys, goes to the instances with the metadata entry and the
     * rest to the others, wherever they run. An empty side falls back to the other. */
    zroute_string split;
    /* The nearest regions count as one until they have this many matching instances. */
    size_t min_routes;
    /* Any of the two flags below. */
    uint64_t flags;
} zroute_query;

/* The instances of a server that has been silent for 3.5 s come last in their region. */
#define ZROUTE_AVOID_OVERDUE 1u
/* The starting and suspended instances instead of the routes. The former come first in their region. */
#define ZROUTE_STARTABLE 2u

/* The values of `state` in a route. */
enum { ZROUTE_RUNNING = 0, ZROUTE_STARTING = 1, ZROUTE_SUSPENDED = 2 };

/* A copy of one routable instance. Its size is fixed: later releases take new fields from `reserved`. */
typedef struct zroute_route {
    /* Pass `&address.any` and `address_length` to connect(2). */
    union {
        struct sockaddr any;
        struct sockaddr_in ipv4;
        struct sockaddr_in6 ipv6;
    } address;
    socklen_t address_length;
    /* The owner's version of the row. */
    uint64_t version;
    /* NUL-terminated. The id is unique within the node. */
    char id[64];
    char node[64];
    char region[64];
    uint16_t weight;
    /* For the library. Keep it when copying a route. */
    uint16_t reserved[10];
    /* ZROUTE_RUNNING, unless the query has ZROUTE_STARTABLE. */
    uint16_t state;
} zroute_route;

typedef struct zroute_instance {
    zroute_route route;
    /* In ascending order of key. The strings are not NUL-terminated. */
    const zroute_metadata_entry *metadata;
    size_t metadata_count;
} zroute_instance;

/* The answer of zroute_lookup. Only the library allocates it. */
typedef struct zroute_instance_list {
    const zroute_instance *instances;
    size_t count;
} zroute_instance_list;

/* Refers to a NUL-terminated string without copying it. */
static inline zroute_string zroute_wrap_string(const char *text) {
    const zroute_string string = {text, strlen(text)};
    return string;
}

/* Returns a query with no filter and no key. */
static inline zroute_query zroute_create_query(void) {
    zroute_query query;
    memset(&query, 0, sizeof query);
    query.size = sizeof query;
    return query;
}

/* Maps the table at `path` and starts one thread, which follows the table across restarts of the agent.
 * On failure it stores NULL in `*table` and, unless `message` is NULL, a NUL-terminated description of at most
 * `message_size` bytes in `message`. */
zroute_status zroute_open(const char *path, zroute_table **table, char *message, size_t message_size);

/* `table` may be NULL. Routes and lists stay valid. */
void zroute_close(zroute_table *table);

/* Picks an instance of `app` in the nearest region that has a match, with a probability in proportion to its weight.
 * `query` may be NULL. `random` is hashed, so a counter serves too; a query with a key ignores it.
 * Writes `*route` only if it returns ZROUTE_OK or ZROUTE_STALE. Allocates only during a thread's first calls. */
zroute_status zroute_pick(const zroute_table *table, zroute_string app, const zroute_query *query, uint64_t random,
                          zroute_route *route);

/* Picks as if the instances in `excluded` had stopped: first the rest of the region, then the next region. */
zroute_status zroute_pick_next(const zroute_table *table, zroute_string app, const zroute_query *query, uint64_t random,
                               const zroute_route *excluded, size_t excluded_count, zroute_route *route);

/* Lists up to `limit` matching instances with their metadata, nearest region first. `query` may be NULL.
 * Stores NULL in `*list` after an error, and otherwise a list, possibly empty, for zroute_free_list. */
zroute_status zroute_lookup(const zroute_table *table, zroute_string app, const zroute_query *query, size_t limit,
                            zroute_instance_list **list);

/* Blocks until `query`, which may be NULL, matches an instance of `app`, or for `timeout_ms`. It does not poll.
 * Returns ZROUTE_OK if a pick would now find a live or last known route, and ZROUTE_NO_ROUTE after the timeout. */
zroute_status zroute_wait_for_route(const zroute_table *table, zroute_string app, const zroute_query *query,
                                    uint64_t timeout_ms);

/* Finds the app whose rows list `host`: an exact name first, and then the longest wildcard. Case, a port and a final dot
 * are ignored. Writes the NUL-terminated `app` only if it returns ZROUTE_OK or ZROUTE_STALE. An unknown host gives
 * ZROUTE_NO_ROUTE or ZROUTE_STALE_NO_ROUTE. It does not allocate. */
zroute_status zroute_resolve_host(const zroute_table *table, zroute_string host, char app[64]);

/* `list` may be NULL. */
void zroute_free_list(zroute_instance_list *list);

/* Returns a static, NUL-terminated description of any status. */
const char *zroute_describe_status(zroute_status status);

#ifdef __cplusplus
}
#endif

#endif
