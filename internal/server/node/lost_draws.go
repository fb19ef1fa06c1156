package node

import (
	"context"
	"encoding/binary"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/domicile-db/domicile/internal/base/clock"
	"github.com/domicile-db/domicile/internal/base/filesync"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql"
)

// A recovery can lose reservations of sequence values that rows and clients still have. So each node that takes part
// submits sql.NewLostDrawSkip, and its gateway reserves no values until that has committed.

const (
	// lostDrawsFileName exists while lostDraws.pendingCount is positive.
	lostDrawsFileName     = "sequence-skip-pending"
	lostDrawsPollInterval = 100 * time.Millisecond
)

type lostDraws struct {
	// mutex is held while the file or pendingCount changes.
	mutex sync.Mutex
	// pendingCount counts the calls of noteLostDraws that no committed skip has followed.
	pendingCount atomic.Int64
}

func (n *node) getLostDrawsPath() string { return filepath.Join(n.directory, lostDrawsFileName) }

// loadLostDraws resumes the skip of an earlier process.
func (n *node) loadLostDraws() {
	if _, err := os.Stat(n.getLostDrawsPath()); !errors.Is(err, fs.ErrNotExist) {
		n.lostDraws.pendingCount.Add(1)
	}
}

// noteLostDraws must precede the resumption of the region's logs.
func (n *node) noteLostDraws() error {
	n.lostDraws.mutex.Lock()
	defer n.lostDraws.mutex.Unlock()
	n.lostDraws.pendingCount.Add(1)
	return filesync.CreateMarker(vfs.Default, n.getLostDrawsPath())
}

// isAdvancingSequences implements gateway.Config.IsAdvancingSequences.
func (n *node) isAdvancingSequences() bool {
	return n.lostDraws.pendingCount.Load() > 0 || n.backups.IsAdvancingSequences()
}

func (n *node) runLostDrawSkips(ctx context.Context) error {
	for clock.WaitForTick(ctx, lostDrawsPollInterval) {
		count := n.lostDraws.pendingCount.Load()
		// After an error, the next tick repeats the call.
		if count == 0 || !n.executor.IsCaughtUp() || n.skipLostDraws() != nil {
			continue
		}
		n.lostDraws.mutex.Lock()
		if n.lostDraws.pendingCount.Add(-count) == 0 {
			_ = os.Remove(n.getLostDrawsPath()) // otherwise a restart repeats the call
		}
		n.lostDraws.mutex.Unlock()
	}
	return nil
}

func (n *node) skipLostDraws() error {
	current, err := n.gateway.LoadFreshCatalog()
	if err != nil {
		return err
	} else if current.ClusterVersion < 5 {
		n.logger.Warn("sequences may repeat their lost values, because the upgrade to cluster version 5 is not finalized; skip them with setval")
		return nil
	}
	// The ConnectionID is the same on all nodes, and changes with each recovery.
	connectionID := n.host.directory.GetRoutes().ConnectionID
	_, _, err = n.gateway.WriteWithValues(txn.Position{}, sql.NewLostDrawSkip(int64(binary.BigEndian.Uint64(connectionID[:]))), nil)
	return err
}
