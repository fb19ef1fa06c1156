package commit

import (
	"fmt"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/txn"
)

// ProposalKind selects what a Proposal does. The numbers are part of the log format.
type ProposalKind uint8

// The kinds.
const (
	// Remove installs a view without Home, and opens a fence for every unfenced view that contains Home.
	Remove ProposalKind = iota + 1
	// ReadmitVersion1 installs a view with Home, and leaves the earlier views unchanged. Only old logs hold it.
	ReadmitVersion1
	// Report states how far a frozen mirror of one of Home's partitions reaches.
	Report
	// Readmit installs a view with Home, and makes Home a witness of every earlier view.
	Readmit
	// RaiseQuorum installs a view with the same members and the quorum of Topology.GetWitnessQuorum. The
	// initial view has a quorum of 1, because old logs must keep their outcomes.
	RaiseQuorum
)

// Proposal is a record of the global log that changes Views. Applying one twice has no further effect.
type Proposal struct {
	Kind ProposalKind
	Home txn.Home
	// View is, for every kind but Report, the view to replace: the proposal is void unless that view is the
	// newest. For Report, the mirror has durably frozen every view below it.
	View txn.ViewNumber
	// Witness, Partition and Seal are set for Report: the mirror's region, its partition, and a seal that
	// it had committed after the freeze.
	Witness   txn.Home
	Partition uint8
	Seal      txn.Seal
}

// IsProposal reports whether a record of the global log holds a Proposal instead of a program.
func IsProposal(header *txn.Header) bool {
	return header.Homes.Contains(txn.Global) && header.View != 0
}

// BuildRecord returns the record that carries p.
func (p Proposal) BuildRecord(id txn.ID, expiry txn.Time) *txn.Record {
	w := codec.Writer{byte(p.Kind), byte(p.Home), byte(p.Witness), p.Partition}
	p.Seal.Encode(&w)
	return &txn.Record{Header: txn.Header{ID: id, Expiry: expiry, Homes: txn.NewHomeSet(txn.Global), View: p.View}, Program: w}
}

// DecodeProposal is the inverse of BuildRecord.
func DecodeProposal(record *txn.Record) (Proposal, error) {
	r := codec.NewReader(record.Program)
	p := Proposal{
		Kind: ProposalKind(r.GetByte()), Home: txn.Home(r.GetByte()), View: record.View,
		Witness: txn.Home(r.GetByte()), Partition: r.GetByte(), Seal: txn.DecodeSeal(&r),
	}
	if p.Kind < Remove || p.Kind > RaiseQuorum {
		r.Fail()
	}
	if err := r.Finish(); err != nil {
		return Proposal{}, fmt.Errorf("view proposal %v: %w", record.ID, err)
	}
	return p, nil
}
