package shard_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/shard"
)

func TestInputsThatPrecedeTheirRecordNeedNoRequest(t *testing.T) {
	z := newZone(t, 2, shard.Limits{})
	z.isLost = func(m message.Message) bool { return m.Kind == message.InputsRequest }
	batch := z.buildBatch(txn.NoInputLimit, z.buildRemoteScan(1))
	for _, engine := range slices.Backward(z.engines) {
		require.NoError(t, engine.Append(txn.Stream{Home: eu}, batch, nil))
		z.runTicks(1)
	}
	z.requireRowCount(1, z.serial)
}
