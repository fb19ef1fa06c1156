// Package confirmation confirms, on the node of a log's leader, the rows behind the write sets that the region's gateways submit.
// One round of messages to the owners serves the records of all gateways (journal/write-exchanges.md).
package confirmation

import (
	"fmt"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/base/workspace"
	"github.com/domicile-db/domicile/internal/exec/readclient"
	"github.com/domicile-db/domicile/internal/log/logserver"
)

const (
	// The next round waits pausePerMessage for each message of the previous one, up to maxPause. That bounds what the
	// messages cost this node at any rate of records, and a round of one record delays hardly any other.
	pausePerMessage, maxPause = 75 * time.Microsecond, txn.BusyAppendInterval
	// maxHeldBytes is the volume of held records from which further ones pass without their write sets.
	maxHeldBytes = 64 << 20
	// A round of minLongRoundCount records takes about 150 µs, several times the wake-up of a goroutine.
	minLongRoundCount = 48
)

// Reader has the methods of readclient.Client that a Gate uses.
type Reader interface {
	QueueConfirmation(now txn.Time, pages []workspace.PageChecksum, era txn.Era, globalDigest uint64, done func(readclient.Confirmation)) (needsFlush bool)
	Flush()
}

// Config is what a Gate needs from its node.
type Config struct {
	Self     txn.NodeID
	Topology *placement.Topology
	Reads    Reader
	// ScheduleTurn arranges a call of RunTurn after delay, which may be 0. It may cancel a delayed turn that an earlier call has arranged,
	// if delay is positive. It must neither block nor call back.
	ScheduleTurn func(delay time.Duration)
}

// Gate holds each message of kind UnconfirmedSubmit until second replicas have answered for its rows. Its methods are safe for
// concurrent use, but calls of RunTurn must not overlap.
type Gate struct {
	config Config

	mutex sync.Mutex
	// waiting is the records of the next round, and answered those for the log server.
	waiting      []message.Message
	answered     []*heldRecord
	hasLongTurns atomic.Bool

	// These belong to RunTurn.
	roundAt, nextRoundAt txn.Time
	answerTime, count    time.Duration
	printedAt            time.Time
	heldBytes            int
}

type heldRecord struct {
	// submit is the message for the log server, and record and resolution are its parts.
	submit     message.Message
	stream     txn.Stream
	record     []byte
	resolution txn.Resolution
	// readSet and reads are from txn.SplitReadSet.
	readSet txn.ReadSet
	reads   []byte
	pages   []workspace.PageChecksum
	sentAt  time.Time
	answer  readclient.Confirmation
}

// NewGate returns a Gate without records.
func NewGate(config Config) *Gate { return &Gate{config: config} }

// WrapSubmit turns submit, a message with a write set, into an UnconfirmedSubmit. checksums is from workspace.EncodeChecksums.
func WrapSubmit(submit message.Message, checksums []byte) message.Message {
	w := make(codec.Writer, 0, 8+len(checksums)+len(submit.Public))
	w.PutBytes(checksums)
	w.PutByte(byte(submit.Kind))
	submit.Kind, submit.Public = message.UnconfirmedSubmit, append(w, submit.Public...)
	return submit
}

// unwrapSubmit returns the arguments of WrapSubmit.
func unwrapSubmit(m message.Message) (submit message.Message, checksums []byte, _ error) {
	r := codec.NewReader(m.Public)
	checksums, m.Kind = r.GetBytes(), message.Kind(r.GetByte())
	if m.Public = r.GetRemaining(); !m.Kind.IsSubmit() {
		r.Fail()
	}
	return m, checksums, r.Err()
}

// Receive takes a message of kind UnconfirmedSubmit, and leaves all work on it to a turn.
func (g *Gate) Receive(m message.Message) {
	g.mutex.Lock()
	isFirst := len(g.waiting) == 0
	g.waiting = append(g.waiting, m)
	g.mutex.Unlock()
	if isFirst {
		g.config.ScheduleTurn(0)
	}
}

// HasLongTurns reports whether the last round had so many records that the turns should not delay an event loop.
func (g *Gate) HasLongTurns() bool { return g.hasLongTurns.Load() }

