// Package netbatch coalesces the wake-ups of many TCP connections, as a network card coalesces
// interrupts. Go's poller wakes a thread for each request, which costs more than a point read. Here one
// goroutine reads all the sockets that became readable during an interval, and wakes their readers
// together (journal/batched-sockets.md).
//
// Input that follows an interval without any is not delayed. Nor is that of a peer that answers at once,
// such as a client inside a transaction, whose throughput the delay would limit.
package netbatch

import (
	"time"

	"github.com/domicile-db/domicile/internal/net/eventloop"
)

// Config holds the parameters of a Poller.
type Config struct {
	// Interval is the longest delay of a socket's input.
	Interval time.Duration
	// DelaysAllSockets also delays the input of peers that answer at once.
	DelaysAllSockets bool
	// TakeMark, if set, is called after input has been read and before its reader gets it.
	TakeMark func() uint64
}

// Socket is implemented by the sockets that Poller.Adopt has taken over.
type Socket interface {
	// BindTask makes Read and Write park task instead of blocking. Only task may call them afterwards.
	BindTask(task *eventloop.Task)
	// ConsumeMark returns a result of Config.TakeMark from after all input so far had arrived. It returns
	// 0 until more input arrives. Only the goroutine that calls Read may call it.
	ConsumeMark() uint64
}
