// Package prefetch asks the processor to load memory into its cache. The loads overlap, whereas the code that later
// uses the memory would miss the cache one line after another. A prefetch never faults, so any address is safe.
package prefetch

import "unsafe"

// Range is a range of addresses. It does not keep their memory alive.
type Range struct{ start, end uintptr }

// GetObjectRange returns the memory of *object, which must be on the heap or nil.
func GetObjectRange[T any](object *T) Range {
	if object == nil {
		return Range{}
	}
	start := uintptr(unsafe.Pointer(object))
	return Range{start, start + unsafe.Sizeof(*object)}
}

// GetArrayRange returns the first maxBytes of the capacity of elements.
func GetArrayRange[T any](elements []T, maxBytes uintptr) Range {
	first := unsafe.SliceData(elements)
	start := uintptr(unsafe.Pointer(first))
	return Range{start, start + min(uintptr(cap(elements))*unsafe.Sizeof(*first), maxBytes)}
}

// GetStackRange returns the part of the stack that a goroutine typically uses soon after a wait.
func GetStackRange() Range {
	const calleeBytes, callerBytes = 3072, 2048
	var local byte
	address := uintptr(unsafe.Pointer(&local))
	return Range{address - calleeBytes, address + callerBytes}
}

// Prefetch starts to load r for writing, and returns at once.
func (r Range) Prefetch() {
	if r.start < r.end {
		prefetchLines(r.start, r.end)
	}
}
