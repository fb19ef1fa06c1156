package shard

import "github.com/domicile-db/domicile/internal/base/txn"

// SelectExecutingBucket returns a bucket whose owner, under any placement, is among the writers that
// planExchange assigns to a record with footprint.
func SelectExecutingBucket(footprint *txn.Footprint) txn.Bucket {
	for _, access := range footprint.Keys {
		if access.Mode != txn.Read {
			return access.Key.GetBucket()
		}
	}
	for _, access := range footprint.Spans {
		if access.Mode != txn.Read {
			return access.Start.GetBucket()
		}
	}
	if len(footprint.Keys) > 0 {
		return footprint.Keys[0].Key.GetBucket()
	}
	if len(footprint.Spans) > 0 {
		if bucket, isSingle := footprint.Spans[0].GetBucket(); isSingle {
			return bucket
		}
	}
	return 0
}

// IsPending reports whether the record with header has been appended and is unfinished on this node.
func (e *Engine) IsPending(header *txn.Header) bool {
	if header.IsCrossBorder() {
		return e.transactions[header.Position] != nil
	}
	for t := range e.iteratePending {
		if t.record.ID == header.ID {
			return true
		}
	}
	return false
}
