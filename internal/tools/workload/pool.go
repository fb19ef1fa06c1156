package workload

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"sync"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"golang.org/x/sync/errgroup"

	"github.com/domicile-db/domicile/internal/base/prefetch"
	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/net/netbatch"
)

const (
	// queueTimeout is how long an operation may wait for a connection before it is dropped.
	queueTimeout       = 10 * time.Second
	reconnectDelay     = 250 * time.Millisecond
	maxConflictRetries = 50
	// immediateConflictRetries precede the retries that back off.
	immediateConflictRetries = 3
)

// statement is one SQL statement of the mix.
type statement struct{ name, sql string }

// operation is one scheduled execution of a statement.
type operation struct {
	statement *statement
	arguments []any
	// runBlock, if set, runs between BEGIN and COMMIT instead of statement. Its result becomes the reply's only value.
	runBlock func(*transactionBlock) int64
	// region indexes the region whose gateway runs the statement.
	region int
	// otherRegion indexes the second home of an operation of classCrossBorder or classForeignRead.
	otherRegion int
	class       class
	// roundTrip is the round-trip time from the gateway's region to the farthest home of the operation.
	roundTrip   time.Duration
	isCorporate bool
	due         time.Time
	// sendDelay is the time from due until a worker took the operation.
	sendDelay time.Duration
	// finish is called exactly once, and reports whether the operation did work. reply is set if it committed.
	finish func(outcome status, reply result) bool
}

// pool runs the operations of one class at one region. Classes do not share connections, so a slow class cannot
// delay a fast one, and a session token that covers foreign rows cannot make a local read wait.
type pool struct {
	target     *Target
	pollers    []*netbatch.Poller
	region     Region
	token      string
	statements []*statement
	queue      chan *operation
	// connections has one entry for each worker. An entry is nil while its worker is disconnected.
	connections []*connection
	statistics  *statistics
	timeline    *timeline
	// measured is set before the workers start.
	measured window
	// reportError receives the errors of statusFailed.
	reportError func(*operation, error)
}

// openConnection connects worker to its gateway, and prepares every statement of the class.
func (p *pool) openConnection(ctx context.Context, worker int) error {
	c, err := openConnection(ctx, p.region.GatewayURLs[worker%len(p.region.GatewayURLs)], p.pollers[rand.IntN(len(p.pollers))])
	if err != nil {
		return err
	}
	if p.target.IsPostgres {
		_, err = c.executeScript("SET default_transaction_isolation = '" + p.target.Isolation + "'")
	} else {
		_, err = c.executeScript(formatSetToken(p.token))
	}
	for _, s := range p.statements {
		if err == nil {
			if _, err = c.prepare(s.sql); err != nil {
				err = fmt.Errorf("prepare %s: %w", s.name, err)
			}
		}
	}
	if err != nil {
		c.close()
		return err
	}
	p.connections[worker] = c
	return nil
}

// openConnections opens all connections before the run. It tolerates gateways that are down, unless all are.
func (p *pool) openConnections(ctx context.Context) error {
	failures := make([]error, len(p.connections))
	var group errgroup.Group
	group.SetLimit(8)
	for worker := range p.connections {
		group.Go(func() error {
			failures[worker] = p.openConnection(ctx, worker)
			if classifyError(failures[worker]) == statusFailed {
				return failures[worker]
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return fmt.Errorf("region %s: %w", p.region.Name, err)
	}
	var lastFailure error
	failureCount := 0
	for _, failure := range failures {
		if failure != nil {
			lastFailure = failure
			failureCount++
		}
	}
	if failureCount > 0 && failureCount == len(failures) {
		return fmt.Errorf("region %s: %w", p.region.Name, lastFailure)
	}
	if failureCount > 0 {
		p.target.printProgress("run: %d of %d connections to region %s failed, and will be retried: %v",
			failureCount, len(failures), p.region.Name, lastFailure)
	}
	return nil
}

func (p *pool) closeConnections() {
	for worker := range p.connections {
		p.closeConnection(worker)
	}
}

func (p *pool) closeConnection(worker int) {
	if p.connections[worker] != nil {
		p.connections[worker].close()
		p.connections[worker] = nil
	}
}

// submit never blocks, which keeps the load open-loop.
func (p *pool) submit(op *operation) {
	select {
	case p.queue <- op:
	default:
		p.finish(op, statusDropped, result{}, 0, os.ErrDeadlineExceeded)
	}
}

// runWorkers returns once the queue is closed and every operation in it has finished. isDraining must be closed
// together with the queue, and stops the workers that cannot reconnect.
func (p *pool) runWorkers(ctx context.Context, isDraining <-chan struct{}) {
	var workers sync.WaitGroup
	for worker := range p.connections {
		workers.Go(func() { p.runWorker(ctx, worker, isDraining) })
	}
	workers.Wait()
	for op := range p.queue {
		p.finish(op, statusDropped, result{}, 0, os.ErrDeadlineExceeded)
	}
}

// runWorker takes operations only while it is connected, so the region's other gateways absorb a failed one's load.
func (p *pool) runWorker(ctx context.Context, worker int, isDraining <-chan struct{}) {
	for {
		if p.connections[worker] == nil && p.openConnection(ctx, worker) != nil {
			select {
			case <-time.After(reconnectDelay + rand.N(reconnectDelay)):
				continue
			case <-isDraining:
				return
			}
		}
		op, isOpen := <-p.queue
		if !isOpen {
			return
		}
		prefetch.GetStackRange().Prefetch()
		p.connections[worker].prefetchState()
		op.sendDelay = time.Since(op.due)
		if op.sendDelay > queueTimeout {
			p.finish(op, statusDropped, result{}, 0, os.ErrDeadlineExceeded)
			continue
		}
		if !p.execute(p.connections[worker], op) {
			p.closeConnection(worker)
		}
	}
}

// execute runs op and reports whether c is still usable.
func (p *pool) execute(c *connection, op *operation) bool {
	sentAt := time.Now()
	for retryCount := int64(0); ; retryCount++ {
		reply, err := c.executeOperation(op)
		outcome, isConnected := classifyError(err), true
		if err != nil {
			code := "connection_lost"
			serverError, isServerError := errors.AsType[*pgconn.PgError](err)
			if isServerError {
				code = serverError.Code
			}
			p.statistics.recordError(code)
			p.timeline.recordError(op, code, time.Since(sentAt))
			isConnected = isServerError && !c.pg.IsClosed()
		}
		if outcome == statusConflict && isConnected && retryCount < maxConflictRetries {
			if retryCount >= immediateConflictRetries {
				time.Sleep(rand.N(time.Duration(retryCount) * time.Millisecond))
			}
			continue
		}
		if outcome == statusFailed {
			p.reportError(op, err)
		}
		p.finish(op, outcome, reply, retryCount, err)
		return isConnected
	}
}

func (p *pool) finish(op *operation, outcome status, reply result, retryCount int64, err error) {
	endedAt := time.Now()
	didWork := op.finish(outcome, reply)
	counts := newCounts(outcome, didWork, retryCount)
	if err != nil && (errors.Is(err, os.ErrDeadlineExceeded) || hasCode(err, sqlerr.QueryCanceled, sqlerr.StatementCompletionUnknown)) {
		counts.TimedOut = 1
	}
	p.statistics.recordOperation(op, counts, endedAt, p.measured)
	p.timeline.recordOperation(op, counts, endedAt)
}
