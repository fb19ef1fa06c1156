package backup

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/domicile-db/domicile/internal/base/background"
	"github.com/domicile-db/domicile/internal/base/clock"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/base/workspace"
	"github.com/domicile-db/domicile/internal/server/backup/archive"
	"github.com/domicile-db/domicile/internal/sql"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/table"
	"github.com/domicile-db/domicile/internal/storage/personal"
)

const (
	// A transaction of a restore ends at either limit. Each global one opens an era, so those are larger.
	maxBatchRowCount  = 1000
	maxBatchBytes     = 256 << 10
	globalBatchFactor = 16
	// A row that exceeds maxRowPartBytes with its personal values is written in parts, since a record may not hold it.
	maxRowPartBytes = 4 << 20
	// maxRunningBatchCount is the transactions that one region has in flight. Those of a restore's homed rows are small, and compete with no client.
	maxRunningBatchCount, maxRunningHomedCount = 4, 16
	// retryTimeout is how long a transaction is repeated while its home is unavailable or overloaded.
	retryTimeout = 5 * time.Minute
	retryDelay   = 200 * time.Millisecond
)

// visitRows calls visit with each row of b whose home satisfies isSelected.
func visitRows(ctx context.Context, b *archive.Backup, isSelected func(txn.Home) bool, visit func(*archive.Row) error) error {
	manifest, err := b.ReadManifest()
	if err != nil {
		return err
	}
	for _, segment := range manifest.Segments {
		if !isSelected(segment.Home) {
			continue
		}
		rows, err := b.ReadSegment(segment)
		for i := 0; i < len(rows) && err == nil; i++ {
			err = visit(&rows[i])
		}
		if err = errors.Join(err, context.Cause(ctx)); err != nil {
			return err
		}
	}
	return nil
}

func isGlobal(home txn.Home) bool { return home == txn.Global }

// importer writes rows in batches. It implements table.RestoreTarget.
type importer struct {
	*Agent
	job   *job
	group *errgroup.Group
	// reference is the last that Define returned.
	reference txn.Reference

	writes     []workspace.Write
	values     personal.Values
	byteCount  int
	tokenMutex sync.Mutex
}

func (a *Agent) newImporter(ctx context.Context, j *job) (*importer, context.Context) {
	m := &importer{Agent: a, job: j, reference: txn.Reference{Owner: txn.ID{Origin: a.Self, Serial: rand.Uint64()}}}
	m.group, ctx = errgroup.WithContext(ctx)
	m.group.SetLimit(maxRunningBatchCount)
	j.token = j.request.Token
	return m, ctx
}

// Put implements table.RestoreTarget.
func (m *importer) Put(key txn.Key, stored row.Row) {
	m.writes, m.byteCount = append(m.writes, workspace.Write{Key: key, Row: stored}), m.byteCount+len(key)+len(stored)
}

// Define implements table.RestoreTarget.
func (m *importer) Define(data []byte) txn.Reference {
	if m.reference.Slot++; m.reference.Slot == 0 {
		m.reference.Owner.Serial++
	}
	m.values = m.values.Append(m.reference, data)
	return m.reference
}

// prepareBatch starts a new batch unless the current one has room for a row of home.
func (m *importer) prepareBatch(ctx context.Context, home txn.Home) error {
	factor := 1
	if isGlobal(home) {
		factor = globalBatchFactor
	}
	if len(m.writes) > 0 && (m.writes[0].Key.GetHome() != home || len(m.writes) >= factor*maxBatchRowCount || m.byteCount+len(m.values) >= factor*maxBatchBytes) {
		m.submitBatch(ctx)
	}
	m.job.rowCount.Add(1)
	return context.Cause(ctx)
}

func (m *importer) submitBatch(ctx context.Context) {
	call, values := sql.NewRowRestore(m.job.request.JobID, m.writes), m.values
	m.group.Go(background.Guard(func() error { return m.write(ctx, call, values) }))
	m.writes, m.values, m.byteCount = m.writes[:0], nil, 0
}

// attachValues adds the personal values of the row of the last Put to the batch. It takes a row that exceeds
// maxRowPartBytes out of the batch, and writes it in parts.
func (m *importer) attachValues(ctx context.Context, values personal.Values) error {
	last := m.writes[len(m.writes)-1]
	if len(last.Row)+len(values) <= maxRowPartBytes {
		m.values = append(m.values, values...)
		return nil
	}
	m.writes, m.byteCount = m.writes[:len(m.writes)-1], m.byteCount-len(last.Key)-len(last.Row)
	for part, partValues := range splitRow(last.Row, values) {
		if err := m.write(ctx, sql.NewFieldRestore(m.job.request.JobID, workspace.Write{Key: last.Key, Row: part}), partValues); err != nil {
			return err
		}
	}
	return nil
}

