package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/txn"
)

func TestCheckpointKeepsOnlySupersededValuesThatAPendingWriterReads(t *testing.T) {
	at := func(time txn.Time) txn.Position { return txn.Position{Time: time} }
	key, other := txn.NewKey(0, 1).AppendInt(1), txn.NewKey(0, 1).AppendInt(2)
	copiers := valueCopiers{string(key.PartitionValue()): {at(20), at(20)}, "": {at(50)}}
	require.True(t, copiers.mayCopy(key, at(10), at(30)))
	require.False(t, copiers.mayCopy(other, at(10), at(30)))
	require.False(t, copiers.mayCopy(key, at(5), at(10)))
	require.False(t, copiers.mayCopy(key, at(20), at(30)))
	require.True(t, copiers.mayCopy(other, at(30), at(60)))
}
