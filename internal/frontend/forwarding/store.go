package forwarding

import (
	"cmp"

	"github.com/domicile-db/domicile/internal/base/kv"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/base/workspace"
	"github.com/domicile-db/domicile/internal/exec/globallog"
	"github.com/domicile-db/domicile/internal/exec/readclient"
	"github.com/domicile-db/domicile/internal/exec/shard"
	"github.com/domicile-db/domicile/internal/sql"
)

// These bound the time and the memory of a statement, as does sql.CallRunner.
const (
	maxReadBytes = 128 << 10
	// maxKeyCount bounds the keys that pages may examine, deleted ones included.
	maxKeyCount = 2048
	// A scan's pages grow from firstPageRowCount, so that a small LIMIT reads little.
	firstPageRowCount, maxPageRowCount = 16, 256
)

// partitionStore is the kv.Store of an Execution.
type partitionStore struct {
	pool   *ExecutionPool
	region txn.Home
	// request is a field so that a read does not allocate it.
	request shard.ReadRequest
	values  shard.PersonalIndex
	// pointRows and scanRows hold the rows of a Get, and of a page of the outermost Scan. Its visitor may read again.
	pointRows [1]shard.KeyVersion
	scanRows  [firstPageRowCount]shard.KeyVersion
	statementState
}

type statementState struct {
	snapshot *readclient.Snapshot
	global   *globallog.Snapshot
	// status is the reason for sql.ErrNeedsTransaction.
	status              readclient.StatementStatus
	newest              txn.Position
	keyCount, byteCount int
	// expectedRowCount is 0 unless ExpectRowCount has preceded the next Scan.
	expectedRowCount int
	isScanning       bool
}

func (s *partitionStore) stopWithStatus(status readclient.StatementStatus) error {
	s.status = status
	return sql.ErrNeedsTransaction
}

func (s *partitionStore) examineGlobal(key txn.Key) error {
	if !s.snapshot.CoversGlobal {
		return s.stopWithStatus(readclient.StatementDeclined)
	}
	s.newest = txn.MaxPosition(s.newest, s.global.GetModifiedAt(key.GetRelation()))
	return nil
}

// isReadable reports whether this node has all rows of span at the snapshot. No answer relies on the gateway's analysis
// of the statement.
func (s *partitionStore) isReadable(span txn.Span) bool {
	bucket, isSingle := span.GetSingleBucket()
	return isSingle && span.Start.GetHome() == s.snapshot.Home &&
		s.pool.Shards.GetBucketMaps().GetZoneMap(s.pool.Self, s.snapshot.Position.Era).GetOwner(bucket) == s.pool.Self
}

func (s *partitionStore) readPage(span txn.Span, flags kv.Flags, limit int, rowBuffer []shard.KeyVersion) (shard.ReadResult, error) {
	s.request = shard.ReadRequest{
		Span: span, Position: s.snapshot.Position, Mode: shard.ReadWithoutWaiting, Limit: limit, RowBuffer: rowBuffer,
		IsReverse: flags&kv.Reverse != 0, WithPersonal: flags&kv.WithPersonal != 0 && s.snapshot.Home == s.region,
	}
	if s.request.WithPersonal {
		s.request.Barrier = s.snapshot.Barrier
	}
	s.keyCount += limit
	if s.keyCount > maxKeyCount || !s.isReadable(span) || s.request.WithPersonal && !s.snapshot.CoversErasures {
		return shard.ReadResult{}, s.stopWithStatus(readclient.StatementDeclined)
	}
	page, _ := s.pool.Shards.TryReadOrPark(&s.request, nil)
	switch page.Status {
	case shard.ReadServed:
	case shard.ReadBehind:
		return page, s.stopWithStatus(readclient.StatementBehind)
	case shard.ReadFailed:
		return page, s.stopWithStatus(readclient.StatementFailed)
	default:
		return page, s.stopWithStatus(readclient.StatementBlocked)
	}
	s.newest = txn.MaxPosition(s.newest, page.Position)
	for i := range page.Rows {
		if s.request.WithPersonal && page.Rows[i].Personal.ListMissing(page.Rows[i].Row) != nil {
			// Another row with the same reference must not supply the value.
			return page, s.stopWithStatus(readclient.StatementDeclined)
		}
		s.values.Add(page.Rows[i].Personal)
		s.byteCount += len(page.Rows[i].Row) + len(page.Rows[i].Personal)
	}
	if s.byteCount > maxReadBytes {
		return page, s.stopWithStatus(readclient.StatementDeclined)
	}
	return page, nil
}

