/* Builds a zroute_query on the C stack, because Go may not pass C a structure that holds Go pointers.
 * The table is passed as an integer, for which cgo makes no pointer check. */

#include <zroute.h>

#define GO_MAX_METADATA_ENTRIES 64

/* A query without pointers. Its strings are consecutive in a separate text: the six of `lengths`, and then each metadata
 * key and value. */
typedef struct go_query {
    /* Of the region, id, key, regions, port and split. */
    size_t lengths[6];
    size_t min_routes;
    uint64_t flags;
    size_t entry_count;
    uint32_t entry_lengths[GO_MAX_METADATA_ENTRIES][2];
} go_query;

static inline zroute_string go_wrap_string(_GoString_ text) {
    return (zroute_string){_GoStringPtr(text), _GoStringLen(text)};
}

static inline zroute_string go_take_string(const char **text, size_t length) {
    *text += length;
    return (zroute_string){*text - length, length};
}

static inline zroute_query go_create_query(const go_query *flat, const char *text, zroute_metadata_entry *entries) {
    zroute_query query = zroute_create_query();
    zroute_string *const fields[] = {&query.region, &query.id, &query.key, &query.regions, &query.port, &query.split};
    for (size_t index = 0; index < sizeof fields / sizeof fields[0]; index++) {
        *fields[index] = go_take_string(&text, flat->lengths[index]);
    }
    for (size_t index = 0; index < flat->entry_count; index++) {
        entries[index].key = go_take_string(&text, flat->entry_lengths[index][0]);
        entries[index].value = go_take_string(&text, flat->entry_lengths[index][1]);
    }
    query.metadata = entries;
    query.metadata_count = flat->entry_count;
    query.min_routes = flat->min_routes;
    query.flags = flat->flags;
    return query;
}

static inline zroute_status go_pick(uintptr_t table, _GoString_ app, uint64_t random, zroute_route *route) {
    return zroute_pick((const zroute_table *)table, go_wrap_string(app), NULL, random, route);
}

static inline zroute_status go_pick_next(uintptr_t table, _GoString_ app, const go_query *flat, const char *text,
                                         uint64_t random, const zroute_route *excluded, size_t excluded_count,
                                         zroute_route *route) {
    zroute_metadata_entry entries[GO_MAX_METADATA_ENTRIES];
    const zroute_query query = go_create_query(flat, text, entries);
    return zroute_pick_next((const zroute_table *)table, go_wrap_string(app), &query, random, excluded, excluded_count, route);
}

static inline zroute_status go_lookup(uintptr_t table, _GoString_ app, const go_query *flat, const char *text, size_t limit,
                                      zroute_instance_list **list) {
    zroute_metadata_entry entries[GO_MAX_METADATA_ENTRIES];
    const zroute_query query = go_create_query(flat, text, entries);
    return zroute_lookup((const zroute_table *)table, go_wrap_string(app), &query, limit, list);
}

static inline zroute_status go_wait_for_route(uintptr_t table, _GoString_ app, const go_query *flat, const char *text,
                                              uint64_t timeout_ms) {
    zroute_metadata_entry entries[GO_MAX_METADATA_ENTRIES];
    const zroute_query query = go_create_query(flat, text, entries);
    return zroute_wait_for_route((const zroute_table *)table, go_wrap_string(app), &query, timeout_ms);
}

static inline zroute_status go_resolve_host(uintptr_t table, _GoString_ host, char *app) {
    return zroute_resolve_host((const zroute_table *)table, go_wrap_string(host), app);
}
