package gateway

import (
	"context"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/globallog"
	"github.com/domicile-db/domicile/internal/exec/readclient"
	"github.com/domicile-db/domicile/internal/exec/shard"
	"github.com/domicile-db/domicile/internal/frontend/admission"
	"github.com/domicile-db/domicile/internal/sql"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// This file is what package backup needs from a Gateway.

// runBackupCommand implements domicile.backup_command.
func (f *functionRunner) runBackupCommand(request value.Value) (value.Value, error) {
	response, err := f.gateway.RunBackupCommand(request.GetText())
	return value.NewText(response), err
}

func (g *Gateway) startInternalSession() *session {
	s := newSession(g, &Settings{StatementTimeout: internalTimeout})
	s.startCall()
	return s
}

// HoldSnapshot keeps the versions from time on readable, like an open transaction, until release is called.
func (g *Gateway) HoldSnapshot(time txn.Time) (release func()) {
	holder := g.OpenSession(&Settings{}).(*directReader)
	holder.snapshotTime.Store(int64(time))
	return holder.Close
}

// FetchReadIndex returns seals of homes that cover everything that the region has acknowledged.
func (g *Gateway) FetchReadIndex(homes txn.HomeSet) (readclient.ReadIndex, error) {
	return g.startInternalSession().reader.fetchReadIndex(homes)
}

// LoadEra returns the home Global and the catalog of an era, waiting for the global log to deliver it.
func (g *Gateway) LoadEra(number txn.Era) (*globallog.Snapshot, *catalog.Catalog, error) {
	era, err := g.startInternalSession().loadEra(number)
	if err != nil {
		return nil, nil, err
	}
	return era.global, era.catalog, nil
}

// WriteWithValues sequences call above token, and returns its result, if it has one, and its position. values
// holds the personal values of the rows that it writes, which must all be in the gateway's home.
func (g *Gateway) WriteWithValues(token txn.Position, call sql.InternalCall, values shard.PersonalValues) (value.Value, txn.Position, error) {
	s := g.startInternalSession()
	s.token = token
	t, err := s.newInternalTransaction(call)
	if err != nil {
		return value.Null, token, err
	}
	t.restoredValues = values
	results, err := s.writer.write(t)
	if err != nil || len(results[0].Rows) == 0 {
		return value.Null, s.token, err
	}
	return results[0].Rows[0][0], s.token, nil
}

// isRestoring reports whether the region's rows may be part of a restore whose catalog is not installed yet.
func (g *Gateway) isRestoring() bool {
	_, c, err := g.LoadEra(g.Executor.GetHomeEra())
	return err != nil || c.RestoreID != ""
}

// ScanSpans calls visit with each page that spans, which are in one home, have at seal.
func (g *Gateway) ScanSpans(ctx context.Context, spans []txn.Span, seal txn.Seal, visit func([]shard.KeyVersion)) (err error) {
	defer g.HoldSnapshot(seal.Time)()
	s, pace := g.startInternalSession(), admission.ScanPace{}
	visitAndYield := func(rows []shard.KeyVersion) {
		visit(rows)
		_ = s.yieldToRequests(&pace) // The next read fails too.
	}
	for i := 0; i < len(spans) && err == nil; i++ {
		err = s.reader.scanAtFloor(ctx, spans[i], &snapshot{floor: seal.GetLastPosition(), isFixed: true}, visitAndYield)
	}
	return err
}
