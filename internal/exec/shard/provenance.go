package shard

import (
	"math"
	"slices"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/base/workspace"
)

// startProvenance returns the provenance of a guessing read of span. It must precede the reading of the rows: a
// frontier that is too low only costs a replay, but one that is too high loses an update.
func (e *homeEngine) startProvenance(span txn.Span) workspace.Provenance {
	return workspace.Provenance{
		Frontier: e.frontier, HasPendingWrite: e.findSpanWriter(span, txn.Position{Era: math.MaxUint32}) != nil, Checksum: workspace.PageChecksum{Server: e.Self},
	}
}

// lowerFrontierBelowErasures makes provenance.Frontier precede each pending erasure of the values that request has read, so that
// a write which copies them can delay that erasure's purge.
func (e *homeEngine) lowerFrontierBelowErasures(request *ReadRequest, provenance *workspace.Provenance) {
	if !request.WithPersonal || !provenance.HasPendingWrite {
		return
	}
	for list := range e.spanWriters.iterateLists(request.Span) {
		if index := slices.IndexFunc(list, func(w spanWriter) bool { return w.writer.mayErase() && w.mayWrite(request.Span) }); index >= 0 {
			provenance.Frontier = txn.MinSeal(provenance.Frontier, getPrecedingSeal(list[index].position))
		}
	}
}

// guessRow is chain.guessRow, and notes in the provenance what the guess ignores.
func (p *pageBuilder) guessRow(c *chain, base row.Row) row.Row {
	if c == nil {
		return base
	}
	provenance := &p.result.Provenance
	if p.request.Span.End == nil && !provenance.HasPendingWrite && c.weight <= maxSummedWeight {
		low, lowFits := base.ApplyDeltas(c.sums.low)
		high, highFits := base.ApplyDeltas(c.sums.high)
		if lowFits && highFits {
			provenance.Interval = workspace.KeyInput{Row: low, High: high}
		}
	}
	if p.request.WithPendingPrograms {
		provenance.PendingPrograms = c.listPendingPrograms()
	}
	provenance.HasPendingWrite = true
	return c.guessRow(base)
}

// These bound Provenance.PendingPrograms, and each of its elements.
const maxPendingProgramCount, maxPendingProgramBytes = 32, 2 << 10

func (c *chain) listPendingPrograms() (programs [][]byte) {
	for _, version := range c.versions[max(len(c.versions)-maxPendingProgramCount, 0):] {
		if writer := version.writer; writer != nil && !writer.record.IsResolved && len(writer.record.Program) <= maxPendingProgramBytes {
			programs = append(programs, slices.Clone(writer.record.Program))
		}
	}
	return programs
}

func encodeProvenance(w *codec.Writer, provenance *workspace.Provenance) {
	provenance.Frontier.Encode(w)
	encodeChecksum(w, &provenance.Checksum)
	w.PutBool(provenance.HasPendingWrite)
	if provenance.HasPendingWrite {
		w.PutBytes(provenance.Interval.Row)
		w.PutBytes(provenance.Interval.High)
		codec.PutList(w, provenance.PendingPrograms, func(program []byte, w *codec.Writer) { w.PutBytes(program) })
	}
}

func decodeProvenance(r *codec.Reader) workspace.Provenance {
	provenance := workspace.Provenance{Frontier: txn.DecodeSeal(r), Checksum: decodeChecksum(r), HasPendingWrite: r.GetBool()}
	if provenance.HasPendingWrite {
		provenance.Interval = workspace.KeyInput{Row: r.GetBytes(), High: r.GetBytes()}
		provenance.PendingPrograms = codec.GetList(r, (*codec.Reader).GetBytes)
	}
	return provenance
}

// GetPointProvenance returns the provenance of a point read, with the position of its row.
func (r *ReadResult) GetPointProvenance() *workspace.Provenance {
	provenance := r.Provenance
	provenance.Version = r.Position
	return &provenance
}
