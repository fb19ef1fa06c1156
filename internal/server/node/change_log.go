package node

import (
	"cmp"
	"context"
	"path/filepath"
	"slices"
	"time"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/base/workspace"
	"github.com/domicile-db/domicile/internal/exec/changelog"
	"github.com/domicile-db/domicile/internal/exec/executor"
	"github.com/domicile-db/domicile/internal/exec/globallog"
	"github.com/domicile-db/domicile/internal/frontend/changefeed"
	"github.com/domicile-db/domicile/internal/server/backup"
)

const (
	defaultChangeRetentionMiB = 8192
	changeLogDirectoryName    = "changes"
)

// openChangeLog needs the router.
func (n *node) openChangeLog() {
	n.changes = changelog.NewStore(changelog.Config{
		Directory: filepath.Join(n.directory, changeLogDirectoryName), Select: n.selectRecording, Logger: n.logger,
		MaxBytes:    int64(cmp.Or(n.cluster.ChangeRetentionMiB, defaultChangeRetentionMiB)) << 20,
		MaxValueAge: n.getPurgeDeadline().GetMaxArchiveWait(), MaxSavedValueAge: n.getPurgeDeadline().GetMaxSavedValueAge(), Cipher: n.cipher,
		ReadClock: executor.ReadClock,
	})
	n.changeClient = changelog.NewClient(n.self, n.changes, n.listChangeSources, n.router.Send)
}

// selectRecording is changelog.Config.Select.
func (n *node) selectRecording(source workspace.Source) (selection changelog.Selection) {
	// The era of a home that is being imported may have been dropped.
	global := source.(*globallog.Snapshot)
	if global == nil {
		return selection
	}
	region := n.topology.GetLocation(n.self).Region
	selection.Homes = backup.ListArchivedHomes(global, region, n.topology.GetWorld())
	if selection.HasValues = selection.Homes != 0; changefeed.CountSlots(global, region) > 0 {
		if selection.Homes = selection.Homes.With(region); changefeed.SendsWorld(region) {
			selection.Homes = selection.Homes.With(n.topology.GetWorld())
		}
	}
	return selection
}

// listChangeSources returns the nodes of the region, starting with this zone.
func (n *node) listChangeSources() []txn.NodeID {
	own := n.topology.GetLocation(n.self)
	nodes := n.topology.ListRegionNodes(own.Region)
	index := max(slices.IndexFunc(nodes, func(node txn.NodeID) bool { return n.topology.GetLocation(node).Zone == own.Zone }), 0)
	return slices.Concat(nodes[index:], nodes[:index])
}

// runExecutor also runs the change log, which the last checkpoint still needs after ctx has ended.
func (n *node) runExecutor(ctx context.Context, checkpointInterval time.Duration) error {
	defer n.changes.Start()()
	return n.executor.Run(ctx, checkpointInterval, n.store)
}
