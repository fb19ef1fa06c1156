package shard

import (
	"fmt"
	"slices"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/txn"
)

const (
	// maxJobReadCount bounds the reads that wait for each other's storage reads.
	maxJobReadCount = 16
	// maxReplyBytes ends a reply early. It bounds the work of ReceiveReads, and the memory that one decoded row retains.
	maxReplyBytes = 64 << 10
)

// ReadJob is reads of one other node that ReceiveReads could not answer at once.
type ReadJob struct {
	from  txn.NodeID
	reads []remoteRead
	// hasWaited is set once the reads have been parked. Their gateway then gets the reason, and asks again.
	hasWaited bool
	// reply holds results that share a message with those of reads.
	reply   readReply
	isBrief bool
}

// IsBrief reports whether j is the only job of its message that needs storage, and has only point reads of another node.
// ReceiveReads passes such a job to schedule on its own goroutine and without a lock, so schedule may run it.
func (j *ReadJob) IsBrief() bool { return j.isBrief }

// ReceiveReads answers the requests in m, a message of kind ReadRequest, that need neither storage nor a wait. It
// passes the others to schedule, now or from a later Run, which must arrange a call of RunReadJob. Any goroutine may
// call it at any time.
func (e *Engine) ReceiveReads(m message.Message, schedule func(*ReadJob)) error {
	if e.Topology.GetLocation(m.From).Region != e.region {
		return fmt.Errorf("read by node %d, which is outside this region", m.From)
	}
	reply, hasSentReply := readReply{public: make(codec.Writer, 0, 2*len(m.Public))}, false
	var behind, deferred []remoteRead
	for r := codec.NewReader(m.Public); len(r.GetRemaining()) > 0; {
		read, err := e.decodeRemoteRead(&r)
		if err != nil {
			return err
		}
		result, isFinal := e.getHomeOf(&read.request).tryReadFromMemory(&read.request)
		switch {
		case result.Status == ReadBehind:
			behind = append(behind, read)
		case !isFinal || hasSentReply:
			deferred = append(deferred, read)
		default:
			reply.appendResult(&read, &result)
		}
		if reply.getByteCount() >= maxReplyBytes {
			reply.flush(e.Send, m.From)
			hasSentReply = true
		}
	}
	isBrief := m.From != e.Self && len(deferred) <= maxJobReadCount &&
		!slices.ContainsFunc(deferred, func(read remoteRead) bool { return read.request.Span.End != nil })
	for reads := range slices.Chunk(deferred, maxJobReadCount) {
		schedule(&ReadJob{from: m.From, reads: reads, reply: reply, isBrief: isBrief})
		reply = readReply{}
	}
	reply.flush(e.Send, m.From)
	e.parkRemoteReads(m.From, behind, schedule)
	return nil
}

// tryReadFromMemory is TryRead, except that an answer which needs storage is empty and not final.
func (e *homeEngine) tryReadFromMemory(request *ReadRequest) (ReadResult, bool) {
	e.rows.latch.beginRead()
	defer e.rows.latch.endRead()
	result, isFinal, isDone := e.buildResult(request, nil)
	return result, isFinal && isDone
}

// NeedsStorage reports whether TryRead would read from storage now. Any goroutine may call it at any time.
func (e *Engine) NeedsStorage(request *ReadRequest) bool {
	home := e.getHomeOf(request)
	home.rows.latch.beginRead()
	defer home.rows.latch.endRead()
	_, _, isDone := home.buildResult(request, nil)
	return !isDone
}

// parkRemoteReads schedules reads once the frontier has reached them. Consecutive reads at one position, as those of
// one read index are, share a job and so a reply.
func (e *Engine) parkRemoteReads(from txn.NodeID, reads []remoteRead, schedule func(*ReadJob)) {
	for len(reads) > 0 {
		first, count := &reads[0].request, 1
		for count < min(len(reads), maxJobReadCount) && needSameFrontier(first, &reads[count].request) {
			count++
		}
		job := &ReadJob{from: from, reads: reads[:count], hasWaited: true}
		if !e.getHomeOf(first).parkIfBehind(first, func() { schedule(job) }) {
			job.hasWaited = false
			schedule(job)
		}
		reads = reads[count:]
	}
}

func needSameFrontier(a, b *ReadRequest) bool {
	return a.Span.Start.GetHome() == b.Span.Start.GetHome() && a.Position == b.Position &&
		txn.MaxSeal(a.Position.GetSeal(), a.Barrier) == txn.MaxSeal(b.Position.GetSeal(), b.Barrier)
}

// parkIfBehind parks request as TryReadOrPark does, but only if its status is ReadBehind.
func (e *homeEngine) parkIfBehind(request *ReadRequest, wake func()) (isParked bool) {
	e.rows.latch.beginRead()
	defer e.rows.latch.endRead()
	result, _, _ := e.buildResult(request, nil)
	if result.Status == ReadBehind {
		e.parkRead(parkedRead{request: *request, wake: wake})
	}
	return result.Status == ReadBehind
}

// RunReadJob answers the reads of job, or parks them as ReceiveReads does. It may read from storage. Any goroutine may
// call it at any time.
func (e *Engine) RunReadJob(job *ReadJob, schedule func(*ReadJob)) {
	for i := range job.reads {
		var wake func()
		if !job.hasWaited {
			wake = func() { schedule(&ReadJob{from: job.from, reads: job.reads[i : i+1], hasWaited: true}) }
		}
		result, isFinal := e.TryReadOrPark(&job.reads[i].request, wake)
		if !isFinal && e.getHomeOf(&job.reads[i].request).isAwaitingCheckpoint.Load() {
			result = ReadResult{Status: ReadBehind}
		}
		if isFinal || job.hasWaited {
			job.reply.appendResult(&job.reads[i], &result)
		}
		if job.reply.getByteCount() >= maxReplyBytes {
			job.reply.flush(e.Send, job.from)
		}
	}
	job.reply.flush(e.Send, job.from)
}
