package node

import (
	"context"
	"errors"
	"time"

	"github.com/domicile-db/domicile/internal/server/clusterid"
	"github.com/domicile-db/domicile/internal/server/membership"
)

// sharedIDTimeout bounds waitForSharedID.
const sharedIDTimeout = time.Second

func (h *host) openClusterID() (*clusterid.Agent, error) {
	subdirectories, err := membership.ListStorageDirectories(h.own.DataDirectory)
	if err != nil {
		return nil, err
	}
	config := clusterid.Config{
		Self: h.coordinator.Self, DataDirectory: h.own.DataDirectory, ReadFingerprints: h.readFingerprints, SetIDs: h.directory.SetIDs, HasData: h.hasData,
		Subdirectories: subdirectories, Layout: h.directory.DescribeLayout(), NewTLSConfig: h.getMemberTLS(), Logger: h.logger,
	}
	if h.credentials != nil {
		config.AnswerTLSConfig = h.credentials.NewAnyPeerConfig()
	}
	for _, entry := range h.cluster.Nodes {
		member, err := membership.NewMember(h.cluster, entry.Name)
		if err != nil {
			return nil, err
		}
		if known, _ := h.directory.FindMember(member.GetKey()); member.GetKey() != config.Self.GetKey() && !known.IsRemoved {
			config.Peers = append(config.Peers, clusterid.Peer{Member: member, IsInitial: entry.ID == 0})
		}
	}
	return clusterid.Open(config)
}

// hasData is clusterid.Config.HasData.
func (h *host) hasData() bool {
	subdirectories, err := membership.ListStorageDirectories(h.own.DataDirectory)
	return err != nil || len(subdirectories) > 0
}

// waitForSharedID delays the start until peers accept this process's connections. After the timeout the
// process starts like one that is cut off.
func (h *host) waitForSharedID(ctx context.Context) {
	select {
	case <-h.clusterID.Shared:
	case <-time.After(sharedIDTimeout):
	case <-ctx.Done():
	}
}

// addClusterIDReason returns check, with a missing or refused cluster ID added to its error.
func (h *host) addClusterIDReason(check func() error) func() error {
	return func() error {
		if err := check(); err != nil {
			return errors.Join(h.clusterID.CheckAccepted(), err)
		}
		return nil
	}
}
