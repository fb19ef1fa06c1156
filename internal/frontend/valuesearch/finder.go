// Package valuesearch finds the stored personal values of a region's home by their references: those that a record copies,
// those that one replica has lost, and those that a pending record can no longer store.
package valuesearch

import (
	"errors"

	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/readclient"
	"github.com/domicile-db/domicile/internal/exec/shard"
)

// ErrTooLarge means that the rows which a record may write hold more personal values than the caller allows.
var ErrTooLarge = errors.New("the personal values of the written rows exceed the limit")

// Reader is what a Finder needs from a session of the gateway. Its methods wait within the timeout of that session's call.
type Reader interface {
	// ListOwners returns the nodes of this zone that serve request, whose position it may raise.
	ListOwners(request *shard.ReadRequest) []txn.NodeID
	// SendRead returns the answer of node to request, whatever its status.
	SendRead(node txn.NodeID, request *shard.ReadRequest) (shard.ReadResult, error)
	// SendSpeculativeReads sets the pages of reads in one round trip.
	SendSpeculativeReads(reads []readclient.SpeculativeRead) error
	// AwaitPage asks owner until it serves request.
	AwaitPage(owner txn.NodeID, request *shard.ReadRequest) (shard.ReadResult, error)
	// FetchErasureBarrier returns a seal that covers every erasure acknowledged before the statement began.
	FetchErasureBarrier() (txn.Seal, error)
	// CheckDeadline fails once the call was canceled or has timed out.
	CheckDeadline() error
}

// Finder searches the rows of Region from the node Self.
type Finder struct {
	Reader   Reader
	Self     txn.NodeID
	Region   txn.Home
	Topology *placement.Topology
	// Token is the position that an owner must have reached.
	Token txn.Position
}
