// Package netbatch is the source of a node's event loop. It coalesces the wake-ups of many TCP connections, as a network card
// coalesces interrupts. Go's poller wakes a thread for each request, which costs more than a point read. Here one
// worker reads all the clients' sockets that became readable during an interval, and wakes their readers
// together (journal/batched-sockets.md).
//
// Input that follows an interval without any is not delayed. Nor is that of another node, or of a client that answers at
// once, such as one inside a transaction, whose throughput the delay would limit.
package netbatch

import "github.com/domicile-db/domicile/internal/base/cadence"

// Config holds the parameters of a Poller.
type Config struct {
	// GetIntervals, if set, returns the longest delays of a socket's input. With 0, none is delayed.
	GetIntervals func() cadence.Intervals
	// TakeMark, if set, is called after a client's input has been read and before its reader gets it.
	TakeMark func() uint64
}
