// Package txnstatus answers domicile.transaction_status. A gateway that gives up on a record hands its
// client a Ticket, and the nodes of its region that execute the record keep the outcome in a Journal.
// Nothing here has goroutines, a clock or I/O.
package txnstatus

import (
	"encoding/hex"
	"hash/crc32"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/log/sequencer"
)

const ticketVersion = 1

// Ticket is the ID in the DETAIL of a 40003 error. It holds what a node needs to tell that the record
// can no longer enter its logs.
type Ticket struct {
	// Header has one bucket, whose owner in every zone executes the record.
	txn.Header
	// IsCommitted means that the gateway saw the record commit, at Position. No Journal keeps it then.
	IsCommitted bool
	// MayErase means that a commit may be reported only once the backups have its erasures.
	MayErase bool
	// IsKeptAtHomes means that the regions among Homes keep the outcome too. That holds for a record that does not name
	// its origin's region, since a copy of rows may replace its replay there. Tickets of earlier releases lack it.
	IsKeptAtHomes bool
	// IsKeptEverywhere extends that to all regions if Homes is only world, which has no region of its own.
	IsKeptEverywhere bool
	// IsSideEffect means that the record holds the calls of setval, or the change of a replication slot, of a statement that has failed.
	IsSideEffect bool
	// IsStaged means that the record holds the rows of a staged schema change, which takes effect at its publication.
	IsStaged bool
	// MayReclassify means that a commit may be reported only once every region knows which inputs are personal.
	MayReclassify bool
	// QueuesResets means that a commit may be reported only once the calls of setval that the origin's region has queued are published.
	QueuesResets bool
}

const (
	committedFlag = 1 << iota
	mayEraseFlag
	keptAtHomesFlag
	keptEverywhereFlag
	sideEffectFlag
	stagedFlag
	mayReclassifyFlag
	queuesResetsFlag
)

// Encode appends t.
func (t *Ticket) Encode(w *codec.Writer) {
	w.PutByte(ticketVersion)
	t.ID.Encode(w)
	w.PutInt(int64(t.Expiry))
	w.PutUint(uint64(t.Homes))
	w.PutUint(uint64(t.View))
	t.Position.Encode(w)
	w.PutUint(uint64(t.GetBucket()))
	var flags byte
	if t.IsCommitted {
		flags |= committedFlag
	}
	if t.MayErase {
		flags |= mayEraseFlag
	}
	if t.IsKeptAtHomes {
		flags |= keptAtHomesFlag
	}
	if t.IsKeptEverywhere {
		flags |= keptEverywhereFlag
	}
	if t.IsSideEffect {
		flags |= sideEffectFlag
	}
	if t.IsStaged {
		flags |= stagedFlag
	}
	if t.MayReclassify {
		flags |= mayReclassifyFlag
	}
	if t.QueuesResets {
		flags |= queuesResetsFlag
	}
	w.PutByte(flags)
}

func decodeTicket(r *codec.Reader) Ticket {
	if r.GetByte() != ticketVersion {
		r.Fail()
	}
	ticket := Ticket{Header: txn.Header{
		ID: txn.DecodeID(r), Expiry: txn.Time(r.GetInt()), Homes: txn.HomeSet(r.GetUint()), View: txn.ViewNumber(r.GetUint()),
		Position: txn.DecodePosition(r), Buckets: []txn.Bucket{txn.Bucket(r.GetUint() % txn.BucketCount)},
	}}
	flags := r.GetByte()
	ticket.IsCommitted, ticket.MayErase = flags&committedFlag != 0, flags&mayEraseFlag != 0
	ticket.IsKeptAtHomes, ticket.IsKeptEverywhere = flags&keptAtHomesFlag != 0, flags&keptEverywhereFlag != 0
	ticket.IsSideEffect, ticket.QueuesResets = flags&sideEffectFlag != 0, flags&queuesResetsFlag != 0
	ticket.IsStaged, ticket.MayReclassify = flags&stagedFlag != 0, flags&mayReclassifyFlag != 0
	return ticket
}

