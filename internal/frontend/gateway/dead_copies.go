package gateway

import (
	"context"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/purge"
	"github.com/domicile-db/domicile/internal/exec/shard"
	"github.com/domicile-db/domicile/internal/sql"
)

// FindDeadCopies returns the new values of a cross-border record that its replay cannot store, whether it commits or not.
// Those derive from a value that no row of its footprint has at its position. A value derives only from others of its home.
// If its client has seen such a value, and so may have sent it back, the replay must fail, and all values are dead.
func (g *Gateway) FindDeadCopies(ctx context.Context, pending shard.CopyInDoubt) (purge.ReferenceSet, error) {
	record, err := txn.DecodeRecord(pending.Record)
	if err != nil {
		return nil, err
	}
	required, err := purge.DecodeRequiredReferences(pending.Section)
	if err != nil {
		return nil, err
	}
	missing, err := sql.DecodeDerivations(&record, required)
	var spans []txn.Span
	for _, access := range record.Footprint.Keys {
		spans = append(spans, txn.Span{Start: access.Key})
	}
	for _, access := range record.Footprint.Spans {
		spans = append(spans, access.Span)
	}
	markFound := func(rows []shard.KeyVersion) {
		for _, found := range rows {
			for reference := range found.Row.IterateReferences() {
				delete(missing.Sources, reference)
			}
		}
	}
	s, p := g.startInternalSession(), &snapshot{floor: record.Position.GetPredecessor(), isFixed: true}
	for i := 0; i < len(spans) && len(missing.Sources) > 0 && err == nil; i++ {
		if span := spans[i]; span.Start.GetHome() == g.region {
			err = s.reader.scanAtFloor(ctx, span, p, markFound)
		}
	}
	if err != nil {
		return nil, err
	}
	if missing.CanCommitWithoutSources() {
		return missing.CollectDependents(), nil
	}
	dead := purge.ReferenceSet{}
	for reference := range pending.Section.All() {
		dead[reference] = true
	}
	return dead, nil
}
