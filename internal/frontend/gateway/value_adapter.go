package gateway

import (
	"cmp"
	"context"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/purge"
	"github.com/domicile-db/domicile/internal/exec/readclient"
	"github.com/domicile-db/domicile/internal/exec/shard"
	"github.com/domicile-db/domicile/internal/frontend/valuesearch"
)

// NewValueFinder returns a valuesearch.Finder for one search, which has the timeout of internal transactions.
func (g *Gateway) NewValueFinder() *valuesearch.Finder {
	return (&source{session: g.startInternalSession()}).newValueFinder()
}

// FindDeadCopies is valuesearch.FindDeadCopies in the gateway's home.
func (g *Gateway) FindDeadCopies(ctx context.Context, pending shard.CopyInDoubt, findPending valuesearch.PendingRecordFinder) (purge.ReferenceSet, error) {
	return valuesearch.FindDeadCopies(ctx, valueReader{session: g.startInternalSession()}, g.region, pending, findPending)
}

func (src *source) newValueFinder() *valuesearch.Finder {
	s, g := src.session, src.session.gateway
	return &valuesearch.Finder{Reader: valueReader{s, src.snapshot}, Self: g.Self, Region: g.region, Topology: g.Topology, Token: s.token}
}

// valueReader implements valuesearch.Reader and valuesearch.HistoryReader.
type valueReader struct {
	session *session
	// snapshot, unless it is nil, keeps the erasure barrier of its statement.
	snapshot *snapshot
}

func (r valueReader) ListOwners(request *shard.ReadRequest) []txn.NodeID {
	return r.session.gateway.listOwners(request)
}

func (r valueReader) ListOwnersAt(span txn.Span, era txn.Era) []txn.NodeID {
	return r.session.gateway.getZoneMap(era).ListSpanOwners(span)
}

func (r valueReader) SendRead(node txn.NodeID, request *shard.ReadRequest) (shard.ReadResult, error) {
	return r.session.reader.sendRead(node, request)
}

func (r valueReader) SendSpeculativeReads(reads []readclient.SpeculativeRead) error {
	return r.session.reader.sendSpeculativeReads(reads)
}

func (r valueReader) AwaitPage(owner txn.NodeID, request *shard.ReadRequest) (shard.ReadResult, error) {
	return (&source{session: r.session}).awaitPage(owner, request)
}

func (r valueReader) AwaitFixedPage(owner txn.NodeID, request *shard.ReadRequest) (shard.ReadResult, error) {
	return (&source{session: r.session, snapshot: &snapshot{floor: request.Position, isFixed: true}}).awaitPage(owner, request)
}

func (r valueReader) FetchErasureBarrier() (txn.Seal, error) {
	return (&source{session: r.session, snapshot: cmp.Or(r.snapshot, &snapshot{})}).getErasureBarrier()
}

func (r valueReader) AwaitEra(era txn.Era) error { return r.session.awaitEra(era) }

func (r valueReader) RestartTimeout() { r.session.startCall() }

func (r valueReader) CheckDeadline() error { return r.session.checkDeadline() }