// finishBatches waits for all rows. err is that of producing them.
func (m *importer) finishBatches(ctx context.Context, err error) error {
	if len(m.writes) > 0 && err == nil {
		m.submitBatch(ctx)
	}
	if writeErr := m.group.Wait(); writeErr != nil {
		return writeErr
	}
	return err
}

// write repeats call until it commits. That is safe after an unknown outcome too, since it is idempotent.
func (m *importer) write(ctx context.Context, call sql.InternalCall, values personal.Values) error {
	transientCodes := []sqlerr.Code{sqlerr.StatementCompletionUnknown, sqlerr.HomeUnavailable, sqlerr.InsufficientResources, sqlerr.QueryCanceled}
	for startedAt := time.Now(); ; {
		_, position, err := m.Gateway.WriteWithValues(m.job.request.Token, call, values)
		if err == nil {
			m.tokenMutex.Lock()
			m.job.token = txn.MaxPosition(m.job.token, position)
			m.tokenMutex.Unlock()
			return nil
		}
		if !slices.Contains(transientCodes, sqlerr.Convert(err).Code) || time.Since(startedAt) > retryTimeout {
			return err
		}
		if !clock.SleepUnlessDone(ctx, retryDelay) {
			return context.Cause(ctx)
		}
	}
}

// importRows writes the rows of the region's home, and those of home world if b has them. Only this region
// knows which values are erased, and the others take the resulting rows from its log.
func (a *Agent) importRows(ctx context.Context, j *job, b *archive.Backup) error {
	if regions := a.Topology.GetRegionNames(); !slices.Equal(b.Regions, regions) {
		return fmt.Errorf("the backup has the regions %v, and the cluster %v", b.Regions, regions)
	}
	if j.legacyOffsets = (archive.LedgerOffsets{}); !b.IsEncrypted {
		if _, err := b.ReadLedger(j.legacyOffsets); err != nil {
			return err
		}
	}
	source, err := a.openRestoreSource(ctx, b, j.request)
	if err != nil {
		return err
	}
	defer source.merge.close()
	j.tentativeErasures = source.tentativeErasures
	m, ctx := a.newImporter(ctx, j)
	m.group.SetLimit(maxRunningHomedCount)
	restorer, counters := table.NewRestorer(source.catalog), map[string]row.Row{}
	err = source.visitRows(ctx, func(home txn.Home) bool { return !isGlobal(home) }, func(found *archive.Row, _ bool) error {
		if sql.IsCounterRow(found.Key) {
			counters[string(found.Key)] = slices.Clone(found.Row)
			return nil
		}
		if err := m.prepareBatch(ctx, found.Key.GetHome()); err != nil {
			return err
		}
		if err := restorer.RestoreRow(found.Key, found.Row, found.Values.Find, m); err != nil {
			return err
		}
		return m.attachValues(ctx, found.Values)
	})
	if err == nil {
		err = m.importCounters(ctx, source.restorePoint, counters)
	}
	return m.finishBatches(ctx, err)
}

// importGlobalRows ends a restore whose other rows are all at or below Request.Token.
func (a *Agent) importGlobalRows(ctx context.Context, j *job, b *archive.Backup) error {
	p, err := a.loadRestorePoint(ctx, b, j.request, nil)
	if err != nil {
		return err
	}
	finalWrites := a.buildRestoreRows(j.request, p)
	m, batchCtx := a.newImporter(ctx, j)
	err = m.finishBatches(batchCtx, p.visitRows(batchCtx, isGlobal, func(found *archive.Row) error {
		err := m.prepareBatch(batchCtx, txn.Global)
		if found.Key.GetRelation() == catalog.RelationID {
			finalWrites = append(finalWrites, workspace.Write{Key: found.Key, Row: found.Row})
		} else if err == nil {
			m.Put(found.Key, found.Row)
			err = m.attachValues(batchCtx, nil)
		}
		return err
	}))
	if err == nil && !b.IsEncrypted { // it was taken before version 4
		finalWrites, err = collateVersion3Checks(finalWrites)
	}
	if err != nil {
		return err
	}
	return m.write(ctx, sql.NewRestoreEnd(j.request.JobID, finalWrites), nil)
}
