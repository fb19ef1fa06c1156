package backup

import (
	"bytes"
	"context"
	"time"

	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/executor"
	"github.com/domicile-db/domicile/internal/exec/globallog"
	"github.com/domicile-db/domicile/internal/exec/shard"
	"github.com/domicile-db/domicile/internal/frontend/gateway"
	"github.com/domicile-db/domicile/internal/sql/catalog"
)

// liveSnapshot reads the shared rows of the region's home at one seal. It expires like the snapshot of a transaction.
type liveSnapshot struct {
	gateway *gateway.Gateway
	seal    txn.Seal
	global  *globallog.Snapshot
	catalog *catalog.Catalog
}

// openLiveSnapshot returns a snapshot that has every write that this region has acknowledged. The caller must call release,
// also after an error.
func (a *Agent) openLiveSnapshot() (s liveSnapshot, release func(), _ error) {
	// A seal of a later era can have a slightly lower time.
	release = a.Gateway.HoldSnapshot(executor.ReadClock().Add(-time.Second))
	index, err := a.Gateway.FetchReadIndex(txn.NewHomeSet(a.region))
	if err == nil {
		s = liveSnapshot{gateway: a.Gateway, seal: index[a.region]}
		s.global, s.catalog, err = a.Gateway.LoadEra(s.seal.Era)
	}
	return s, release, err
}

func (a *Agent) useLiveSnapshot(use func(liveSnapshot) error) error {
	s, release, err := a.openLiveSnapshot()
	defer release()
	if err != nil {
		return err
	}
	return use(s)
}

// scanSpan calls visit with a copy of each row of span.
func (s liveSnapshot) scanSpan(ctx context.Context, span txn.Span, visit func(txn.Key, row.Row)) error {
	return s.gateway.ScanSpans(ctx, []txn.Span{span}, s.seal, func(page []shard.KeyVersion) {
		for _, stored := range page {
			if len(stored.Row) > 0 {
				visit(bytes.Clone(stored.Key), bytes.Clone(stored.Row))
			}
		}
	})
}

// readRow returns the row at key and the time of its last write, or nil.
func (s liveSnapshot) readRow(ctx context.Context, key txn.Key) (found row.Row, writtenAt txn.Time, err error) {
	err = s.gateway.ScanSpans(ctx, []txn.Span{txn.NewPrefixSpan(key)}, s.seal, func(page []shard.KeyVersion) {
		if len(page) > 0 && len(page[0].Row) > 0 {
			found, writtenAt = bytes.Clone(page[0].Row), page[0].Position.Time
		}
	})
	return found, writtenAt, err
}
