package schemachange

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/test/knownissues"
)

// racingGateway has a write of lateKey that becomes pending just after the first check of that key.
type racingGateway struct {
	sweptGateway
	lateKey txn.Key
}

func (g *racingGateway) OmitPendingKeys(keys []txn.Key) []txn.Key {
	keys = g.sweptGateway.OmitPendingKeys(keys)
	g.pendingKey = g.lateKey
	return keys
}

func TestKnownIssueF1632(t *testing.T) {
	g := &racingGateway{lateKey: txn.NewKey(2, 1024).AppendInt(7)}
	keys := []txn.Key{txn.NewKey(2, 1024).AppendInt(6), g.lateKey, txn.NewKey(2, 1024).AppendInt(8)}
	require.NoError(t, newTestCoordinator(g).runSweepStep(txn.Position{}, &catalog.Table{ID: 1024}, txn.NewPrefixSpan(txn.NewKey(2, 1024)), keys))
	var violation string
	for _, step := range g.steps {
		if len(step) > 1 && slices.ContainsFunc(step, func(key txn.Key) bool { return bytes.Equal(key, g.pendingKey) }) {
			violation = fmt.Sprintf("%d other rows wait behind the pending write", len(step)-1)
		}
	}
	knownissues.RequireViolation(t, "F1632", violation, `^\d+ other rows wait`)
}
