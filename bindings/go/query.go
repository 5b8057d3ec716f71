package zroute

// #include "calls.h"
import "C"

import "fmt"

// MaxMetadataFilters is the most entries of [Query.Metadata].
const MaxMetadataFilters = C.GO_MAX_METADATA_ENTRIES

// A Query holds filters, a policy and a key. An empty field has no effect.
type Query struct {
	// Region admits only instances in this region.
	Region string
	// ID admits only instances with this id.
	ID string
	// Metadata admits only instances whose metadata has all of these entries.
	Metadata map[string]string
	// Key orders each region's instances by weighted rendezvous hashing, in the same way on every node.
	Key string
	// Regions admits only instances in these regions. An empty slice other than nil admits none.
	Regions []string
	// Port admits only instances with this named port. Their addresses then have its number.
	Port string
	// Split is "KEY:VALUE:PERCENT": that share of the picks, or of the keys, goes to the instances with the metadata entry
	// and the rest to the others, wherever they run. An empty side falls back to the other.
	Split string
	// MinRoutes makes the nearest regions count as one until they have this many admitted instances.
	MinRoutes uint
	// AvoidOverdue puts the instances of a server that has been silent for 3.5 s last in their region.
	AvoidOverdue bool
	// Startable selects the starting and suspended instances instead of the routes. The former come first in their region.
	Startable bool
}

// flatten fills flat, and appends the strings to text in the order that calls.h reads them.
func (q *Query) flatten(flat *C.go_query, text []byte) ([]byte, error) {
	if len(q.Metadata) > MaxMetadataFilters {
		return nil, fmt.Errorf("%w: Metadata has %d entries, expected at most %d",
			ErrArgument, len(q.Metadata), MaxMetadataFilters)
	}
	text = append(append(append(text, q.Region...), q.ID...), q.Key...)
	regionsStart := len(text)
	if q.Regions != nil {
		// No region has the empty name that precedes this comma.
		text = append(text, ',')
	}
	for _, region := range q.Regions {
		text = append(append(text, region...), ',')
	}
	for index, length := range [...]int{len(q.Region), len(q.ID), len(q.Key), len(text) - regionsStart, len(q.Port), len(q.Split)} {
		flat.lengths[index] = C.size_t(length)
	}
	text = append(append(text, q.Port...), q.Split...)
	for key, value := range q.Metadata {
		text = append(append(text, key...), value...)
		flat.entry_lengths[flat.entry_count] = [2]C.uint32_t{C.uint32_t(len(key)), C.uint32_t(len(value))}
		flat.entry_count++
	}
	flat.min_routes = C.size_t(q.MinRoutes)
	if q.AvoidOverdue {
		flat.flags |= C.ZROUTE_AVOID_OVERDUE
	}
	if q.Startable {
		flat.flags |= C.ZROUTE_STARTABLE
	}
	return text, nil
}
