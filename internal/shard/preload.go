package shard

import (
	"github.com/domicile-db/domicile/internal/message"
	"github.com/domicile-db/domicile/internal/storage"
)

// Preload is the storage access of a read. Running it ahead of the read, without the Engine's lock, leaves the
// blocks in the caches, so that the Engine does not wait for the disk on a reader's behalf.
type Preload struct {
	// storage is nil if the read does not access it.
	storage storage.Reader
	request ReadRequest
}

// PlanPreload returns the Preload of request. It may run concurrently with TryRead.
func (e *Engine) PlanPreload(request *ReadRequest) Preload {
	if key := request.Span.Start; e.isUnreadable || request.Span.End == nil && e.rows.log.Find(key, e.rows.log.ComputeHash(key)) != nil {
		return Preload{}
	}
	return Preload{storage: e.rows.storage, request: *request}
}

// PlanMessagePreload is PlanPreload for a message of kind ReadRequest.
func (e *Engine) PlanMessagePreload(m message.Message) Preload {
	_, request, err := e.decodeReadRequest(m)
	if err != nil {
		return Preload{}
	}
	return e.PlanPreload(&request)
}

// Run does not touch the Engine, so it may run on any goroutine. It ignores errors, which the read reports.
func (p *Preload) Run() {
	switch request := &p.request; {
	case p.storage == nil:
	case request.Span.End == nil:
		_, _ = p.storage.Get(request.Span.Start)
	default:
		rowCount, byteCount := 0, 0
		_ = p.storage.Scan(request.Span, request.IsReverse, request.WithPersonal, func(found storage.KeyVersion) bool {
			rowCount, byteCount = rowCount+1, byteCount+len(found.Row)+len(found.Personal)
			return rowCount <= request.Limit && byteCount < maxPageBytes
		})
	}
}
