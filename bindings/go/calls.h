/* Builds a zroute_query on the C stack, because Go may not pass C a structure that holds Go pointers.
 * The table is passed as an integer, for which cgo makes no pointer check. */

#include <zroute.h>

#define GO_MAX_METADATA_ENTRIES 64

/* The parameters of a query. `text` has each metadata key and value in turn, and `lengths` their lengths. */
#define GO_QUERY_PARAMETERS \
    _GoString_ region, _GoString_ id, _GoString_ key, const char *text, const size_t *lengths, size_t entry_count

static inline zroute_string go_wrap_string(_GoString_ text) {
    return (zroute_string){_GoStringPtr(text), _GoStringLen(text)};
}

static inline zroute_query go_create_query(GO_QUERY_PARAMETERS, zroute_metadata_entry *entries) {
    for (size_t index = 0; index < entry_count; index++) {
        const size_t key_length = lengths[2 * index], value_length = lengths[2 * index + 1];
        entries[index] = (zroute_metadata_entry){{text, key_length}, {text + key_length, value_length}};
        text += key_length + value_length;
    }
    return (zroute_query){sizeof(zroute_query), go_wrap_string(region), go_wrap_string(id), go_wrap_string(key),
                          entries, entry_count};
}

static inline zroute_status go_pick(uintptr_t table, _GoString_ app, uint64_t random, zroute_route *route) {
    return zroute_pick((const zroute_table *)table, go_wrap_string(app), NULL, random, route);
}

static inline zroute_status go_pick_next(uintptr_t table, _GoString_ app, GO_QUERY_PARAMETERS, uint64_t random,
                                         const zroute_route *excluded, size_t excluded_count, zroute_route *route) {
    zroute_metadata_entry entries[GO_MAX_METADATA_ENTRIES];
    const zroute_query query = go_create_query(region, id, key, text, lengths, entry_count, entries);
    return zroute_pick_next((const zroute_table *)table, go_wrap_string(app), &query, random, excluded, excluded_count, route);
}

static inline zroute_status go_lookup(uintptr_t table, _GoString_ app, GO_QUERY_PARAMETERS, size_t limit,
                                      zroute_instance_list **list) {
    zroute_metadata_entry entries[GO_MAX_METADATA_ENTRIES];
    const zroute_query query = go_create_query(region, id, key, text, lengths, entry_count, entries);
    return zroute_lookup((const zroute_table *)table, go_wrap_string(app), &query, limit, list);
}
