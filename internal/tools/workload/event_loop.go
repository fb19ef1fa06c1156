package workload

import (
	"context"
	"errors"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/domicile-db/domicile/internal/base/prefetch"
	"github.com/domicile-db/domicile/internal/base/sqlerr"
)

const (
	// passInterval is how long a due operation may wait to be sent, and a reply to be read. Both waits are part of the measured latency.
	passInterval = 400 * time.Microsecond
	// maxIdleTime bounds the delay of events that do not wake an idle loop: new connections, retries and cancellation.
	maxIdleTime = 5 * time.Millisecond
	// maxPassOperations bounds what one source or pool starts in a pass, so that a loop that has fallen behind still reads replies.
	maxPassOperations  = 256
	maxPassReplies     = 4096
	maxConflictRetries = 50
	// immediateConflictRetries precede the retries that back off.
	immediateConflictRetries = 3
)

// eventLoop generates, sends and finishes an equal share of the operations on one goroutine. A goroutine for each
// connection would cost more than the system calls (journal/benchmark-generator.md).
type eventLoop struct {
	*runner
	epollSet int
	// clients is keyed by descriptor.
	clients map[int32]*client
	// pools is indexed by region times classCount, plus class. Each pool.ownerPools follows those.
	pools []*pool
	// nextSlots holds the number of each source's next operation. The loops take the numbers in turn.
	nextSlots   []int
	backoffs    []*client
	dialResults chan dialResult
	dialers     sync.WaitGroup
	events      [maxPassReplies]unix.EpollEvent
	readable    []*client
	wireBuffers

	statistics       [classCount]*statistics
	schedulingDelays *latencySeries
	// unfinishedCount counts the operations that are queued or in flight, and queuedCount the former.
	unfinishedCount int
	queuedCount     atomic.Int64
}

func newEventLoop(r *runner, index, connectionLimit int) (_ *eventLoop, err error) {
	l := &eventLoop{runner: r, clients: map[int32]*client{}, nextSlots: slices.Repeat([]int{index}, len(r.traffic.sources)), schedulingDelays: newDelaySeries()}
	for c := range l.statistics {
		l.statistics[c] = newStatistics()
		l.statistics[c].networkAllowance = r.options.NetworkAllowance
	}
	l.createPools(connectionLimit)
	maxClientCount := 0
	for _, p := range l.pools {
		maxClientCount += p.maxSize
	}
	l.dialResults = make(chan dialResult, maxClientCount)
	l.epollSet, err = unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	return l, err
}

func (l *eventLoop) openClients(ctx context.Context) error {
	clients := make([][]*client, len(l.pools))
	var group errgroup.Group
	for i, p := range l.pools {
		group.Go(func() (err error) {
			clients[i], err = p.openInitialClients(ctx)
			return err
		})
	}
	err := group.Wait()
	for i, p := range l.pools {
		for j, c := range clients[i] {
			p.addClient(ctx, c, j%len(p.growthCounts))
		}
	}
	return err
}

func (l *eventLoop) countConnections() (count int) {
	for _, p := range l.pools {
		count += p.size - p.growthCount
	}
	return count
}

// close requires that the context of the connections has ended.
func (l *eventLoop) close() {
	l.dialers.Wait()
	for range len(l.dialResults) {
		if dial := <-l.dialResults; dial.client != nil {
			dial.client.close()
		}
	}
	for _, c := range l.clients {
		c.close()
	}
	_ = unix.Close(l.epollSet) // It holds no data.
}

// run returns when every operation has finished. After drainTimeout, or if ctx ends, those in flight get an unknown outcome.
func (l *eventLoop) run(ctx context.Context) {
	drainDeadline, nextTimeoutCheck := l.measured.end.Add(drainTimeout), l.start
	for now := time.Now(); ctx.Err() == nil && now.Before(drainDeadline); now = time.Now() {
		for range len(l.dialResults) {
			dial := <-l.dialResults
			dial.pool.finishDial(ctx, dial)
		}
		eventCount := l.receiveReplies(ctx)
		l.resumeBackoffs(ctx, now)
		if now.After(nextTimeoutCheck) {
			l.abandonOperations(ctx, now.Add(-replyTimeout))
			nextTimeoutCheck = now.Add(time.Second)
		}
		nextDue := l.generateOperations(now)
		isDraining := !nextDue.Before(l.measured.end)
		l.startOperations(ctx, now, isDraining)
		if isDraining && l.unfinishedCount == 0 {
			return
		}
		// The pass that follows a signal is only early.
		if idleTime := min(time.Until(nextDue), maxIdleTime); eventCount == 0 && idleTime > passInterval {
			_, _ = unix.Ppoll([]unix.PollFd{{Fd: int32(l.epollSet), Events: unix.POLLIN}}, new(unix.NsecToTimespec(int64(idleTime))), nil)
		} else if remaining := passInterval - time.Since(now); remaining > 0 {
			_ = unix.Nanosleep(new(unix.NsecToTimespec(int64(remaining))), nil)
		}
	}
	l.abandonOperations(ctx, time.Now())
	for _, p := range l.pools {
		l.dropOperations(p, l.measured.end)
	}
}

