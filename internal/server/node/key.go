package node

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/domicile-db/domicile/internal/base/clusterversion"
	"github.com/domicile-db/domicile/internal/base/filecipher"
	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/executor"
	"github.com/domicile-db/domicile/internal/exec/readclient"
	"github.com/domicile-db/domicile/internal/frontend/pgwire"
	"github.com/domicile-db/domicile/internal/log/raftlog"
	"github.com/domicile-db/domicile/internal/server/keycustody"
	"github.com/domicile-db/domicile/internal/storage"
)

const (
	// keyWaitLogInterval is the time between two warnings of a node that cannot get its key.
	keyWaitLogInterval = 10 * time.Second
	// barrierTimeout ends the wait for a read index if the node has stopped meanwhile.
	barrierTimeout = time.Second
)

// openKeyCustody leaves n.keys nil if the cluster does not encrypt its files.
func (n *node) openKeyCustody() (err error) {
	if !n.cluster.IsEncrypted() {
		if keycustody.HasKeyFile(n.directory) {
			return fmt.Errorf("the files in %s are encrypted, but the cluster file has one region or sets disable_encryption", n.directory)
		}
		return nil
	}
	n.keys, err = keycustody.Open(keycustody.Config{
		Self: n.self, Topology: n.topology, Directory: n.directory, Deadline: n.getPurgeDeadline(), Replica: n,
		HasRetiredFiles:      func() bool { return len(n.host.coordinator.GetPlacement().ListRetiredMembers()) > 0 },
		DiscardPersonalFiles: n.discardPersonalFiles, GetNodeName: n.host.formatNodeName, GetClusterVersion: clusterversion.GetActive, Logger: n.logger,
	})
	return err
}

func (n *node) discardPersonalFiles() error {
	return errors.Join(storage.DiscardPersonalFiles(vfs.Default, n.directory), raftlog.DiscardPersonalFiles(vfs.Default, n.directory))
}

func (n *node) hasPlainFiles() bool {
	return !n.isAssembled.Load() || n.store.HasPlainFiles() || n.logs.HasPlainFiles()
}

// runWithKey calls runParts once the node has its key. The node holds the keys of others from before then until it has drained.
func (n *node) runWithKey(ctx context.Context) error {
	custodyCtx, stopCustody := context.WithCancel(context.WithoutCancel(ctx))
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return n.keys.Run(custodyCtx, n.sendKeyMessage, n.hasPlainFiles) })
	group.Go(func() error {
		if n.keys.WaitForLeaseExpiry(custodyCtx) {
			// The log may be on a stalled disk.
			time.AfterFunc(time.Second, n.host.restartProcess)
			n.logger.Warn("no holder has renewed the lease of this node's key, so the process restarts to forget the key and its personal values",
				"lease", n.getPurgeDeadline().GetKeyLease())
			n.host.restartProcess()
		}
		return nil
	})
	group.Go(func() error {
		defer stopCustody()
		if err := n.waitForKey(ctx); err != nil || ctx.Err() != nil {
			return err
		}
		n.cipher = filecipher.New(n.keys.GetKey())
		group.Go(func() error { return filecipher.ServeKey(custodyCtx, n.keys.GetKey()) })
		return n.runParts(ctx)
	})
	return group.Wait()
}

// sendKeyMessage sends m directly as well as by a detour, because a node that waits for its key has no router.
func (n *node) sendKeyMessage(m message.Message) {
	if n.transport.Send(m); n.isAssembled.Load() {
		if detour := n.router.RouteMessage(m); detour.To != m.To {
			n.transport.Send(detour)
		}
	}
}

func (n *node) deliverToKeyCustody(m message.Message) {
	if n.keys == nil {
		n.logMalformedMessage(m, errors.New("disable_encryption differs between the cluster files of the two nodes"))
		return
	}
	n.keys.Receive(m)
}

// waitForKey tells clients, probes and the log why the node does not start, until it has its key or ctx ends.
func (n *node) waitForKey(ctx context.Context) error {
	checkReady := n.host.addClusterIDReason(n.keys.DescribeWait)
	if n.isPrimary {
		closeServers, err := n.refuseClients(ctx, checkReady)
		if err != nil {
			return err
		}
		defer closeServers()
	}
	for {
		select {
		case <-n.keys.HasKey:
			return nil
		case <-ctx.Done():
			return nil
		case <-time.After(keyWaitLogInterval):
			n.logger.Warn("cannot open the personal files", "reason", checkReady())
		}
	}
}

// refuseClients answers on the SQL and HTTP ports with the error of checkReady.
func (n *node) refuseClients(ctx context.Context, checkReady func() error) (closeServers func(), _ error) {
	sqlListener, httpListener, err := n.openListeners(ctx)
	if err != nil {
		return nil, err
	}
	sqlServer := pgwire.NewRefusingServer(func() error { return sqlerr.New(sqlerr.CannotConnectNow, "%v", checkReady()) }, n.logger)
	sqlServer.Credentials = n.credentials
	stopSQLServer, stopHTTPServer := startServer(sqlServer, sqlListener), n.host.startSpareServer(httpListener, checkReady)
	return func() {
		stopSQLServer()
		stopHTTPServer()
	}, nil
}

// isBlocked reports whether this node must not replicate with peer.
func (n *node) isBlocked(peer txn.NodeID) bool { return n.keys != nil && n.keys.IsBlocked(peer) }

// queueLogMessage withholds entries from a node that could acknowledge them after it has deleted their personal sections.
func (n *node) queueLogMessage(m message.Message) {
	if !n.isBlocked(m.To) {
		n.transport.Queue(n.router.RouteMessage(m))
	}
}

// IsFollowingLog implements keycustody.Replica.
func (n *node) IsFollowingLog() bool { return n.isAssembled.Load() && n.isOwnHomeCurrent() }

// HasPurged implements keycustody.Replica.
func (n *node) HasPurged() bool {
	return n.IsFollowingLog() && n.executor.IsCaughtUp() && n.executor.GetCheckpointCount() > 0 && !n.purge.IsPurgingAfterAbsence()
}

// FindBarrier implements keycustody.Replica.
func (n *node) FindBarrier() txn.Seal {
	if !n.isAssembled.Load() {
		return txn.Seal{}
	}
	home, result := n.topology.GetLocation(n.self).Region, make(chan readclient.ReadIndex, 1)
	n.reads.RequestIndex(executor.ReadClock(), txn.NewHomeSet(home), func(index readclient.ReadIndex) { result <- index })
	var index readclient.ReadIndex
	select {
	case index = <-result:
	case <-time.After(barrierTimeout):
		return txn.Seal{}
	}
	if index == nil {
		return txn.Seal{}
	}
	barrier := index[home]
	for _, replica := range n.logs.GetStatus().Replicas {
		if replica.Stream.Home == home {
			barrier = txn.MaxSeal(barrier, replica.AppendedSeal)
		}
	}
	return barrier
}

// HasAllValues implements keycustody.Replica. It requests the checkpoint that it lacks.
func (n *node) HasAllValues(barrier txn.Seal) bool {
	if n.checkReplicasActive(false) != nil || !n.executor.IsCaughtUp() || !n.isOwnHomeCurrent() || !barrier.Less(n.readHomeFrontier()) {
		return false
	}
	for _, replica := range n.logs.GetStatus().Replicas {
		if n.topology.MayHoldPersonal(n.self, replica.Stream.Home) && !barrier.Less(replica.Seal) {
			return false
		}
	}
	if !barrier.Less(n.readPurgeState().Checkpoint.Through) {
		n.requestCheckpoint()
		return false
	}
	return n.executor.HasAllPersonalValues()
}
