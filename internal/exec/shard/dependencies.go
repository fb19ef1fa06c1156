package shard

import (
	"errors"
	"slices"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/txn"
)

// A node executes on inputs from nodes that may have taken more batches than it has. Its rows then depend on
// those batches, and a recovery that gives them up must not keep the rows. So each message with inputs ends with
// the dependencies of its sender.

// trailerLengthBytes is the size of the field that ends such a message.
const trailerLengthBytes = 8

var errMalformedDependencies = errors.New("inputs do not end with one dependency for each stream")

// Dependency bounds the batches of one stream from which some rows were computed.
type Dependency struct {
	// Seal covers those batches, and RecordSeal the records in them.
	Seal       txn.Seal `json:"seal"`
	RecordSeal txn.Seal `json:"record_seal"`
}

func (d Dependency) merge(other Dependency) Dependency {
	return Dependency{Seal: txn.MaxSeal(d.Seal, other.Seal), RecordSeal: txn.MaxSeal(d.RecordSeal, other.RecordSeal)}
}

// Encode appends d to w.
func (d Dependency) Encode(w *codec.Writer) {
	d.Seal.Encode(w)
	d.RecordSeal.Encode(w)
}

func decodeDependency(r *codec.Reader) Dependency {
	return Dependency{Seal: txn.DecodeSeal(r), RecordSeal: txn.DecodeSeal(r)}
}

// DependencyTracker has a node's dependencies, in the order of Topology.ListStreams.
type DependencyTracker struct {
	streams []txn.Stream
	// direct comes from the node's own batches, and inherited from the inputs that it has used.
	direct, inherited []Dependency
}

func newDependencyTracker(streams []txn.Stream) DependencyTracker {
	return DependencyTracker{streams: streams, direct: make([]Dependency, len(streams)), inherited: make([]Dependency, len(streams))}
}

// ObserveBatch must precede the execution of each batch of stream.
func (t *DependencyTracker) ObserveBatch(stream txn.Stream, seal txn.Seal, hasRecords bool) {
	direct := &t.direct[slices.Index(t.streams, stream)]
	if direct.Seal = seal; hasRecords {
		direct.RecordSeal = seal
	}
}

// ListInherited returns the dependencies that the node has through inputs.
func (t *DependencyTracker) ListInherited() []Dependency { return slices.Clone(t.inherited) }

// Restore consumes the encoded elements of a result of ListInherited.
func (t *DependencyTracker) Restore(r *codec.Reader) { t.inherited = t.decodeDependencies(r) }

func (t *DependencyTracker) decodeDependencies(r *codec.Reader) []Dependency {
	dependencies := make([]Dependency, len(t.streams))
	for i := range dependencies {
		dependencies[i] = decodeDependency(r)
	}
	return dependencies
}

// inheritDependencies adds those of the sender of inputs at position. No record above position has affected
// those inputs, apart from a fence in the global log.
func (t *DependencyTracker) inheritDependencies(sender []Dependency, position txn.Position) {
	for i, dependency := range sender {
		if limit := position.GetSeal(); t.streams[i] != txn.GlobalStream {
			dependency = Dependency{Seal: txn.MinSeal(dependency.Seal, limit), RecordSeal: txn.MinSeal(dependency.RecordSeal, limit)}
		}
		t.inherited[i] = t.inherited[i].merge(dependency)
	}
}

func (t *DependencyTracker) appendTrailer(w codec.Writer) codec.Writer {
	start := len(w)
	for i := range t.streams {
		t.direct[i].merge(t.inherited[i]).Encode(&w)
	}
	w.PutFixed64(uint64(len(w) - start))
	return w
}

// removeTrailer shortens m.Public by the result of appendTrailer, and decodes that.
func (t *DependencyTracker) removeTrailer(m *message.Message) ([]Dependency, error) {
	end := max(len(m.Public)-trailerLengthBytes, 0)
	r := codec.NewReader(m.Public[end:])
	length := r.GetFixed64()
	if r.Err() != nil || length > uint64(end) {
		return nil, errMalformedDependencies
	}
	start := end - int(length)
	r, m.Public = codec.NewReader(m.Public[start:end]), m.Public[:start]
	dependencies := t.decodeDependencies(&r)
	if r.Finish() != nil {
		return nil, errMalformedDependencies
	}
	return dependencies, nil
}
