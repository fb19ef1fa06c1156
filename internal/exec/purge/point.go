// Package purge tracks how far the nodes of a region have physically removed personal values.
//
// The removal needs no command. Each checkpoint zeroes the values that its rows no longer refer to, and
// the logs delete their personal sections once those are checkpointed. This package turns the progress
// of both into one Point for each node, exchanges the Points within the region, and keeps a node that
// has been away from serving until it has purged.
package purge

import (
	"slices"
	"time"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/txn"
)

// Deadline is the time within which a value that was erased, deleted or overwritten leaves every file.
// The intervals that make up a purge are fractions of it.
type Deadline time.Duration

// DefaultDeadline leaves half of the promised 10 minutes as slack.
const DefaultDeadline = Deadline(5 * time.Minute)

// GetMaxCheckpointInterval returns the longest time between checkpoints that meets d.
func (d Deadline) GetMaxCheckpointInterval() time.Duration { return time.Duration(d) / 10 }

// GetSegmentAge returns the age at which the logs start a new file and delete the obsolete ones.
func (d Deadline) GetSegmentAge() time.Duration { return min(time.Duration(d)/20, 10*time.Second) }

// GetMaxAbsence returns how long the logs keep personal sections for a node that is down. A node that has
// been away for longer purges before it serves.
func (d Deadline) GetMaxAbsence() time.Duration { return time.Duration(d) * 2 / 5 }

// GetKeyLease returns how long a node keeps its key in memory without an answer from a holder of that key.
func (d Deadline) GetKeyLease() time.Duration { return time.Duration(d) / 2 }

// GetKeyDestructionAge returns the absence of a node after which its key is destroyed. It exceeds GetKeyLease.
func (d Deadline) GetKeyDestructionAge() time.Duration { return time.Duration(d) * 3 / 5 }

// GetMaxArchiveWait returns how long a node keeps the replaced values that a continuous backup lacks.
func (d Deadline) GetMaxArchiveWait() time.Duration { return time.Duration(d) * 4 / 5 }

// GetMaxSavedValueAge returns how long a node's files keep those values. The node may stop just before its next checkpoint, so
// the sum with GetMaxCheckpointInterval and GetKeyDestructionAge must be below d.
func (d Deadline) GetMaxSavedValueAge() time.Duration { return time.Duration(d) / 4 }

// GetWarningAge returns the age from which an unpurged erasure is logged.
func (d Deadline) GetWarningAge() time.Duration { return time.Duration(d) * 3 / 5 }

// maxPendingCount bounds Point.Pending.
const maxPendingCount = 1024

// Point says which erasures of one home some files reflect: those through a seal, other than the pending
// ones. An erasure that waits for a transaction in doubt therefore delays no other. The zero Point covers none.
type Point struct {
	Through txn.Seal
	// Pending is in ascending order.
	Pending []txn.Position
	// Copies stands for the pending records that may hold the values of earlier erasures.
	Copies []Copy
}

// NewPoint returns a Point that covers no position above through or in pending, which it sorts.
func NewPoint(through txn.Seal, pending []txn.Position) Point {
	slices.SortFunc(pending, txn.Position.Compare)
	if len(pending) > maxPendingCount {
		first := pending[maxPendingCount]
		through, pending = txn.MinSeal(through, txn.Seal{Era: first.Era, Time: first.Time - 1}), pending[:maxPendingCount]
	}
	return Point{Through: through, Pending: pending}
}

// Covers reports whether p includes the erasure at position.
func (p Point) Covers(position txn.Position) bool {
	_, isPending := slices.BinarySearchFunc(p.Pending, position, txn.Position.Compare)
	return p.Through.Covers(position) && !isPending && !slices.ContainsFunc(p.Copies, func(c Copy) bool { return c.Contains(position) })
}

// ExcludeCopies returns p without the erasures whose values copies may hold.
func (p Point) ExcludeCopies(copies []Copy) Point {
	p.Copies = mergeCopies(slices.Concat(p.Copies, copies))
	return p
}

// Intersect returns the Point that covers what both p and other cover.
func (p Point) Intersect(other Point) Point {
	pending := slices.Concat(p.Pending, other.Pending)
	slices.SortFunc(pending, txn.Position.Compare)
	return NewPoint(txn.MinSeal(p.Through, other.Through), slices.Compact(pending)).ExcludeCopies(slices.Concat(p.Copies, other.Copies))
}

func encodeReport(p Point, copyFloor txn.Seal, keylessReplicas ...txn.NodeID) []byte {
	var w codec.Writer
	p.Through.Encode(&w)
	codec.PutList(&w, p.Pending, txn.Position.Encode)
	copyFloor.Encode(&w)
	codec.PutList(&w, p.Copies, func(c Copy, w *codec.Writer) {
		c.From.Encode(w)
		c.To.Encode(w)
	})
	codec.PutList(&w, keylessReplicas, func(node txn.NodeID, w *codec.Writer) { w.PutUint(uint64(node)) })
	return w
}

func decodeReport(encoded []byte) (point Point, copyFloor txn.Seal, keylessReplicas []txn.NodeID, err error) {
	r := codec.NewReader(encoded)
	point, copyFloor = NewPoint(txn.DecodeSeal(&r), codec.GetList(&r, txn.DecodePosition)), txn.DecodeSeal(&r)
	copies := codec.GetList(&r, func(r *codec.Reader) Copy { return Copy{From: txn.DecodeSeal(r), To: txn.DecodeSeal(r)} })
	keylessReplicas = codec.GetList(&r, func(r *codec.Reader) txn.NodeID { return txn.NodeID(r.GetUint()) })
	return point.ExcludeCopies(copies), copyFloor, keylessReplicas, r.Finish()
}
