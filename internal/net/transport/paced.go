package transport

import (
	"os"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/domicile-db/domicile/internal/base/clock"
	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/stagetime"
	"github.com/domicile-db/domicile/internal/net/eventloop"
)

// The sessions of a busy node send to each node of their zone in most passes of the event loop, and a write costs more than all
// that it carries. So without CPU headroom, their messages share one write in each interval (journal/write-exchanges.md).

// maxPacedBytes bounds a message that waits. A larger one is a page of a scan or a bulk write, whose round trips are its limit.
const maxPacedBytes = 16 << 10

// isPaced reports whether only the sessions that it serves wait for m. The logs and the executors' chains of transactions never wait.
func isPaced(m *message.Message) bool {
	switch m.Kind {
	case message.ReadRequest, message.ReadReply, message.StatementRequest, message.StatementReply, message.UnconfirmedSubmit:
		return len(m.Public)+len(m.Personal) <= maxPacedBytes
	default:
		return false
	}
}

// pacedPeers holds the peers whose messages wait for the next interval. Any other write to a peer takes them along.
type pacedPeers struct {
	unflushedPeers
	// isScheduled is set from the first message of an interval until flush runs. flushedAt is a stagetime.Instant.
	isScheduled atomic.Bool
	flushedAt   atomic.Int64
	timer       clock.Timer
	flush       *eventloop.Task
}

func (t *Transport) startPacing() {
	t.paced.timer, t.paced.flush = clock.NewTimer(t.lifetime), eventloop.NewCallback(t.config.Poller.Loop, eventloop.Normal, t.flushPacedPeers)
	t.goroutines.Go(func() {
		for t.paced.timer.Wait() {
			t.paced.flush.Wake()
		}
	})
}

// tryPace reports whether m, which is in the queue of p, waits for the next interval.
func (t *Transport) tryPace(p *peer, m *message.Message) bool {
	if t.config.GetIntervals == nil || p.isWideArea || !isPaced(m) {
		return false
	}
	interval := time.Duration(experimentMicroseconds.Load()) * time.Microsecond
	if interval == 0 {
		return false
	}
	if t.paced.addPeer(p); t.paced.isScheduled.Swap(true) {
		return true
	}
	if delay := interval - time.Duration(int64(stagetime.ReadClock())-t.paced.flushedAt.Load()); delay > 0 {
		t.paced.timer.Reset(delay)
	} else {
		t.paced.flush.Wake()
	}
	return true
}

func (t *Transport) flushPacedPeers() {
	if t.config.BeforeFlush != nil {
		t.config.BeforeFlush()
	}
	t.paced.flushedAt.Store(int64(stagetime.ReadClock()))
	t.paced.isScheduled.Store(false)
	t.paced.flushPeers()
}

// experimentMicroseconds is the number in the file DOMICILE_EXPERIMENT_FILE. It is only for measurements.
var experimentMicroseconds atomic.Int64

func init() {
	if path := os.Getenv("DOMICILE_EXPERIMENT_FILE"); path != "" {
		go func() {
			for range time.Tick(500 * time.Millisecond) {
				text, _ := os.ReadFile(path)
				number, _ := strconv.ParseInt(strings.TrimSpace(string(text)), 10, 64)
				experimentMicroseconds.Store(number)
			}
		}()
	}
}
