// Package commit decides cross-border records. A decision is a function of the logs alone, so every
// region reaches the same one without exchanging votes. models/commit_rule checks the rule exhaustively,
// and small changes to it make regions disagree, so change the model first.
package commit

import (
	"slices"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/txn"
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
	seal txn.Seal
	// certificates holds the highest one of each witness. When that is for later views than the one
	// that it replaced, the witness has frozen, and its report certifies at least as much.
	certificates []txn.Certificate
}

// Evidence is what one region has learned from the logs that it stores.
type Evidence struct {
	region     txn.Home
	topology   *placement.Topology
	views      *Views
	partitions [][]partition // by home
}

// NewEvidence returns the evidence that a node in region has before any batch.
func NewEvidence(topology *placement.Topology, region txn.Home) *Evidence {
	evidence := &Evidence{region: region, topology: topology, views: NewViews(topology)}
	for home := range topology.GetHomes().All() {
		evidence.partitions = append(evidence.partitions, make([]partition, topology.GetPartitionCount(home)))
	}
	return evidence
}

// SetViews replaces the views with those of a longer prefix of the global log.
func (e *Evidence) SetViews(views *Views) { e.views = views }

// Observe records a batch that this region's home log or mirror has committed.
func (e *Evidence) Observe(stream txn.Stream, batch *txn.Batch) {
	state := &e.partitions[stream.Home][stream.Partition]
	state.seal = batch.Seal
	for _, certificate := range batch.Certificates {
		state.addCertificate(certificate)
	}
	// A batch of another home comes from this region's mirror, which is itself a witness.
	if stream.Home != e.region {
		state.addCertificate(batch.BuildCertificate(e.region))
	}
}

// AddCertificate records a certificate that has reached this region ahead of its stream.
func (e *Evidence) AddCertificate(stream txn.Stream, certificate txn.Certificate) {
	e.partitions[stream.Home][stream.Partition].addCertificate(certificate)
}

// AdvanceCertificate records a certificate of a batch that has yet to be observed, unless it would replace one for
// earlier views, which the batches before it may need.
func (e *Evidence) AdvanceCertificate(stream txn.Stream, certificate txn.Certificate) {
	state := &e.partitions[stream.Home][stream.Partition]
	if slices.ContainsFunc(state.certificates, func(known txn.Certificate) bool {
		return known.Witness == certificate.Witness && known.FrozenBelow == certificate.FrozenBelow
	}) {
		state.addCertificate(certificate)
	}
}

func (p *partition) addCertificate(certificate txn.Certificate) {
	index := slices.IndexFunc(p.certificates, func(known txn.Certificate) bool { return known.Witness == certificate.Witness })
	if index < 0 {
		p.certificates = append(p.certificates, certificate)
	} else if p.certificates[index].Seal.Less(certificate.Seal) {
		p.certificates[index] = certificate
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

// IsCertified reports whether, for each partition of home, a witness of the record's view has
// durably mirrored it through the record's position before freezing that view, or whether the reports
// for the view's fence reach that position.
func (e *Evidence) IsCertified(home txn.Home, header *txn.Header) bool {
	// No fence can name these homes: a majority of the regions stores what World has committed, and a
	// view never loses its only region.
	if home == e.topology.GetWorld() || e.topology.GetRegions().Count() == 1 {
		return true
	}
	view := e.views.findView(header.View)
	if view == nil {
		return false
	}
	for i := range e.partitions[home] {
		if !view.isCertified(home, header, e.partitions[home][i].certificates) {
			return false
		}
	}
	return true
}

// Decide applies the commit rule to a record whose fragments were found in the logs of accepted.
// It aborts if a home's seal passed its position without it or a fence lies below it, and commits
// once every home has accepted it and is certified.
func (e *Evidence) Decide(header *txn.Header, accepted txn.HomeSet) Decision {
	if e.views.IsFencedOff(header) {
		return Abort
	}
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

// Encode appends the evidence other than the views, for a checkpoint.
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
