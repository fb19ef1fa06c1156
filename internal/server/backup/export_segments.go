package backup

import (
	"bytes"
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/domicile-db/domicile/internal/base/background"
	"github.com/domicile-db/domicile/internal/base/clock"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/server/backup/archive"
	"github.com/domicile-db/domicile/internal/sql"
	"github.com/domicile-db/domicile/internal/sql/catalog"
)

// The second scan of an export is a pipeline. Its first stages collect shared rows. The last has segmentMutex, and divides those
// among the encrypters, each of which reads their values and writes its own segments.

// shareBytes is the size of the shared rows for one encrypter. Their values have yet to be added.
const shareBytes = targetSegmentBytes / 4

// typicalRowBytes is the expected size of a row in a segment, by which buffers are allocated.
const typicalRowBytes = 256

// rowQueue collects the rows of the next segments, within the rate limit of an export.
type rowQueue struct {
	*export
	emit                func([]archive.Row) error
	rows                []archive.Row
	byteCount, maxBytes int
	startedAt           time.Time
}

func (e *export) writeSnapshot(ctx context.Context) error {
	return runPipeline(ctx, func(emit func([]archive.Row) error) error {
		q := &rowQueue{export: e, emit: emit, maxBytes: len(e.encrypters) * shareBytes, startedAt: time.Now()}
		if err := q.addAllRows(ctx); err != nil {
			return err
		}
		return q.flushRows()
	}, e.writeSnapshotRows)
}

func (q *rowQueue) addAllRows(ctx context.Context) error {
	for home := range q.homes.All() {
		if err := q.scanSnapshot(ctx, getHomeSpan(home), func(found archive.Row) error { return q.addRow(ctx, found) }); err != nil {
			return err
		}
	}
	if q.part > 0 {
		return nil
	}
	return q.global.Scan(getHomeSpan(txn.Global), 0, func(key txn.Key, stored row.Row) (bool, error) {
		return true, q.addRow(ctx, archive.Row{Key: key, Row: stored})
	})
}

func (q *rowQueue) addRow(ctx context.Context, added archive.Row) error {
	if added.Row == nil || !sql.IsBackedUp(q.catalog, added.Key.GetRelation()) {
		return nil
	}
	q.rows, q.byteCount = append(q.rows, added), q.byteCount+len(added.Key)+len(added.Row)
	var rowCount int64
	var maxRate int
	// The rate limit omits the holder rows, which the registration has just read.
	if added.Key.GetRelation() != catalog.HolderRelation {
		rowCount, maxRate = q.job.rowCount.Add(1), q.job.request.MaxRowsPerSecond
	}
	if maxRate > 0 {
		if lead := time.Duration(float64(rowCount)/float64(maxRate)*float64(time.Second)) - time.Since(q.startedAt); lead > pollInterval {
			if !clock.SleepUnlessDone(ctx, lead) {
				return context.Cause(ctx)
			}
		}
	}
	// Under a rate limit, a segment is written at least every 10 s.
	if q.byteCount >= q.maxBytes || maxRate > 0 && len(q.rows)/10 >= maxRate {
		return q.flushRows()
	}
	return nil
}

func (q *rowQueue) flushRows() error {
	rows := q.rows
	q.rows, q.byteCount = make([]archive.Row, 0, len(rows)), 0
	return q.emit(rows)
}

// writeSnapshotRows writes those of rows, which continue the scan, that no flush has written.
func (e *export) writeSnapshotRows(rows []archive.Row) error {
	e.segmentMutex.Lock()
	defer e.segmentMutex.Unlock()
	for i, next := range rows {
		if prefix := next.Key[:txn.KeyPrefixLength]; i+1 == len(rows) || !bytes.HasPrefix(rows[i+1].Key, prefix) {
			e.writtenThrough[string(prefix)] = next.Key
		}
	}
	return e.writeRowsLocked(slices.DeleteFunc(rows, func(next archive.Row) bool { return e.writtenKeys[string(next.Key)] }))
}

// writeRowsLocked writes rows, which are in key order, with their personal values.
func (e *export) writeRowsLocked(rows []archive.Row) error {
	// A few rows go into one segment.
	const minShareRowCount = 1024
	shares := slices.Collect(slices.Chunk(rows, max(len(rows)/len(e.encrypters)+1, minShareRowCount)))
	segments, keyring := make([][]archive.Segment, len(shares)), e.encrypters[0].keyring
	var group errgroup.Group
	for i, share := range shares {
		group.Go(background.Guard(func() (err error) {
			segments[i], err = e.encrypters[i].writeSegments(share)
			return err
		}))
	}
	if err := group.Wait(); err != nil {
		return err
	}
	if slices.ContainsFunc(e.encrypters, func(x *exportEncrypter) bool { return x.keyring != keyring }) {
		// One has registered a target. Separate keyrings would each hold all secrets.
		e.resetKeyrings(e.encrypters...)
	}
	e.segments = append(e.segments, slices.Concat(segments...)...)
	return nil
}

func (x *exportEncrypter) writeSegments(rows []archive.Row) (segments []archive.Segment, _ error) {
	for len(rows) > 0 {
		builder, home := x.backup.NewSegment(x.part, int(x.segmentCount.Add(1)-1), x.seal), rows[0].Key.GetHome()
		builder.Grow(min(len(rows)*typicalRowBytes, targetSegmentBytes))
		for len(rows) > 0 && rows[0].Key.GetHome() == home && builder.CountBytes() < targetSegmentBytes {
			batch, err := x.loadBatchLocked(rows, min(scanPageBytes, targetSegmentBytes-builder.CountBytes()))
			if err == nil {
				err = x.encryptRows(batch)
			}
			if err != nil {
				return nil, err
			}
			for _, next := range batch {
				builder.Add(next)
			}
			rows = rows[len(batch):]
		}
		segment, err := x.writeSegment(builder)
		if err != nil {
			return nil, err
		}
		segments = append(segments, segment)
	}
	return segments, nil
}

func (e *export) writeSegment(builder *archive.SegmentBuilder) (archive.Segment, error) {
	var segment archive.Segment
	if err := e.job.callExportVolume(func() (err error) {
		segment, err = builder.Write(e.Self)
		return err
	}); err != nil {
		return archive.Segment{}, err
	}
	return segment, nil
}