// RunTurn starts a round if one is due, and passes the answered records to deliver, as messages for the log server. An error
// means that it has dropped a malformed message.
func (g *Gate) RunTurn(now txn.Time, deliver func(message.Message)) (err error) {
	// The clock may have stepped back.
	if now >= g.nextRoundAt || now < g.roundAt {
		err = g.startRound(now)
	}
	g.mutex.Lock()
	answered, hasWaitingRecord := g.answered, len(g.waiting) > 0
	g.answered = nil
	g.mutex.Unlock()
	for _, held := range answered {
		g.heldBytes -= held.measureBytes()
		deliver(held.buildSubmit())
		g.answerTime, g.count = g.answerTime+time.Since(held.sentAt), g.count+1
		if time.Since(g.printedAt) > 2*time.Second {
			fmt.Fprintf(os.Stderr, "GATE %d %v\n", g.count, g.answerTime/g.count)
			g.answerTime, g.count, g.printedAt = 0, 0, time.Now()
		}
	}
	if hasWaitingRecord {
		g.config.ScheduleTurn(max(g.nextRoundAt.Sub(now), 0))
	}
	return err
}

func (g *Gate) startRound(now txn.Time) (lastError error) {
	g.mutex.Lock()
	messages := g.waiting
	g.waiting = nil
	g.mutex.Unlock()
	if len(messages) == 0 {
		return nil
	}
	g.hasLongTurns.Store(len(messages) >= minLongRoundCount)
	// The pages of one server share a message.
	servers := make([]txn.NodeID, 0, 32)
	for _, m := range messages {
		held, err := g.decodeRecord(m)
		if err != nil {
			lastError = fmt.Errorf("record of node %d: %w", m.From, err)
			continue
		}
		held.sentAt = time.Now()
		if g.heldBytes += held.measureBytes(); g.heldBytes > maxHeldBytes {
			g.finishRecord(held, readclient.Confirmation{})
			continue
		}
		for i := range held.pages {
			if index, isListed := slices.BinarySearch(servers, held.pages[i].Server); !isListed {
				servers = slices.Insert(servers, index, held.pages[i].Server)
			}
		}
		g.config.Reads.QueueConfirmation(now, held.pages, held.readSet.Era, held.readSet.GlobalDigest, func(answer readclient.Confirmation) { g.finishRecord(held, answer) })
	}
	g.roundAt, g.nextRoundAt = now, now.Add(min(time.Duration(len(servers))*pausePerMessage, maxPause))
	g.config.Reads.Flush()
	return lastError
}

func (g *Gate) finishRecord(held *heldRecord, answer readclient.Confirmation) {
	g.mutex.Lock()
	isFirst := len(g.answered) == 0
	held.answer, g.answered = answer, append(g.answered, held)
	g.mutex.Unlock()
	if isFirst {
		g.config.ScheduleTurn(0)
	}
}

func (g *Gate) decodeRecord(m message.Message) (_ *heldRecord, err error) {
	held := &heldRecord{}
	var checksums []byte
	if held.submit, checksums, err = unwrapSubmit(m); err != nil {
		return nil, err
	}
	if held.stream, held.record, held.resolution, err = logserver.DecodeSubmit(held.submit); err != nil {
		return nil, err
	}
	if held.readSet, held.reads, err = txn.SplitReadSet(held.resolution.ReadSet); err != nil {
		return nil, err
	}
	if held.pages, err = workspace.DecodeChecksums(checksums); err != nil {
		return nil, err
	}
	topology := g.config.Topology
	isForeign := func(page workspace.PageChecksum) bool {
		return !topology.HasNode(page.Server) || topology.GetLocation(page.Server).Region != topology.GetLocation(g.config.Self).Region
	}
	if len(held.pages) == 0 || slices.ContainsFunc(held.pages, isForeign) {
		return nil, fmt.Errorf("write set with %d pages, expected at least one and only those of this region's nodes", len(held.pages))
	}
	return held, nil
}

func (r *heldRecord) measureBytes() int { return len(r.submit.Public) + len(r.submit.Personal) }

// buildSubmit leaves an unconfirmed record only its program, which every zone then replays on its own rows.
func (r *heldRecord) buildSubmit() message.Message {
	switch {
	case !r.answer.IsConfirmed:
		r.resolution = txn.Resolution{BoundEra: r.resolution.BoundEra}
	case r.answer.Frontier.Less(r.readSet.Frontier):
		// The second replicas have not confirmed the absence of writes above their frontier.
		r.readSet.Frontier = r.answer.Frontier
		r.resolution.ReadSet = txn.JoinReadSet(&r.readSet, r.reads)
	default:
		return r.submit
	}
	m := logserver.NewResolvableSubmit(r.submit.To, r.stream, r.record, r.submit.Personal, r.resolution)
	m.From = r.submit.From
	return m
}
