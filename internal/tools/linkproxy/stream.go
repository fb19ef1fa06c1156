package linkproxy

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// maxStreamQueuedBytes allows 450 MB/s on one link at a one-way delay of 150 ms.
	maxStreamQueuedBytes = 64 << 20
	// Past maxTotalQueuedBytes, each stream is limited to minStreamQueuedBytes, so none starves.
	maxTotalQueuedBytes  = 1 << 30
	minStreamQueuedBytes = 256 << 10
	// maxBacklogAge is how long a destination may refuse data before its source gets backpressure.
	maxBacklogAge = 100 * time.Millisecond
	// chunkOverheadBytes is charged for each chunk, so that one-byte writes are bounded too.
	chunkOverheadBytes = 64
)

// chunk is the result of one read. Its due time is computed from the link's current delay, so that a
// heal also releases the bytes that are already queued.
type chunk struct {
	data      []byte
	arrivedAt time.Duration
}

// socket is a non-blocking descriptor that the Go runtime does not poll.
type socket struct {
	descriptor int
	events     uint32 // the registered epoll events; 0 means not registered
}

// stream is one forwarded connection. It belongs to one eventLoop, whose mutex guards it.
type stream struct {
	id                  int32
	link                link
	source, destination socket
	capture             *os.File // nil if the link is not captured
	overlap             captureOverlap
	conditions

	queue       []chunk
	queuedBytes int64
	// isSourceClosed means that the stream closes once its queue is empty.
	isSourceClosed bool
	// isBlocked means that the destination's socket buffer is full.
	isBlocked bool
	// heapIndex is the stream's index in its loop's streamHeap, or -1.
	heapIndex int
}

// newStream takes over the sockets of source and destination, and closes both net.Conn values.
func newStream(l link, source, destination net.Conn, capture *os.File) (*stream, error) {
	s := &stream{link: l, capture: capture, heapIndex: -1}
	var sourceErr, destinationErr error
	s.source.descriptor, sourceErr = detachDescriptor(source)
	s.destination.descriptor, destinationErr = detachDescriptor(destination)
	if err := errors.Join(sourceErr, destinationErr, enableTimestamps(s.source.descriptor)); err != nil {
		s.closeSockets()
		return nil, err
	}
	return s, nil
}

// detachDescriptor closes connection, and returns a duplicate of its descriptor, or -1 and an error.
func detachDescriptor(connection net.Conn) (int, error) {
	defer func() { _ = connection.Close() }()
	systemConnection, ok := connection.(syscall.Conn)
	if !ok {
		return -1, fmt.Errorf("connection of type %T has no descriptor", connection)
	}
	raw, err := systemConnection.SyscallConn()
	if err != nil {
		return -1, err
	}
	descriptor := -1
	controlErr := raw.Control(func(original uintptr) { descriptor, err = unix.FcntlInt(original, unix.F_DUPFD_CLOEXEC, 0) })
	return descriptor, errors.Join(controlErr, err)
}

func (s *stream) closeSockets() {
	_ = unix.Close(s.source.descriptor)
	_ = unix.Close(s.destination.descriptor)
}

// getDueTime returns when the oldest chunk is to be delivered. The queue must not be empty.
func (s *stream) getDueTime() time.Duration { return s.queue[0].arrivedAt + s.delay }

func (s *stream) canRead(now time.Duration, totalQueuedBytes int64) bool {
	switch {
	case s.isSourceClosed:
		return false
	case s.queuedBytes < minStreamQueuedBytes:
		return true
	case s.isBlocked && now-s.getDueTime() > maxBacklogAge:
		return false
	}
	return s.queuedBytes < maxStreamQueuedBytes && totalQueuedBytes < maxTotalQueuedBytes
}

// enqueue captures data and queues a copy. It fails only if the capture file cannot be written.
func (s *stream) enqueue(data []byte, arrivedAt time.Duration) error {
	if s.capture != nil {
		if _, err := s.capture.Write(s.overlap.extendChunk(data)); err != nil {
			return fmt.Errorf("capture: %w", err)
		}
	}
	if s.lossPercent > 0 && 100*rand.Float64() < s.lossPercent {
		arrivedAt += retransmissionTimeout
	}
	s.queue = append(s.queue, chunk{data: bytes.Clone(data), arrivedAt: arrivedAt})
	s.queuedBytes += int64(len(data)) + chunkOverheadBytes
	return nil
}

// writeDueChunks makes one write of the chunks that are due by deadline, at most cap(vectors) of them.
func (s *stream) writeDueChunks(deadline time.Duration, vectors [][]byte) error {
	dueBytes := 0
	for _, c := range s.queue {
		if c.arrivedAt+s.delay > deadline || len(vectors) == cap(vectors) {
			break
		}
		vectors = append(vectors, c.data)
		dueBytes += len(c.data)
	}
	if dueBytes == 0 {
		return nil
	}
	writtenBytes, err := unix.Writev(s.destination.descriptor, vectors)
	clear(vectors)
	if err != nil && !isRetryable(err) {
		return err
	}
	s.isBlocked = writtenBytes < dueBytes
	for writtenBytes > 0 {
		oldest := &s.queue[0]
		count := min(writtenBytes, len(oldest.data))
		writtenBytes -= count
		s.queuedBytes -= int64(count)
		if oldest.data = oldest.data[count:]; len(oldest.data) == 0 {
			*oldest = chunk{}
			// An emptied queue keeps its array.
			if len(s.queue) == 1 {
				s.queue = s.queue[:0]
			} else {
				s.queue = s.queue[1:]
			}
			s.queuedBytes -= chunkOverheadBytes
		}
	}
	return nil
}

func isRetryable(err error) bool { return errors.Is(err, unix.EAGAIN) || errors.Is(err, unix.EINTR) }

// streamHeap implements heap.Interface over the streams that wait for a due time, earliest first.
type streamHeap []*stream

func (h streamHeap) Len() int           { return len(h) }
func (h streamHeap) Less(i, j int) bool { return h[i].getDueTime() < h[j].getDueTime() }

func (h streamHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].heapIndex, h[j].heapIndex = i, j
}

func (h *streamHeap) Push(value any) {
	s := value.(*stream)
	s.heapIndex = len(*h)
	*h = append(*h, s)
}

func (h *streamHeap) Pop() any {
	last := len(*h) - 1
	s := (*h)[last]
	(*h)[last], s.heapIndex = nil, -1
	*h = (*h)[:last]
	return s
}
