package zroute

// #include "calls.h"
import "C"

import (
	"runtime"
	"time"
)

const (
	// A blocked call of libzroute occupies a thread, and Go ends a process that has 10,000.
	maxWaitThreads = 64
	// A shared wait notices after this time that it has no caller left.
	waitCallTimeout = time.Second
	// A shared wait without a thread looks for a route this often.
	waitPollInterval = 20 * time.Millisecond
)

var waitThreadPermits = make(chan struct{}, maxWaitThreads)

// A waitKey is an app and a flattened query.
type waitKey struct {
	app  string
	flat C.go_query
	text string
}

// A sharedWait serves all callers with one waitKey.
type sharedWait struct {
	// The mapping's waitMutex guards it.
	callerCount int
	// It is closed once err is set.
	done chan struct{}
	err  error
}

// WaitForRoute blocks until query admits a live or last known instance of app, or returns [ErrNoRoute] after timeout.
// Callers with the same app and query share one thread. While 64 threads wait, further queries are polled every 20 ms.
func (t *Table) WaitForRoute(app string, query Query, timeout time.Duration) error {
	current := t.mapping.Load()
	if current == nil {
		return ErrClosed
	}
	key := waitKey{app: app}
	text, err := query.flatten(&key.flat, nil)
	if err != nil {
		return err
	}
	key.text = string(text)
	if err := current.checkRoute(key); err != ErrNoRoute || timeout <= 0 {
		return err
	}
	wait := current.joinWait(key)
	defer current.leaveWait(wait)
	select {
	case <-wait.done:
		return wait.err
	case <-time.After(timeout):
		return current.checkRoute(key)
	}
}

// checkRoute returns nil if key has a live or last known route. It takes no lock.
func (m *mapping) checkRoute(key waitKey) error {
	var route Route
	flat := key.flat
	status := C.go_pick_next(m.table, key.app, &flat, toChars([]byte(key.text)), 0, nil, 0, &route.raw)
	runtime.KeepAlive(m)
	switch status {
	case C.ZROUTE_OK, C.ZROUTE_STALE:
		return nil
	case C.ZROUTE_ERROR_ARGUMENT:
		return convertStatus(status)
	default:
		return ErrNoRoute
	}
}

func (m *mapping) joinWait(key waitKey) *sharedWait {
	m.waitMutex.Lock()
	defer m.waitMutex.Unlock()
	wait := m.waits[key]
	if wait == nil {
		wait = &sharedWait{done: make(chan struct{})}
		m.waits[key] = wait
		go m.runWait(key, wait)
	}
	wait.callerCount++
	return wait
}

func (m *mapping) leaveWait(wait *sharedWait) {
	m.waitMutex.Lock()
	defer m.waitMutex.Unlock()
	wait.callerCount--
}

// runWait returns once key has a route or wait has no caller.
func (m *mapping) runWait(key waitKey, wait *sharedWait) {
	for isDone := false; !isDone; {
		err := m.waitOnce(key)
		m.waitMutex.Lock()
		if isDone = err != ErrNoRoute || wait.callerCount == 0; isDone {
			delete(m.waits, key)
			wait.err = err
			close(wait.done)
		}
		m.waitMutex.Unlock()
	}
}

func (m *mapping) waitOnce(key waitKey) error {
	select {
	case waitThreadPermits <- struct{}{}:
		defer func() { <-waitThreadPermits }()
	default:
		time.Sleep(waitPollInterval)
		return m.checkRoute(key)
	}
	flat, timeout := key.flat, C.uint64_t(waitCallTimeout.Milliseconds())
	status := C.go_wait_for_route(m.table, key.app, &flat, toChars([]byte(key.text)), timeout)
	runtime.KeepAlive(m)
	return convertStatus(status)
}
