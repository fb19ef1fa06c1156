package changefeed

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/base/txn"
)

func TestMovedKeysEnterTheRestartPointOnlyAtACommitWithinTheirBound(t *testing.T) {
	buildKey := func(id int) txn.Key { return txn.NewKey(0, txn.FirstUserRelationID).AppendInt(int64(id)) }
	d := &decoder{}
	d.point.UncopiedFrom, d.point.MovedKeys = buildKey(0), []txn.Key{buildKey(1), buildKey(3)}
	earlier := d.point
	d.transaction.moved.isMoved = map[string]bool{string(buildKey(1)): false, string(buildKey(2)): true}
	require.NoError(t, d.checkMovedKeys())
	require.Equal(t, []txn.Key{buildKey(2), buildKey(3)}, d.listMovedKeys())
	require.Equal(t, []txn.Key{buildKey(1), buildKey(3)}, earlier.MovedKeys)

	for id := range maxMovedKeyBytes/len(buildKey(0)) + 1 {
		d.transaction.moved.isMoved[string(buildKey(id))] = true
	}
	require.True(t, sqlerr.HasCode(d.checkMovedKeys(), sqlerr.ProgramLimitExceeded))
}
