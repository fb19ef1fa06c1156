// Package commit decides cross-border records. A decision is a function of the logs alone, so every
// region reaches the same one without exchanging votes.
package commit

import (
	"slices"

	"github.com/domicile-db/domicile/internal/codec"
	"github.com/domicile-db/domicile/internal/placement"
	"github.com/domicile-db/domicile/internal/txn"
)

// Decision is the state of a cross-border record. It never changes once it is not Pending.
type Decision uint8

// The decisions.
const (
	Pending Decision = iota
	Commit
	Abort
)

// partition is what one region has learned from one stream.
type partition struct {
	seal         txn.Seal
	certificates []txn.Certificate
}

// Evidence is what one region has learned from the logs that it stores. It only grows.
type Evidence struct {
	region     txn.Home
	views      map[txn.ViewNumber]txn.HomeSet
	partitions [][]partition // by home
}

// NewEvidence returns the evidence that a node in region has before any batch.
func NewEvidence(topology *placement.Topology, region txn.Home) *Evidence {
	evidence := &Evidence{region: region, views: map[txn.ViewNumber]txn.HomeSet{txn.InitialView: topology.Regions()}}
	for home := range topology.Regions().All() {
		evidence.partitions = append(evidence.partitions, make([]partition, topology.GetPartitionCount(home)))
	}
	return evidence
}

// Observe records a batch that this region's home log or mirror has committed.
func (e *Evidence) Observe(stream txn.Stream, batch *txn.Batch) {
	state := &e.partitions[stream.Home][stream.Partition]
	state.seal = batch.Seal
	for _, certificate := range batch.Certificates {
		state.addCertificate(certificate)
	}
	// A batch of another home comes from this region's mirror, which is itself a witness.
	if stream.Home != e.region && e.views[txn.InitialView].Contains(e.region) {
		state.addCertificate(txn.Certificate{View: txn.InitialView, Seal: batch.Seal})
	}
}

func (p *partition) findCertificate(view txn.ViewNumber) int {
	return slices.IndexFunc(p.certificates, func(certificate txn.Certificate) bool { return certificate.View == view })
}

func (p *partition) addCertificate(certificate txn.Certificate) {
	if index := p.findCertificate(certificate.View); index >= 0 {
		p.certificates[index].Seal = txn.MaxSeal(p.certificates[index].Seal, certificate.Seal)
	} else {
		p.certificates = append(p.certificates, certificate)
	}
}

// GetFrontier returns the lowest seal of home's partitions. No record at or below it is unknown.
func (e *Evidence) GetFrontier(home txn.Home) txn.Seal {
	frontier := e.partitions[home][0].seal
	for _, state := range e.partitions[home][1:] {
		frontier = txn.MinSeal(frontier, state.seal)
	}
	return frontier
}

// IsCertified reports whether, for each partition of home, another member of the record's view has
// durably mirrored it through the record's position.
func (e *Evidence) IsCertified(home txn.Home, header *txn.Header) bool {
	for i := range e.partitions[home] {
		state := &e.partitions[home][i]
		if index := state.findCertificate(header.View); index < 0 || !state.certificates[index].Seal.Covers(header.Position) {
			return false
		}
	}
	return true
}

// Decide applies the commit rule to a record whose fragments were found in the logs of accepted.
// It aborts if a home's seal passed its position without it, and commits once every home has
// accepted it and is certified.
func (e *Evidence) Decide(header *txn.Header, accepted txn.HomeSet) Decision {
	decision := Commit
	for home := range header.Homes.All() {
		partitions := e.partitions[home]
		switch {
		case accepted.Contains(home):
			if !e.IsCertified(home, header) {
				decision = Pending
			}
		case partitions[header.ID.SelectPartition(len(partitions))].seal.Covers(header.Position):
			return Abort
		default:
			decision = Pending
		}
	}
	return decision
}

// Encode appends the evidence, for a checkpoint.
func (e *Evidence) Encode(w *codec.Writer) {
	for _, partitions := range e.partitions {
		for _, state := range partitions {
			state.seal.Encode(w)
			codec.PutList(w, state.certificates, txn.Certificate.Encode)
		}
	}
}

// Restore consumes what Encode appended for the same topology.
func (e *Evidence) Restore(r *codec.Reader) {
	for _, partitions := range e.partitions {
		for i := range partitions {
			partitions[i] = partition{seal: txn.DecodeSeal(r), certificates: codec.GetList(r, txn.DecodeCertificate)}
		}
	}
}
