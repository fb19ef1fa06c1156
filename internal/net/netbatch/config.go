// Package netbatch is the source of a node's event loop. It coalesces the wake-ups of many TCP connections, as a network card
// coalesces interrupts. Go's poller wakes a thread for each request, which costs more than a point read. Here one
// worker reads all the clients' sockets that became readable during an interval, and wakes their readers
// together (journal/batched-sockets.md).
//
// Input that follows an interval without any is not delayed. Nor is that of another node, or of a client that answers at
// once, such as one inside a transaction, whose throughput the delay would limit.
package netbatch

import "time"

// Config holds the parameters of a Poller. They apply only to clients.
type Config struct {
	// Interval is the longest delay of a socket's input. With 0, none is delayed.
	Interval time.Duration
	// TakeMark, if set, is called after input has been read and before its reader gets it.
	TakeMark func() uint64
}
