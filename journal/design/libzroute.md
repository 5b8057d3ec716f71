# The C interface and the Go package

## Problem

A Go proxy that mirrored the table from a watch took 581 MB. The aim was one reader for all languages, with a pick under
100 ns slower than in Rust.

## Decisions

- **cgo, not a reader in Go.** A second reader would save the cgo call, but would have to follow every change of the layout
  and of the staleness rules.
- **The caller owns a route of 256 bytes,** with a `sockaddr` and three C strings. Accessor functions would let the
  structure grow freely, but each costs Go another call. It has 20 spare bytes instead.
- **A query starts with its size.** A larger query is accepted only if the unknown fields are zero, because an ignored
  filter would be a wrong answer.
- **Stale is a status with an answer,** and a stale empty answer is another status, so that a test for `ZROUTE_OK` alone
  fails closed.
- **Go builds the query in a C function** from flat arguments. cgo rejects a Go structure that holds unpinned Go pointers.
- **`#cgo noescape` and `nocallback`** keep the route on the stack. Without them a pick allocated 256 bytes and took
  431 ns instead of 261, on an overloaded machine. They need Go 1.24, which Debian 12 lacks.
- **Filling the route in place and passing the table as an integer** took Go's median from 111 to 129 ns more than Rust to
  89 to 112, and C's from 33 to 27. The cgo call is most of the rest, so the target is met only in quiet rounds.
- **`Close` leaves the unmapping to the garbage collector.** A lock or a reference count would make all goroutines write
  one cache line, and an immediate free would crash a concurrent pick.

## What the first test found

The test of a restart killed the founder half a second after its peers had joined. It came back as a fresh fleet of one
with an empty table, and both examples failed requests. An agent that resumes its previous table passes the same test.
