package gateway

import (
	"bytes"

	"github.com/domicile-db/domicile/internal/base/memory"
	"github.com/domicile-db/domicile/internal/base/smallmap"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/readclient"
	"github.com/domicile-db/domicile/internal/exec/shard"
)

const (
	maxCachedPageBytes = 32 << 20
	// pageOverheadBytes approximates the memory of a readclient.SpeculativeRead and of its map entry.
	pageOverheadBytes = 384
)

// pageCache holds the first pages that other nodes have served during one execution of a client's request. So no
// personal value outlasts its request here. The zero value is empty.
type pageCache struct {
	reads     smallmap.Map[pageKey, *readclient.SpeculativeRead]
	byteCount int
}

type pageKey struct {
	// owner tells apart the pages of a span that several nodes share.
	owner  txn.NodeID
	start  string
	isScan bool
}

func getPageKey(owner txn.NodeID, request *shard.ReadRequest) pageKey {
	return pageKey{owner: owner, start: request.Span.Start.ViewString(), isScan: request.Span.End != nil}
}

// find returns owner's answer to request, or nil. It may have personal values that request does not ask for.
func (c *pageCache) find(owner txn.NodeID, request *shard.ReadRequest) *shard.ReadResult {
	read, _ := c.reads.Get(getPageKey(owner, request))
	if read == nil {
		return nil
	}
	sent := &read.Request
	if !bytes.Equal(sent.Span.End, request.Span.End) || sent.IsReverse != request.IsReverse || sent.Position != request.Position ||
		sent.Barrier.Less(request.Barrier) || request.WithPersonal && !sent.WithPersonal {
		return nil
	}
	return &read.Page
}

func (c *pageCache) isAbsent(owner txn.NodeID, request *shard.ReadRequest) bool {
	page := c.find(owner, request)
	return page != nil && len(page.Rows) == 0
}

// add keeps read if it was served. It returns false if there is no memory to spare for it.
func (c *pageCache) add(account *memory.Account, read *readclient.SpeculativeRead) bool {
	if read.Page.Status != shard.ReadServed {
		return true
	}
	span := read.Request.Span
	byteCount := pageOverheadBytes + 2*len(span.Start) + len(span.End)
	for i := range read.Page.Rows {
		found := &read.Page.Rows[i]
		byteCount += entryOverheadBytes + len(found.Key) + len(found.Row) + len(found.Personal)
	}
	if c.byteCount+byteCount > maxCachedPageBytes || !account.TryGrowOptional(byteCount) {
		return false
	}
	c.reads.Put(getPageKey(read.Owner, &read.Request), read)
	c.byteCount += byteCount
	return true
}

func (c *pageCache) release(account *memory.Account) {
	_ = account.Grow(-c.byteCount)
	*c = pageCache{}
}
