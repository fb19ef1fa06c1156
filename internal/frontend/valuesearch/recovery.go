package valuesearch

import (
	"cmp"
	"slices"

	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/readclient"
	"github.com/domicile-db/domicile/internal/exec/shard"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/table"
)

// A version lacks the value of a reference after an erasure, which always writes a newer version. If the newest version
// lacks it too, this replica has lost the value.

// MaxRecoveryCount is the number of values that a caller should recover at once.
const MaxRecoveryCount = 128

// RecoveryStatus is the result of a Recovery.
type RecoveryStatus uint8

const (
	// ValueLost means that the newest version in every zone has the reference, and lacks its value.
	ValueLost RecoveryStatus = iota
	// ValueUnreachable means that only a zone which has not answered may have the value.
	ValueUnreachable
	// ValueSuperseded means that the newest version does not have the reference.
	ValueSuperseded
	// ValuePending means that the row has a pending write, which may be an erasure that another zone has acknowledged.
	ValuePending
	// ValueFound means that Recovery.Data is set. It is txn.LostValue if a zone has that, and none has the real value.
	ValueFound
)

// Recovery is the search, in all zones, for a personal value that a version of the row at Key lacks.
type Recovery struct {
	Key       txn.Key
	Reference txn.Reference
	Status    RecoveryStatus
	Data      []byte
}

func (r *Recovery) applyPage(page *shard.ReadResult) {
	switch {
	case page.Status != shard.ReadServed:
		r.Status = ValueUnreachable
	case len(page.Rows) == 0 || !page.Rows[0].Row.RefersTo(r.Reference):
		r.Status = ValueSuperseded
	case page.Provenance.HasPendingWrite && page.Provenance.Interval.High == nil:
		r.Status = ValuePending
	default:
		if data, _ := page.Rows[0].Personal.Find(r.Reference); string(data) == txn.LostValue || string(data) == txn.DiscardedValue {
			r.Data = []byte(txn.LostValue)
		} else if len(data) > 0 {
			r.Status, r.Data = ValueFound, slices.Clone(data)
		}
	}
}

// CheckFound returns nil for ValueFound, XX001 for ValueLost, and otherwise a transient error. stored is the version that
// lacks the value, a row of c in the home homeName.
func (r *Recovery) CheckFound(c *catalog.Catalog, homeName string, stored table.Stored) error {
	switch r.Status {
	case ValueFound:
		return nil
	case ValueLost:
		return table.NewLostValueError(c, homeName, stored, r.Reference)
	case ValueUnreachable:
		return sqlerr.New(sqlerr.HomeUnavailable, "a personal value is missing on the reachable nodes of home %q", homeName)
	default:
		return eval.NewErasedError()
	}
}

// RecoverValues sets the Status and Data of recoveries, whose keys are in f.Region. It asks one zone after another,
// starting with this node's, for the values that are still undecided.
func (f *Finder) RecoverValues(recoveries []Recovery) error {
	if len(recoveries) == 0 {
		return nil
	}
	barrier, err := f.Reader.FetchErasureBarrier()
	if err != nil {
		return err
	}
	for i := range recoveries {
		recoveries[i].Status, recoveries[i].Data = ValueLost, nil
	}
	for zoneIndex := range placement.ZonesPerRegion {
		var reads []readclient.SpeculativeRead
		var targets []*Recovery
		for i := range recoveries {
			r := &recoveries[i]
			request := shard.ReadRequest{Span: txn.Span{Start: r.Key}, Barrier: barrier, Mode: shard.ReadGuessing, WithPersonal: true, Limit: 1}
			owner := f.Reader.ListOwners(&request)[0]
			replicas := slices.Concat([]txn.NodeID{owner}, f.Topology.ListBucketReplicas(owner))
			if zoneIndex >= len(replicas) || r.Status != ValueLost && r.Status != ValueUnreachable {
				continue
			}
			if replica := replicas[zoneIndex]; replica != f.Self {
				reads = append(reads, readclient.SpeculativeRead{Owner: replica, Request: request, MaxRowBytes: maxSearchBatchRowBytes, IsDirect: true})
				targets = append(targets, r)
			} else if err := f.readReplica(replica, request, r); err != nil {
				return err
			}
		}
		if err := f.Reader.SendSpeculativeReads(reads); err != nil {
			return err
		}
		for i := range reads {
			if read := &reads[i]; read.Page.Status == shard.ReadServed {
				targets[i].applyPage(&read.Page)
			} else if err := f.readReplica(read.Owner, read.Request, targets[i]); err != nil {
				return err
			}
		}
	}
	for i := range recoveries {
		if r := &recoveries[i]; r.Status == ValueLost && r.Data != nil {
			r.Status = ValueFound
		}
	}
	return nil
}

// readReplica waits until the log of replica has reached request, and applies its answer to recovery.
func (f *Finder) readReplica(replica txn.NodeID, request shard.ReadRequest, recovery *Recovery) (err error) {
	reads := []readclient.SpeculativeRead{{Owner: replica, Request: request, Page: shard.ReadResult{Status: shard.ReadBehind}, IsDirect: true}}
	for reads[0].Page.Status == shard.ReadBehind {
		if replica == f.Self {
			reads[0].Page, err = f.Reader.SendRead(replica, &request)
		} else {
			err = f.Reader.SendSpeculativeReads(reads)
		}
		if err := cmp.Or(err, f.Reader.CheckDeadline()); err != nil {
			return err
		}
	}
	recovery.applyPage(&reads[0].Page)
	return nil
}
