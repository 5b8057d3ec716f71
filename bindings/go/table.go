// Package zroute reads the route table that a zroute agent keeps in shared memory on this host.
//
// It calls libzroute through cgo. A pick takes no lock and never waits for the agent. It allocates only for a query with
// over 8 metadata entries or 256 bytes of them.
package zroute

/*
#cgo pkg-config: zroute
#cgo noescape go_pick
#cgo nocallback go_pick
#cgo noescape go_pick_next
#cgo nocallback go_pick_next
#include "calls.h"
*/
import "C"

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"runtime"
	"strings"
	"sync/atomic"
	"unsafe"
)

// MaxExcludedRoutes is the most routes that [Table.PickNext] can exclude.
const MaxExcludedRoutes = C.ZROUTE_MAX_EXCLUDED_ROUTES

// MaxMetadataFilters is the most entries of [Query.Metadata].
const MaxMetadataFilters = C.GO_MAX_METADATA_ENTRIES

// A Table follows the agent's table, also across restarts of the agent. It is safe for concurrent use.
type Table struct {
	mapping atomic.Pointer[mapping]
}

// The garbage collector closes a mapping, so that Close cannot free it during another goroutine's call.
type mapping struct {
	table C.uintptr_t
}

// A Query holds filters and a key. An empty field has no effect.
type Query struct {
	// Region admits only instances in this region.
	Region string
	// ID admits only instances with this id.
	ID string
	// Metadata admits only instances whose metadata has all of these entries.
	Metadata map[string]string
	// Key orders each region's instances by weighted rendezvous hashing, in the same way on every node.
	Key string
}

// Open maps the table at path. The error matches [io/fs.ErrNotExist] until the agent has been ready for the first time.
func Open(path string) (*Table, error) {
	if strings.ContainsRune(path, 0) {
		return nil, fmt.Errorf("%w: path %q has a NUL byte", ErrArgument, path)
	}
	var handle *C.zroute_table
	message := make([]byte, len(path)+256)
	status, errno := C.zroute_open(toChars([]byte(path+"\x00")), &handle, toChars(message), C.size_t(len(message)))
	if status != C.ZROUTE_OK {
		message, _, _ = bytes.Cut(message, []byte{0})
		if status != C.ZROUTE_ERROR_IO {
			errno = convertStatus(status)
		}
		return nil, &openError{message: string(message), cause: errno}
	}
	current := &mapping{C.uintptr_t(uintptr(unsafe.Pointer(handle)))}
	runtime.AddCleanup(current, func(handle *C.zroute_table) { C.zroute_close(handle) }, handle)
	table := &Table{}
	table.mapping.Store(current)
	return table, nil
}

// Close makes later calls return [ErrClosed]. The table is unmapped by the next garbage collection after the last call.
func (t *Table) Close() error {
	t.mapping.Store(nil)
	return nil
}

// Pick returns an instance of app in the nearest region that has one, with a probability in proportion to its weight.
// With [ErrStale] it also returns a last known route.
func (t *Table) Pick(app string) (route Route, err error) {
	current := t.mapping.Load()
	if current == nil {
		return route, ErrClosed
	}
	status := C.go_pick(current.table, app, C.uint64_t(rand.Uint64()), &route.raw)
	runtime.KeepAlive(current)
	return route, convertStatus(status)
}

// PickNext picks like [Table.Pick] among the instances that query admits, as if those in excluded had stopped.
// With a key it returns the first such instance in the key's order. Both query and excluded may be empty.
func (t *Table) PickNext(app string, query Query, excluded []Route) (route Route, err error) {
	current := t.mapping.Load()
	if current == nil {
		return route, ErrClosed
	}
	var textBuffer [256]byte
	var lengthBuffer [16]C.size_t
	text, lengths, err := flattenMetadata(query.Metadata, textBuffer[:0], lengthBuffer[:0])
	if err != nil {
		return route, err
	}
	status := C.go_pick_next(current.table, app, query.Region, query.ID, query.Key,
		toChars(text), unsafe.SliceData(lengths), C.size_t(len(lengths)/2), C.uint64_t(rand.Uint64()),
		(*C.zroute_route)(unsafe.Pointer(unsafe.SliceData(excluded))), C.size_t(len(excluded)), &route.raw)
	runtime.KeepAlive(current)
	return route, convertStatus(status)
}

// Lookup returns up to limit instances that query admits, nearest region first, or [ErrNoRoute] if there is none.
// With [ErrStale] it also returns the last known ones.
func (t *Table) Lookup(app string, query Query, limit int) ([]Instance, error) {
	current := t.mapping.Load()
	if current == nil {
		return nil, ErrClosed
	}
	if limit < 1 {
		return nil, fmt.Errorf("%w: limit is %d, expected at least 1", ErrArgument, limit)
	}
	text, lengths, err := flattenMetadata(query.Metadata, nil, nil)
	if err != nil {
		return nil, err
	}
	var list *C.zroute_instance_list
	status := C.go_lookup(current.table, app, query.Region, query.ID, query.Key,
		toChars(text), unsafe.SliceData(lengths), C.size_t(len(lengths)/2), C.size_t(limit), &list)
	runtime.KeepAlive(current)
	if list == nil {
		return nil, convertStatus(status)
	}
	defer C.zroute_free_list(list)
	return copyInstances(list), convertStatus(status)
}

// flattenMetadata appends each key and value to text, and their lengths to lengths.
func flattenMetadata(metadata map[string]string, text []byte, lengths []C.size_t) ([]byte, []C.size_t, error) {
	if len(metadata) > MaxMetadataFilters {
		return nil, nil, fmt.Errorf("%w: Metadata has %d entries, expected at most %d",
			ErrArgument, len(metadata), MaxMetadataFilters)
	}
	for key, value := range metadata {
		text = append(append(text, key...), value...)
		lengths = append(lengths, C.size_t(len(key)), C.size_t(len(value)))
	}
	return text, lengths, nil
}

func toChars(text []byte) *C.char {
	return (*C.char)(unsafe.Pointer(unsafe.SliceData(text)))
}
