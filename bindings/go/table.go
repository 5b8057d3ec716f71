// Package zroute reads the route table that a zroute agent keeps in shared memory on this host.
//
// It calls libzroute through cgo. A pick takes no lock and never waits for the agent. It allocates only for a query with
// over 1,536 bytes of text.
package zroute

/*
#cgo pkg-config: zroute
#cgo noescape go_pick
#cgo nocallback go_pick
#cgo noescape go_pick_next
#cgo nocallback go_pick_next
#cgo noescape go_resolve_host
#cgo nocallback go_resolve_host
#include "calls.h"
*/
import "C"

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"unsafe"
)

// MaxExcludedRoutes is the most routes that [Table.PickNext] can exclude.
const MaxExcludedRoutes = C.ZROUTE_MAX_EXCLUDED_ROUTES

// A Table follows the agent's table, also across restarts of the agent. It is safe for concurrent use.
type Table struct {
	mapping atomic.Pointer[mapping]
}

// The garbage collector closes a mapping, so that Close cannot free it during another goroutine's call.
// It must hold a pointer: a small object without one shares its block with others, and its cleanup may never run.
type mapping struct {
	table     C.uintptr_t
	waitMutex sync.Mutex
	waits     map[waitKey]*sharedWait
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
	current := &mapping{table: C.uintptr_t(uintptr(unsafe.Pointer(handle))), waits: map[waitKey]*sharedWait{}}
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
	var textBuffer [1536]byte
	var flat C.go_query
	text, err := query.flatten(&flat, textBuffer[:0])
	if err != nil {
		return route, err
	}
	status := C.go_pick_next(current.table, app, &flat, toChars(text), C.uint64_t(rand.Uint64()),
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
	var flat C.go_query
	text, err := query.flatten(&flat, nil)
	if err != nil {
		return nil, err
	}
	var list *C.zroute_instance_list
	status := C.go_lookup(current.table, app, &flat, toChars(text), C.size_t(limit), &list)
	runtime.KeepAlive(current)
	if list == nil {
		return nil, convertStatus(status)
	}
	defer C.zroute_free_list(list)
	return copyInstances(list), convertStatus(status)
}

// AppendApp appends to buffer the app whose rows list host: an exact name first, and then the longest wildcard. Case, a
// port and a final dot are ignored. It returns [ErrNoRoute] for an unknown host, or [ErrHostConflict]. With [ErrStale]
// it appends the last known app. It does not allocate if buffer has room for 63 bytes.
func (t *Table) AppendApp(buffer []byte, host string) ([]byte, error) {
	current := t.mapping.Load()
	if current == nil {
		return buffer, ErrClosed
	}
	var app [64]C.char
	status := C.go_resolve_host(current.table, host, &app[0])
	runtime.KeepAlive(current)
	return append(buffer, borrowName(&app)...), convertStatus(status)
}

// ResolveHost is like [Table.AppendApp], and returns a new string.
func (t *Table) ResolveHost(host string) (string, error) {
	app, err := t.AppendApp(make([]byte, 0, 64), host)
	return string(app), err
}

func toChars(text []byte) *C.char {
	return (*C.char)(unsafe.Pointer(unsafe.SliceData(text)))
}
