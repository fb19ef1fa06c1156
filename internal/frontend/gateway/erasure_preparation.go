package gateway

import (
	"bytes"
	"slices"

	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/base/workspace"
	"github.com/domicile-db/domicile/internal/sql"
)

// prepareErasures precedes the submission of an attempt of t that may erase. recorder has its dry run.
//
// No client waits for the acknowledgement of a deferred call, so its effects are the only sign that it is done. Its
// erasures therefore enter the backups before they can commit.
func (s *session) prepareErasures(t *transaction, recorder *workspace.Recorder, footprint *txn.Footprint) error {
	if !t.isDeferred {
		return nil
	}
	var rows []row.Row
	var keys []txn.KeyAccess
	recorder.VisitWrites(func(write workspace.Write) {
		if isPendingErasure(write.Key) {
			rows, keys = append(rows, write.Row), append(keys, txn.KeyAccess{Key: write.Key, Mode: txn.Write})
		}
	})
	commitDeadline := s.gateway.ReadClock().Add(internalTimeout + txn.MaxRecordLifetime)
	restrictErasures(footprint, keys)
	if rows == nil {
		return nil
	}
	home := keys[0].Key.GetHome()
	if err := s.awaitHomes(txn.NewHomeSet(home)); err != nil {
		return err
	}
	ctx, cancel := s.newBackupContext()
	defer cancel()
	err := s.gateway.PrepareErasures(ctx, home, rows, commitDeadline)
	if err != nil {
		return sqlerr.New(sqlerr.HomeUnavailable, "the erasure needs the backups of home %q, and cannot reach them all", s.gateway.Topology.GetHomeName(home)).
			WithHint("Run 'domicile backup list'. Mount the backup again, or delete it.")
	}
	return s.checkDeadline()
}

// restrictErasures makes keys the only pending erasures in footprint. A replay that erases another subject is then retried.
func restrictErasures(footprint *txn.Footprint, keys []txn.KeyAccess) {
	footprint.Spans = slices.DeleteFunc(footprint.Spans, func(access txn.SpanAccess) bool { return isPendingErasure(access.Start) })
	footprint.Keys = append(slices.DeleteFunc(footprint.Keys, func(access txn.KeyAccess) bool { return isPendingErasure(access.Key) }), keys...)
	slices.SortFunc(footprint.Keys, func(a, b txn.KeyAccess) int { return bytes.Compare(a.Key, b.Key) })
}

func isPendingErasure(key txn.Key) bool {
	return sql.NewPendingErasureSpan(key.GetHome()).Contains(key)
}
