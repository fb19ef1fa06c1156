package shard

import (
	"bytes"
	"math"
	"sync"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/storage"
)

// The version log caches only whole versions, and a row's personal values cost a read of another file. A snapshot read that does
// not need them therefore fills the cache at one in fillSamplingPeriod positions, which soon caches a hot row. It is a prime, so that
// periodic seals do not all fall on one side.
const fillSamplingPeriod = 7

// storedPage is the rows that storage has for one page of a read. They are loaded without the latch. A key that is
// written meanwhile stays listed and in the log until a later checkpoint is durable, so the log overrides every
// outdated row of the page for as long as versionStore.durableEpoch is unchanged.
type storedPage struct {
	// span is the requested span without the deleted keys at its start, of which the newest is at deletion.
	span     txn.Span
	deletion txn.Position
	rows     []storage.KeyVersion
	// resume is nil if rows exhausts the span. Otherwise it is the key of the last row, at which the page must end.
	resume       txn.Key
	durableEpoch uint64
	// omitsPersonal means that the row of a point read is loaded without its personal values.
	omitsPersonal bool
	// estimatedBytes replaces rows in mode ReadSize.
	estimatedBytes int
	// merged is the memory in which a short result is collected, so that it is allocated once and at its final length.
	merged [16]storage.KeyVersion
}

// takeMergedRows returns rows in memory of their own, or nil if there are none.
func (p *storedPage) takeMergedRows(rows []storage.KeyVersion) []storage.KeyVersion {
	if len(rows) > len(p.merged) {
		return rows
	}
	return append([]storage.KeyVersion(nil), rows...)
}

// getEstimatedBytes returns 0 if p is nil.
func (p *storedPage) getEstimatedBytes() int {
	if p == nil {
		return 0
	}
	return p.estimatedBytes
}

var storedPages = sync.Pool{New: func() any { return &storedPage{} }}

func (p *storedPage) load(reader storage.Reader, request *ReadRequest) (err error) {
	if request.Mode == ReadSize {
		p.estimatedBytes, err = reader.EstimateBytes(request.Span)
		return err
	}
	if key := request.Span.Start; request.Span.End == nil {
		getVersion := storage.Reader.Get
		if p.omitsPersonal {
			getVersion = storage.Reader.GetShared
		}
		version, err := getVersion(reader, key)
		p.rows = append(p.rows, storage.KeyVersion{Key: key, Version: version})
		return err
	}
	byteCount, limit := 0, max(request.Limit, 1)
	return reader.Scan(p.span, request.IsReverse, request.WithPersonal, func(stored storage.KeyVersion) bool {
		if len(p.rows) >= limit || byteCount >= maxPageBytes {
			p.resume = stored.Key
		}
		p.rows, byteCount = append(p.rows, stored), byteCount+len(stored.Key)+len(stored.Row)+len(stored.Personal)
		return p.resume == nil
	})
}

func (p *storedPage) release() {
	if p != nil {
		clear(p.rows)
		*p = storedPage{rows: p.rows[:0]}
		storedPages.Put(p)
	}
}

// trimRequest is deletedSpans.trimSpan for request.
func (s *versionStore) trimRequest(request *ReadRequest) (_ txn.Span, deletion txn.Position) {
	switch {
	case request.Span.End == nil:
		return request.Span, txn.Position{}
	case request.Mode == ReadGuessing:
		return s.deleted.trimSpan(request.Span, request.IsReverse, txn.Position{Era: math.MaxUint32})
	}
	return s.deleted.trimSpan(request.Span, request.IsReverse, request.Position)
}

// readLatched calls read under the latch until it is done. stored is nil at first, and read returns false if it needs it.
func (s *versionStore) readLatched(request *ReadRequest, read func(stored *storedPage) (isDone bool)) error {
	var stored *storedPage
	for {
		s.latch.beginRead()
		durableEpoch := s.durableEpoch
		span, deletion := s.trimRequest(request)
		if stored != nil {
			stored.deletion = deletion
			if stored.durableEpoch != durableEpoch || bytes.Compare(span.Start, stored.span.Start) < 0 || bytes.Compare(span.End, stored.span.End) > 0 {
				stored = nil
			}
		}
		isDone := read(stored)
		s.latch.endRead()
		if isDone {
			stored.release()
			return nil
		}
		stored = storedPages.Get().(*storedPage)
		stored.span, stored.durableEpoch = span, durableEpoch
		stored.omitsPersonal = request.Mode == ReadWithoutWaiting && !request.WithPersonal && request.Position.Time%fillSamplingPeriod != 0
		if err := stored.load(s.storage, request); err != nil {
			return err
		}
	}
}