// Get implements kv.Store.
func (s *partitionStore) Get(key txn.Key, flags kv.Flags) (row.Row, error) {
	if key.GetHome() == txn.Global {
		err := s.examineGlobal(key)
		if err != nil {
			return nil, err
		}
		return s.global.Get(key, flags)
	}
	page, err := s.readPage(txn.Span{Start: key}, flags, 1, s.pointRows[:0])
	if err != nil || len(page.Rows) == 0 {
		return nil, err
	}
	return page.Rows[0].Row, nil
}

// Scan implements kv.Store.
func (s *partitionStore) Scan(span txn.Span, flags kv.Flags, visit workspace.Visitor) error {
	if span.Start.GetHome() == txn.Global {
		err := s.examineGlobal(span.Start)
		if err != nil {
			return err
		}
		return s.global.Scan(span, flags, visit)
	}
	var rowBuffer []shard.KeyVersion
	if !s.isScanning {
		rowBuffer, s.isScanning = s.scanRows[:0], true
		defer func() { s.scanRows, s.isScanning = [firstPageRowCount]shard.KeyVersion{}, false }()
	}
	limit := cmp.Or(s.expectedRowCount, firstPageRowCount)
	for s.expectedRowCount = 0; ; limit = min(4*limit, maxPageRowCount) {
		page, err := s.readPage(span, flags, limit, rowBuffer)
		if err != nil {
			return err
		}
		for i := range page.Rows {
			proceed, err := visit(page.Rows[i].Key, page.Rows[i].Row)
			if err != nil || !proceed {
				return err
			}
		}
		if page.Resume == nil {
			return nil
		}
		span = page.GetRemainingSpan(span, flags&kv.Reverse != 0)
	}
}

// ExpectRowCount implements kv.Pager.
func (s *partitionStore) ExpectRowCount(rowCount int64) {
	s.expectedRowCount = int(min(rowCount, maxPageRowCount))
}

// Resolve implements kv.Store.
func (s *partitionStore) Resolve(reference txn.Reference) ([]byte, bool) {
	return s.values.Find(reference)
}

// CheckValue implements kv.Store. readPage refuses a row that lacks a value.
func (*partitionStore) CheckValue(txn.Reference, txn.Key) error { return nil }

// ReportMemory implements kv.Store. It stops a statement that needs as much memory as its session would draw from the node's budget.
func (*partitionStore) ReportMemory(byteCount int) error {
	if byteCount >= sql.MaxRemoteResultBytes {
		return sql.ErrNeedsTransaction
	}
	return nil
}

// A remote call neither writes nor computes personal values, so it reaches none of the remaining methods of kv.Store.

func (*partitionStore) Put(txn.Key, row.Row) error { return sql.ErrNeedsTransaction }

func (*partitionStore) Add(txn.Key, []row.Delta, func(low, high row.Row) (kv.Decision, error)) error {
	return sql.ErrNeedsTransaction
}

func (*partitionStore) Erase(txn.Span) error { return sql.ErrNeedsTransaction }

func (*partitionStore) Probe(func() error) error { return sql.ErrNeedsTransaction }

func (s *partitionStore) Define(txn.Reference, []byte) { s.status = readclient.StatementDeclined }
