package backup

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/domicile-db/domicile/internal/base/background"
	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/server/backup/archive"
)

// jobLease is how long a job runs without a GetStatus, so that a lost coordinator leaves nothing open.
const jobLease = time.Minute

// job is a command that outlasts its statement.
type job struct {
	request *Request
	cancel  context.CancelCauseFunc
	lease   *time.Timer
	// seals receives the argument of SetSeal.
	seals chan txn.Seal
	// ownSubjectSegments is set once an export has registered its holders. allSubjectSegments receives the argument of WriteRows.
	ownSubjectSegments atomic.Pointer[[]archive.Segment]
	allSubjectSegments chan []archive.Segment
	rowCount           atomic.Int64
	// wasPolled is set with each renewal of the lease.
	wasPolled atomic.Bool
	// isAbandoned is set canceledCallTimeout after the cancellation.
	isAbandoned atomic.Bool

	// The remaining fields belong to the job's goroutine until done is closed. After an error only err is valid.
	done                                 chan struct{}
	err                                  error
	token                                txn.Position
	segments                             []archive.Segment
	partBuckets                          []placement.BucketSet
	isStageCommitted                     bool
	missingValues                        []MissingValues
	legacyOffsets                        archive.LedgerOffsets
	unreadableBackups                    []UnreadableBackup
	exhaustedSequences                   []string
	sequenceBounds                       []SequenceBound
	tentativeErasures, undecidedErasures []string
}

func (j *job) isDone() bool {
	select {
	case <-j.done:
		return true
	default:
		return false
	}
}

// jobRunner runs one job at a time, and keeps the result of each until its lease ends.
type jobRunner struct {
	mutex sync.Mutex
	last  *job
	// leased maps job IDs to jobs.
	leased    sync.Map
	isStopped bool
}

var errNodeStopping = errors.New("the node is stopping")

func (r *jobRunner) startJob(request *Request, run func(context.Context, *job) error) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.isStopped {
		return errNodeStopping
	}
	if r.last != nil && !r.last.isDone() {
		return fmt.Errorf("this node is running the step %q of backup %q", r.last.request.Command, r.last.request.Name)
	}
	ctx, cancel := context.WithCancelCause(context.Background())
	j := &job{request: request, cancel: cancel, seals: make(chan txn.Seal, 1), allSubjectSegments: make(chan []archive.Segment, 1), done: make(chan struct{})}
	j.lease = time.AfterFunc(jobLease, func() {
		cancel(fmt.Errorf("the client has been silent for %v", jobLease))
		r.leased.CompareAndDelete(request.JobID, j)
	})
	context.AfterFunc(ctx, func() { time.AfterFunc(canceledCallTimeout, func() { j.isAbandoned.Store(true) }) })
	r.leased.Store(request.JobID, j)
	r.last = j
	go func() {
		defer close(j.done)
		defer cancel(nil)
		j.err = background.Call(func() error { return run(ctx, j) })
	}()
	return nil
}

// startReadingJob is startJob for a job that holds nothing of the node's store, so that it may be left running as a whole.
func (r *jobRunner) startReadingJob(request *Request, run func(context.Context, *job) error) error {
	return r.startJob(request, func(ctx context.Context, j *job) error { return j.callVolume(func() error { return run(ctx, j) }) })
}

func (r *jobRunner) controlJob(request *Request) (Response, error) {
	r.mutex.Lock()
	j := r.last
	r.mutex.Unlock()
	if leased, exists := r.leased.Load(request.JobID); exists {
		j = leased.(*job)
	}
	if j == nil || j.request.JobID != request.JobID {
		return Response{}, errors.New("the node has no such job: it may have restarted")
	}
	if request.Command == Cancel {
		j.cancel(errors.New("the client has canceled the job"))
		<-j.done
		return Response{}, nil
	}
	if request.Command == SetSeal {
		sendUnlessFull(j.seals, request.Seal)
	}
	if request.Command == WriteRows {
		sendUnlessFull(j.allSubjectSegments, request.Segments)
	}
	j.wasPolled.Store(true)
	if j.lease.Reset(jobLease); !j.isDone() {
		response := Response{RowCount: j.rowCount.Load()}
		if segments := j.ownSubjectSegments.Load(); segments != nil {
			response.IsRegistered, response.Segments = true, *segments
		}
		return response, nil
	} else if j.err != nil {
		return Response{}, j.err
	}
	return Response{
		IsDone: true, RowCount: j.rowCount.Load(), Token: j.token, Segments: j.segments, LegacyOffsets: j.legacyOffsets, IsStageCommitted: j.isStageCommitted,
		MissingValues: j.missingValues, SequenceBounds: j.sequenceBounds, TentativeErasures: j.tentativeErasures, UndecidedErasures: j.undecidedErasures,
		PartBuckets: j.partBuckets, UnreadableBackups: j.unreadableBackups, ExhaustedSequences: j.exhaustedSequences,
	}, nil
}

func sendUnlessFull[T any](channel chan<- T, sent T) {
	select {
	case channel <- sent:
	default:
	}
}

func receiveUnlessDone[T any](ctx context.Context, channel <-chan T) (received T, err error) {
	select {
	case received = <-channel:
	case <-ctx.Done():
		err = context.Cause(ctx)
	}
	return received, err
}

// stop cancels the job in progress and waits for it.
func (r *jobRunner) stop() {
	r.mutex.Lock()
	j := r.last
	r.isStopped = true
	r.mutex.Unlock()
	if j != nil {
		j.cancel(errNodeStopping)
		<-j.done
	}
}
