package latency

import (
	"sync/atomic"
	"time"
)

// maxMemoryReadTime is the mean time below which reads are served from memory.
const maxMemoryReadTime = 200 * time.Microsecond

// ReadTime is a moving average of the time in which a node serves one read of another. The zero value is fast. It is goroutine-safe.
type ReadTime struct{ average atomic.Int64 }

// IsFast reports whether reads rarely wait for the disk. Waking a worker for a few of them then costs more than they do.
func (r *ReadTime) IsFast() bool { return r.average.Load() < int64(maxMemoryReadTime) }

// AddJob takes the duration of readCount consecutive reads.
func (r *ReadTime) AddJob(duration time.Duration, readCount int) {
	// The cap keeps one pause of the process from counting as a slow disk.
	const weight = 16
	sample := min(duration/time.Duration(readCount), 4*maxMemoryReadTime)
	r.average.Add((int64(sample) - r.average.Load()) / weight)
}
