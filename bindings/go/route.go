package zroute

// #include <zroute.h>
import "C"

import (
	"encoding/binary"
	"net/netip"
	"unsafe"
)

// A Route is a copy of one routable instance. It stays valid however the table changes.
type Route struct {
	// The only field, so that a []Route is an array of zroute_route.
	raw C.zroute_route
}

// An Instance is a [Route] with its metadata.
type Instance struct {
	Route
	Metadata map[string]string
}

// Address returns where to connect.
func (r *Route) Address() netip.AddrPort {
	address := r.raw.address[:]
	port := binary.BigEndian.Uint16(address[2:])
	switch binary.NativeEndian.Uint16(address) {
	case C.AF_INET:
		return netip.AddrPortFrom(netip.AddrFrom4([4]byte(address[4:])), port)
	case C.AF_INET6:
		return netip.AddrPortFrom(netip.AddrFrom16([16]byte(address[8:])), port)
	}
	return netip.AddrPort{}
}

// Weight returns the share of picks, relative to the app's other instances in the region.
func (r *Route) Weight() uint16 { return uint16(r.raw.weight) }

// Version returns the owner's version of the row.
func (r *Route) Version() uint64 { return uint64(r.raw.version) }

// ID returns the id of the instance, which is unique within its node.
func (r *Route) ID() string { return copyName(&r.raw.id) }

// Node returns the name of the node that runs the instance.
func (r *Route) Node() string { return copyName(&r.raw.node) }

// Region returns the name of that node's region.
func (r *Route) Region() string { return copyName(&r.raw.region) }

// IsSuspended returns whether an instance of a [Query] with Startable has yet to be started.
func (r *Route) IsSuspended() bool { return r.raw.state == C.ZROUTE_SUSPENDED }

// copyName does not use C.GoString, which would move the route to the heap.
func copyName(name *[64]C.char) string { return string(borrowName(name)) }

func borrowName(name *[64]C.char) []byte {
	text := (*[64]byte)(unsafe.Pointer(name))
	length := 0
	for length < len(text) && text[length] != 0 {
		length++
	}
	return text[:length]
}

func copyInstances(list *C.zroute_instance_list) []Instance {
	copyString := func(text C.zroute_string) string { return C.GoStringN(text.data, C.int(text.length)) }
	instances := make([]Instance, list.count)
	for index, instance := range unsafe.Slice(list.instances, list.count) {
		metadata := make(map[string]string, instance.metadata_count)
		for _, entry := range unsafe.Slice(instance.metadata, instance.metadata_count) {
			metadata[copyString(entry.key)] = copyString(entry.value)
		}
		instances[index] = Instance{Route{instance.route}, metadata}
	}
	return instances
}
