package zroute

// #include <zroute.h>
import "C"

import (
	"errors"
	"fmt"
)

var (
	// ErrNoRoute means that no routable instance matches.
	ErrNoRoute = createError(C.ZROUTE_NO_ROUTE)
	// ErrStale accompanies last known routes, whose instances may have stopped: the agent is down or catching up.
	ErrStale = createError(C.ZROUTE_STALE)
	// ErrStaleNoRoute means that the answer is stale and has no route. It matches [ErrNoRoute], and not [ErrStale].
	ErrStaleNoRoute = fmt.Errorf("%w, but the agent is down, hung or catching up", ErrNoRoute)
	// ErrHostConflict means that rows of several apps list a host.
	ErrHostConflict = createError(C.ZROUTE_HOST_CONFLICT)
	// ErrArgument means that a name is not UTF-8, that a split is malformed, or that an argument exceeds its limit.
	ErrArgument = errors.New("zroute: invalid argument")
	// ErrFormat means that the file is not a complete route table.
	ErrFormat = createError(C.ZROUTE_ERROR_FORMAT)
	// ErrVersion means that the agent writes another format version than libzroute reads.
	ErrVersion = createError(C.ZROUTE_ERROR_VERSION)
	// ErrCorrupt means that something other than the agent has modified the file.
	ErrCorrupt = createError(C.ZROUTE_ERROR_CORRUPT)
	// ErrClosed means that the table has been closed.
	ErrClosed = errors.New("zroute: the table is closed")

	errRejectedArgument = fmt.Errorf("%w: a name is not UTF-8, Split is not KEY:VALUE:PERCENT, or over %d routes are excluded",
		ErrArgument, C.ZROUTE_MAX_EXCLUDED_ROUTES)
)

type openError struct {
	message string
	cause   error
}

func (e *openError) Error() string { return "zroute: " + e.message }

func (e *openError) Unwrap() error { return e.cause }

func createError(status C.zroute_status) error {
	return errors.New("zroute: " + C.GoString(C.zroute_describe_status(status)))
}

func convertStatus(status C.zroute_status) error {
	switch status {
	case C.ZROUTE_OK:
		return nil
	case C.ZROUTE_NO_ROUTE:
		return ErrNoRoute
	case C.ZROUTE_STALE:
		return ErrStale
	case C.ZROUTE_STALE_NO_ROUTE:
		return ErrStaleNoRoute
	case C.ZROUTE_HOST_CONFLICT:
		return ErrHostConflict
	case C.ZROUTE_ERROR_ARGUMENT:
		return errRejectedArgument
	case C.ZROUTE_ERROR_FORMAT:
		return ErrFormat
	case C.ZROUTE_ERROR_VERSION:
		return ErrVersion
	case C.ZROUTE_ERROR_CORRUPT:
		return ErrCorrupt
	}
	return createError(status)
}