// ListOtherKeepers returns those of regions, apart from its origin's, that keep the outcome.
func (t *Ticket) ListOtherKeepers(regions txn.HomeSet) txn.HomeSet {
	if !t.IsKeptAtHomes {
		return 0
	}
	if t.IsKeptEverywhere && t.Homes&regions.With(txn.Global) == 0 {
		return regions
	}
	return t.Homes & regions
}

// GetBucket returns the bucket whose owners know the outcome.
func (t *Ticket) GetBucket() txn.Bucket {
	if len(t.Buckets) == 0 {
		return 0
	}
	return t.Buckets[0]
}

// String returns the text that clients see. It ends with a checksum, because a damaged ID would name a
// record that never ran, and so be reported as aborted.
func (t *Ticket) String() string {
	var w codec.Writer
	t.Encode(&w)
	w.PutUint(uint64(crc32.ChecksumIEEE(w)))
	return hex.EncodeToString(w)
}

// ParseTicket is the inverse of Ticket.String.
func ParseTicket(text string) (Ticket, bool) {
	data, err := hex.DecodeString(text)
	r := codec.NewReader(data)
	ticket := decodeTicket(&r)
	return ticket, err == nil && r.Err() == nil && ticket.String() == text
}

// State is what one node knows of a ticket. Of several nodes' states, the highest is the most useful.
type State uint8

// The states. The numbers are part of the wire format.
const (
	// Forgotten means that the node may have discarded the outcome.
	Forgotten State = iota + 1
	Pending
	Aborted
	Committed
)

// Answer is the state of a ticket, with the position of its record if that is Committed.
type Answer struct {
	State    State
	Position txn.Position
}

// IsFinal reports whether a is the record's outcome.
func (a Answer) IsFinal() bool { return a.State >= Aborted }

// NewRequest returns the message that asks a node for the state of ticket.
func NewRequest(to txn.NodeID, requestID uint64, ticket *Ticket) message.Message {
	var w codec.Writer
	w.PutFixed64(requestID)
	ticket.Encode(&w)
	return message.Message{To: to, Kind: message.TransactionStatusRequest, Public: w}
}

// DecodeRequest returns the arguments of NewRequest.
func DecodeRequest(m message.Message) (requestID uint64, ticket Ticket, err error) {
	r := codec.NewReader(m.Public)
	requestID, ticket = r.GetFixed64(), decodeTicket(&r)
	return requestID, ticket, r.Finish()
}

// NewReply returns the message that answers a request.
func NewReply(to txn.NodeID, requestID uint64, answer Answer) message.Message {
	var w codec.Writer
	w.PutFixed64(requestID)
	w.PutByte(byte(answer.State))
	answer.Position.Encode(&w)
	return message.Message{To: to, Kind: message.TransactionStatusReply, Public: w}
}

// DecodeReply returns the arguments of NewReply.
func DecodeReply(m message.Message) (requestID uint64, answer Answer, err error) {
	r := codec.NewReader(m.Public)
	requestID, answer = r.GetFixed64(), Answer{State: State(r.GetByte()), Position: txn.DecodePosition(&r)}
	if answer.State < Forgotten || answer.State > Committed {
		r.Fail()
	}
	return requestID, answer, r.Finish()
}

// IsExpiredGlobalRecord reports whether t is of a global record that no batch sealed at now or later can hold.
func (t *Ticket) IsExpiredGlobalRecord(now txn.Time) bool {
	return t.Homes.Contains(txn.Global) && now > t.Expiry.Add(sequencer.GlobalExpirySlack)
}

// NewError returns the error 40003 that hands t to a client.
func (t *Ticket) NewError(text string) error {
	return sqlerr.New(sqlerr.StatementCompletionUnknown, "%s", text).WithDetail("%s", t)
}