// generateOperations queues the operations that are due, at even intervals, and returns when the next one is. After a
// delay it catches up, and each operation keeps the time at which it was due.
func (l *eventLoop) generateOperations(now time.Time) (nextDue time.Time) {
	nextDue = l.measured.end
	runSeconds := l.measured.end.Sub(l.start).Seconds()
	for i, source := range l.traffic.sources {
		for count := 0; source.computeDueSeconds(l.nextSlots[i]) < runSeconds; count++ {
			due := l.start.Add(time.Duration(source.computeDueSeconds(l.nextSlots[i]) * float64(time.Second)))
			if due.After(now) || count == maxPassOperations {
				if due.Before(nextDue) {
					nextDue = due
				}
				break
			}
			l.nextSlots[i] += l.loopCount
			l.sourceMutexes[i].Lock()
			op := source.generate()
			l.sourceMutexes[i].Unlock()
			if op == nil {
				continue
			}
			if op.due = due; l.measured.contains(due) {
				l.schedulingDelays.record(time.Since(due), 0, Counts{Completed: 1})
			}
			p := l.selectPool(op)
			p.queue = append(p.queue, op)
			l.unfinishedCount++
		}
	}
	return nextDue
}

func (l *eventLoop) startOperations(ctx context.Context, now time.Time, isDraining bool) {
	queuedCount := 0
	for _, p := range l.pools {
		if len(p.queue) == 0 {
			continue
		}
		if l.dropOperations(p, now.Add(-queueTimeout)); isDraining && p.connectedCount == 0 {
			l.dropOperations(p, l.measured.end)
		}
		for range min(len(p.queue), len(p.idle)+len(p.spares), maxPassOperations) {
			c, op := p.takeClient(), popFirst(&p.queue)
			p.busyCount++
			c.operation, c.sentAt, c.retryCount = op, time.Now(), 0
			op.sendDelay, op.networkDelay, op.gatewayNumber = c.sentAt.Sub(op.due), c.networkDelay, int32(p.gatewayIndexes[c.gatewayIndex]+1)
			l.startAttempt(ctx, c)
		}
		p.grow(ctx)
		queuedCount += len(p.queue)
	}
	l.queuedCount.Store(int64(queuedCount))
}

// dropOperations ends the queued operations that were due before limit.
func (l *eventLoop) dropOperations(p *pool, limit time.Time) {
	for len(p.queue) > 0 && p.queue[0].due.Before(limit) {
		l.finishOperation(popFirst(&p.queue), statusDropped, serverReply{err: os.ErrDeadlineExceeded}, 0)
	}
}

// abandonOperations closes the connections whose operation was sent by limit.
func (l *eventLoop) abandonOperations(ctx context.Context, limit time.Time) {
	for _, c := range l.clients {
		if c.operation != nil && !c.sentAt.After(limit) {
			l.backoffs = slices.DeleteFunc(l.backoffs, func(other *client) bool { return other == c })
			l.handleReply(ctx, c, serverReply{err: os.ErrDeadlineExceeded})
		}
	}
}

func (l *eventLoop) resumeBackoffs(ctx context.Context, now time.Time) {
	for range len(l.backoffs) {
		if c := popFirst(&l.backoffs); c.retryAt.After(now) {
			l.backoffs = append(l.backoffs, c)
		} else {
			c.retryAt = time.Time{}
			l.startAttempt(ctx, c)
		}
	}
}

