package executor

import (
	"log/slog"
	"math/rand/v2"

	"github.com/domicile-db/domicile/internal/base/kv"
	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/globallog"
	"github.com/domicile-db/domicile/internal/exec/readclient"
	"github.com/domicile-db/domicile/internal/storage/storagetest"
)

const testStartTime = txn.Time(1_700_000_000_000_000)

// newTestConfig returns the Config of node 1 in a cluster of two regions, whose transactions do nothing.
func newTestConfig(send message.Sender) Config {
	topology, random := placement.NewUniformTopology([]string{"eu", "us"}, 1, 1), rand.New(rand.NewPCG(1, 0))
	return Config{
		Self: 1, Topology: topology, Storage: new(storagetest.Memory), Send: send, Random: random, Logger: slog.New(slog.DiscardHandler),
		Reads: readclient.New(1, topology, send, random), FindOldestSnapshot: func() txn.Time { return 0 },
		Evaluate: func(*globallog.Snapshot, kv.Store, []byte, bool) ([]byte, bool, error) { return nil, true, nil },
	}
}
