package shard

import "github.com/domicile-db/domicile/internal/base/txn"

// ListPendingHeaders returns the headers of the unfinished cross-border records, without their Buckets.
func (e *Engine) ListPendingHeaders() (headers []txn.Header) {
	for t := range e.iteratePending {
		if header := t.record.Header; header.IsCrossBorder() {
			header.Buckets = nil
			headers = append(headers, header)
		}
	}
	return headers
}