func (l *eventLoop) startAttempt(ctx context.Context, c *client) {
	if op := c.operation; op.runBlock == nil {
		l.sendRequest(ctx, c, statementCall{op.statement.sql, op.arguments})
	} else {
		c.block = startTransactionBlock(op.runBlock)
		l.sendRequest(ctx, c, c.block.call)
	}
}

// sendRequest only prepares a statement of a transactionBlock that c has not used yet. handleReply then sends it.
func (l *eventLoop) sendRequest(ctx context.Context, c *client, call statementCall) {
	description := c.pool.descriptions[call.sql]
	if description == nil {
		description = c.statements[call.sql]
	}
	var err error
	if description == nil {
		err = l.sendPreparation(c, call.sql)
	} else {
		err = l.sendStatement(c, description, call.arguments)
	}
	if err != nil {
		l.handleReply(ctx, c, serverReply{err: err})
	}
}

// receiveReplies leaves the input of an idle client unread, so it learns of a closed connection at its next request, as pgx does.
func (l *eventLoop) receiveReplies(ctx context.Context) (eventCount int) {
	eventCount, _ = unix.EpollWait(l.epollSet, l.events[:], 0) // After an error the count is -1, and the events remain.
	l.readable = l.readable[:0]
	for i := range eventCount {
		if c := l.clients[l.events[i].Fd]; c != nil {
			prefetch.GetObjectRange(c).Prefetch()
			l.readable = append(l.readable, c)
		}
	}
	for _, c := range l.readable {
		prefetch.GetObjectRange(c.socket).Prefetch()
		prefetch.GetObjectRange(c.operation).Prefetch()
	}
	for _, c := range l.readable {
		if c.operation != nil && c.retryAt.IsZero() {
			if reply, isComplete := l.receiveReply(c); isComplete {
				l.handleReply(ctx, c, reply)
			}
		}
	}
	return eventCount
}

// handleReply sends the next request of c's operation, or finishes the attempt.
func (l *eventLoop) handleReply(ctx context.Context, c *client, reply serverReply) {
	if prepared := c.preparing; prepared != nil {
		if c.preparing = nil; reply.err == nil {
			c.statements[prepared.SQL] = prepared
			l.sendRequest(ctx, c, c.block.call)
			return
		}
	}
	if c.block != nil {
		if c.block.resume(reply) {
			l.sendRequest(ctx, c, c.block.call)
			return
		}
		reply, c.block = c.block.reply, nil
	}
	l.finishAttempt(ctx, c, reply)
}

func (l *eventLoop) finishAttempt(ctx context.Context, c *client, reply serverReply) {
	op, outcome, isConnected := c.operation, statusCommitted, reply.transactionStatus != 0
	if reply.err != nil {
		code := "connection_lost"
		if serverError, isServerError := errors.AsType[*pgconn.PgError](reply.err); isServerError {
			code = serverError.Code
		}
		outcome = classifyError(reply.err)
		l.statistics[op.class].recordError(code)
		l.timelines[op.region][op.class].recordError(op, code, time.Since(c.sentAt))
	}
	if outcome == statusConflict && isConnected && c.retryCount < maxConflictRetries {
		if c.retryCount++; c.retryCount <= immediateConflictRetries {
			l.startAttempt(ctx, c)
		} else {
			c.retryAt, l.backoffs = time.Now().Add(rand.N(time.Duration(c.retryCount-1)*time.Millisecond)), append(l.backoffs, c)
		}
		return
	}
	if outcome == statusFailed {
		l.traffic.reportError(op, reply.err)
	}
	l.finishOperation(op, outcome, reply, c.retryCount)
	c.pool.busyCount--
	if c.operation = nil; isConnected {
		c.pool.releaseClient(c)
	} else {
		c.pool.replaceClient(ctx, c)
	}
}

func (l *eventLoop) finishOperation(op *operation, outcome status, reply serverReply, retryCount int64) {
	endedAt := time.Now()
	counts := newCounts(outcome, op.finish(outcome, reply.result), retryCount)
	if err := reply.err; err != nil && (errors.Is(err, os.ErrDeadlineExceeded) || hasCode(err, sqlerr.QueryCanceled, sqlerr.StatementCompletionUnknown)) {
		counts.TimedOut = 1
	}
	l.unfinishedCount--
	l.statistics[op.class].recordOperation(op, counts, endedAt, l.measured)
	l.timelines[op.region][op.class].recordOperation(op, counts, endedAt)
}
