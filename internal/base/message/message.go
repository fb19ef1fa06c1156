// Package message defines the envelope that nodes exchange. Delivery is best-effort: a message may
// be lost, delayed, reordered or duplicated, and every protocol tolerates that.
package message

import "github.com/domicile-db/domicile/internal/base/txn"

// Kind selects the handler and the payload format. The numbers are part of the wire format.
type Kind uint8

// Kinds that a node's log server handles.
const (
	Raft             Kind = 1
	Submit           Kind = 2
	Certify          Kind = 3
	Subscribe        Kind = 4
	MirrorBatches    Kind = 5
	Progress         Kind = 6
	ReadIndexRequest Kind = 7
	ClockProbe       Kind = 8
	EraSchedule      Kind = 9
	Freeze           Kind = 10
	ReplicaQuery     Kind = 20
	ReplicaReply     Kind = 21
	PromiseReport    Kind = 22
	PromiseReply     Kind = 23
	StallNotice      Kind = 26
	DistanceProbe    Kind = 40
	DistanceReply    Kind = 41
	HandoverNotice   Kind = 42
	WorldEraSchedule Kind = 43
)

// Kinds that a node's router takes out before the log server sees them.
const (
	LinkPing Kind = 17
	LinkPong Kind = 18
	Detour   Kind = 19
)

// Kinds that a node's clock handles.
const (
	ZoneClockProbe Kind = 24
	ZoneClockReply Kind = 25
)

// Kinds that a node's executor handles.
const (
	SliceBatches     Kind = 64
	Inputs           Kind = 65
	InputsRequest    Kind = 66
	Outcome          Kind = 67
	ShardStatus      Kind = 68
	ReadRequest      Kind = 69
	ClockReply       Kind = 70
	CheckpointNotice Kind = 71

	FreezeReply       Kind = 72
	RegionObservation Kind = 73
	CertificateNotice Kind = 79

	InputsSubscription Kind = 80
	InputsDiscarded    Kind = 81
	SnapshotRequest    Kind = 82
	SnapshotChunk      Kind = 83
	SnapshotRefusal    Kind = 84

	OutcomeAcknowledgement Kind = 85

	Quarantine Kind = 110
)

// Kinds that a node's read client handles.
const (
	ReadReply      Kind = 128
	ReadIndexReply Kind = 129
)

// Kinds of domicile.transaction_status. The executor handles the request, and the read client the reply.
const (
	TransactionStatusRequest Kind = 100
	TransactionStatusReply   Kind = 130
)

// IsForClock reports whether the clock handles k.
func (k Kind) IsForClock() bool { return k == ZoneClockProbe || k == ZoneClockReply }

// IsForLogServer reports whether the log server handles k.
func (k Kind) IsForLogServer() bool { return k < SliceBatches && !k.IsForClock() }

// IsForSnapshotTransfer reports whether k, a kind of the executor, is for its snapshot.Endpoint.
func (k Kind) IsForSnapshotTransfer() bool {
	return k >= SnapshotRequest && k <= SnapshotRefusal || k == ValueRepairRequest || k == ValueRepairReply || k == ValueConfirmationRequest || k == ValueConfirmationReply
}

// IsForReadClient reports whether the read client handles k. The executor handles the other kinds.
func (k Kind) IsForReadClient() bool { return k >= ReadReply }

// Message is one datagram. Its slices are immutable once sent, and the receiver may retain them.
type Message struct {
	From, To txn.NodeID
	Kind     Kind
	Public   []byte
	// Personal is the only part that may hold personal values. The transport refuses to carry it
	// between regions.
	Personal []byte
}

// Sender queues a message without blocking. It sets From; To may be the sending node.
type Sender func(Message)
