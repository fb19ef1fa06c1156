package shard_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/shard"
	"github.com/domicile-db/domicile/internal/storage/storagetest"
)

func TestEveryReplicaOfTheWriterReportsTheOutcome(t *testing.T) {
	z := newZone(t, 2, shard.Limits{})
	batch := z.buildBatch(txn.NoInputLimit, tally{Targets: []txn.Key{z.findPartition(1, 1)}})
	for _, replica := range append(z.config.Topology.ListBucketReplicas(2), 2) {
		var sent []message.Message
		config := z.config
		config.Self, config.Storage, config.Send = replica, &storagetest.Memory{}, func(m message.Message) { sent = append(sent, m) }
		engine := shard.NewEngine(config)
		require.NoError(t, engine.Append(txn.Stream{Home: eu}, batch, nil))
		z.runUntilIdle(engine)
		require.True(t, slices.ContainsFunc(sent, func(m message.Message) bool { return m.Kind == message.Outcome && m.To == 1 }), "node %d", replica)
	}
}
