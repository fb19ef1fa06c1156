package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/readclient"
	"github.com/domicile-db/domicile/internal/exec/shard"
)

func TestCachedPageAnswersOnlyTheRequestsThatItCovers(t *testing.T) {
	key, frontier := txn.NewKey(0, 1).AppendInt(1), txn.Seal{Time: 100}
	sent := shard.ReadRequest{Span: txn.NewPrefixSpan(key), Position: frontier.GetLastPosition(), Barrier: frontier}
	const owner txn.NodeID = 2
	var pages pageCache
	pages.add(nil, &readclient.SpeculativeRead{Owner: owner, Request: sent, Page: shard.ReadResult{Status: shard.ReadBlocked}})
	require.Nil(t, pages.find(owner, &sent), "the page was not served")
	pages.add(nil, &readclient.SpeculativeRead{Owner: owner, Request: sent})
	require.NotNil(t, pages.find(owner, &sent))
	require.Nil(t, pages.find(owner+1, &sent), "another node stores other rows of the span")
	for name, change := range map[string]func(*shard.ReadRequest){
		"a higher read index":      func(r *shard.ReadRequest) { r.Position.Time++ },
		"a lower read index":       func(r *shard.ReadRequest) { r.Position.Time-- },
		"a higher erasure barrier": func(r *shard.ReadRequest) { r.Barrier.Time++ },
		"personal values":          func(r *shard.ReadRequest) { r.WithPersonal = true },
		"the reverse order":        func(r *shard.ReadRequest) { r.IsReverse = true },
		"another end":              func(r *shard.ReadRequest) { r.Span.End = key.GetSuccessor() },
		"a point read":             func(r *shard.ReadRequest) { r.Span.End = nil },
	} {
		request := sent
		change(&request)
		require.Nil(t, pages.find(owner, &request), name)
	}
}
