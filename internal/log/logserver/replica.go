package logserver

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/log/batchlog"
	"github.com/domicile-db/domicile/internal/log/feed"
	"github.com/domicile-db/domicile/internal/log/mirror"
	"github.com/domicile-db/domicile/internal/log/raftlog"
	"github.com/domicile-db/domicile/internal/log/sequencer"
)

// maxNoticeRecipientCount is the size of the largest region whose nodes get certificates ahead of the log. A
// notice saves a cross-border commit one batch, and under load costs the leader a message to each node for each batch.
const maxNoticeRecipientCount = 18

var (
	regionalTiming = raftlog.Timing{
		HeartbeatInterval:  50 * time.Millisecond,
		MinElectionTimeout: 300 * time.Millisecond, MaxElectionTimeout: 500 * time.Millisecond,
	}
	crossRegionTiming = raftlog.Timing{
		HeartbeatInterval:  200 * time.Millisecond,
		MinElectionTimeout: 2 * time.Second, MaxElectionTimeout: 3 * time.Second,
	}
)

// newGroupID returns the ID of a stream's group. The groups of one stream in different regions share
// an ID, since they share no node. IDs are stored on disk.
func newGroupID(stream txn.Stream, isCrossRegion bool) raftlog.GroupID {
	id := raftlog.GroupID(stream.Partition)<<9 | raftlog.GroupID(stream.Home)<<1
	if isCrossRegion {
		id |= 1
	}
	return id
}

// replica is this node's part of one group.
type replica struct {
	id     raftlog.GroupID
	stream txn.Stream
	// isCrossRegion is set for the groups that sequence the global stream and that of home world.
	isCrossRegion   bool
	voters          []txn.NodeID
	preferredLeader txn.NodeID
	// formerVoters is raftlog.GroupConfig.FormerVoters.
	formerVoters []txn.NodeID

	log       *batchlog.Log
	publisher *feed.Publisher
	published publishedProgress
	// Exactly one of sequencer and mirror is set.
	sequencer *sequencer.Sequencer
	mirror    *mirror.Mirror
	// checkpoints is nil for a cross-region group, which no executor reads.
	checkpoints *checkpointTracker
	retention   Retention
	// isDiskFull is the last result of exceedsDisk.
	isDiskFull bool
	// reportedPromise is in the last report to the witnesses. isPromiseIdle is set if it was in the one before too.
	reportedPromise raftlog.Promise
	isPromiseIdle   bool
	// heartbeatSequence is for the next ReplicaHeartbeat.
	heartbeatSequence uint64
	// repair is nil unless one is in progress. forkedSources lists the sources whose batches have not continued the log.
	repair        *repair
	forkedSources []txn.NodeID
}

// listReplicas returns the replicas that the topology places on node self, not yet started.
func listReplicas(topology *placement.Topology, self txn.NodeID) []*replica {
	region := topology.GetLocation(self).Region
	var replicas []*replica
	for _, stream := range topology.ListStreams() {
		voters := topology.ListReplicas(region, stream)
		if !slices.Contains(voters, self) {
			continue
		}
		replicas = append(replicas, &replica{
			id: newGroupID(stream, false), stream: stream, voters: voters, preferredLeader: voters[selectLeaderZone(topology, region, stream)],
		})
	}
	for _, stream := range []txn.Stream{{Home: topology.GetWorld()}, txn.GlobalStream} {
		if voters := topology.ListSequencers(stream); slices.Contains(voters, self) {
			replicas = append(replicas, &replica{
				id: newGroupID(stream, true), stream: stream, isCrossRegion: true, voters: voters, preferredLeader: voters[0],
				formerVoters: topology.ListFormerSequencers(stream),
			})
		}
	}
	return replicas
}

// selectLeaderZone returns the same zone for a region's log and mirrors, so that their appends share messages and syncs. A region with
// large zones spreads the mirrors' leaders instead, since a leader decompresses and replicates, which is three times a follower's work.
func selectLeaderZone(topology *placement.Topology, region txn.Home, stream txn.Stream) int {
	const minSpreadZoneSize = 6
	zone := int(region) + int(stream.Partition)
	if !topology.IsCrossRegion(stream.Home) && topology.GetInitialZoneSize(region) >= minSpreadZoneSize {
		zone = int(stream.Home) + int(stream.Partition)
	}
	return zone % placement.ZonesPerRegion
}

func buildStoreConfig(config Config, replicas []*replica) raftlog.Config {
	store := raftlog.Config{Options: config.Storage, Self: config.Self, FS: config.FS, Directory: config.Directory, Logger: config.Logger}
	for _, r := range replicas {
		store.Groups = append(store.Groups, r.id)
		if !r.holdsPersonal(config.Topology.GetLocation(config.Self).Region) {
			store.PublicGroups = append(store.PublicGroups, r.id)
		}
		if r.formerVoters != nil && !slices.Contains(r.formerVoters, config.Self) {
			store.AddedGroups = append(store.AddedGroups, r.id)
		}
	}
	return store
}

func (r *replica) start(now txn.Time, config Config, store *raftlog.Store) error {
	send := config.Send
	config.Send = func(m message.Message) {
		r.publishProgress()
		send(m)
	}
	group := raftlog.GroupConfig{
		Timing: regionalTiming, ID: r.id, Voters: r.voters, FormerVoters: r.formerVoters, PreferredLeader: r.preferredLeader,
		Rand: config.Rand, Send: config.Send,
	}
	if r.isCrossRegion {
		location := config.Topology.GetLocation(config.Self)
		setCrossRegionTiming(&group, config.Topology, r.stream, location)
		group.RegionVoters = slices.DeleteFunc(slices.Clone(r.voters), func(voter txn.NodeID) bool { return config.Topology.GetLocation(voter).Region != location.Region })
	}
	if !r.isCrossRegion {
		group.GetCampaignDelay, group.QuorumTimeout = newRegionalCampaignDelay(config.Topology, config.Self), regionalQuorumTimeout
		group.Witnesses = listWitnesses(config.Topology, config.Self)
		r.checkpoints = newCheckpointTracker(config.Topology, config.Topology.GetLocation(config.Self).Region, config.Retention)
		r.checkpoints.zoneExecutors = listRetainedExecutors(config.Topology, config.Self)
	}
	if r.stream.Home == config.Topology.GetLocation(config.Self).Region {
		group.SteadyTimeoutReduction = steadyTimeoutReduction
	}
	log, err := batchlog.Start(now, store, group, r.createWriter(config))
	if err != nil {
		return err
	}
	if r.retention = config.Retention; r.sequencer != nil && r.stream != txn.GlobalStream {
		log.KeepExcerpts()
	}
	r.log, r.publisher = log, feed.NewPublisher(config.Topology, r.stream, log, send)
	if config.GetKnownOwners != nil {
		r.publisher.SetOwnerSource(config.GetKnownOwners)
	}
	r.publisher.ShouldCompress = func(subscriber txn.NodeID) bool {
		return config.CompressesBatches && config.Topology.GetLocation(subscriber).Region != config.Topology.GetLocation(config.Self).Region
	}
	r.publishProgress()
	if !r.isCrossRegion {
		r.publisher.IsRemote = config.IsRemote
	}
	return nil
}

func (r *replica) createWriter(config Config) batchlog.Writer {
	if r.isCrossRegion || r.stream.Home == config.Topology.GetLocation(config.Self).Region {
		region := config.Topology.GetLocation(config.Self).Region
		r.sequencer = sequencer.New(sequencer.Config{
			Self: config.Self, Topology: config.Topology, Stream: r.stream, GetEraLead: config.GetEraLead, Repairer: config.Repairer, ConfirmReads: config.ConfirmReads,
			FindSchemaEra: config.FindSchemaEra, Cadence: config.Cadence, GetGlobalChanges: config.GetGlobalChanges,
			AnnounceCertificate: func(certificate txn.Certificate) {
				recipients := config.Topology.ListRegionNodes(region)
				if len(recipients) > maxNoticeRecipientCount {
					return
				}
				notice := NewCertify(0, r.stream, certificate)
				notice.Kind = message.CertificateNotice
				for _, notice.To = range recipients {
					config.Send(notice)
				}
			},
			IsClockUsable: config.IsClockUsable, GetReleasedSequence: r.getReleasedSequence,
		})
		return r.sequencer
	}
	r.mirror = mirror.New(mirror.Config{
		Self: config.Self, Topology: config.Topology, Stream: r.stream, Send: config.Send, Logger: config.Logger,
		IsBusy:     func() bool { return config.IsBusy != nil && config.IsBusy() || r.publisher.HasLaggingMajority() },
		IsDiskFull: func() bool { return r.isDiskFull },
		SendCertificate: func(to txn.NodeID, certificate txn.Certificate) {
			config.Send(NewCertify(to, r.stream, certificate))
		},
		SendProgress: func(to txn.NodeID, sequence uint64) {
			config.Send(encodeProgress(to, progressReport{
				sequences: []StreamSequence{{Stream: r.stream, Sequence: sequence}}, isFromMirror: true, releasedSequence: r.getReleasedSequence(),
			}))
		},
	})
	return r.mirror
}

func (r *replica) tick(now txn.Time) error {
	if err := r.log.Tick(now); err != nil {
		return err
	}
	r.publishProgress()
	return r.publisher.Tick(now)
}

// truncateLog drops the batches that are not kept for other regions, that no executor of this region
// needs, and that a sequencer does not need to recognize duplicates. Nobody needs those
// from any replica, so a replica that lacks them can take a snapshot, and each truncates on its own.
// The disk has no room for the entries through excessIndex.
func (r *replica) truncateLog(now txn.Time, excessIndex uint64) error {
	excessSequence := r.log.FindExcessSequence(cmp.Or(r.retention.MaxRegionBytes, math.MaxUint64), excessIndex)
	sequence, sealTime := r.findExportedSequence(excessSequence), txn.NoDeadline
	if r.isCrossRegion {
		sealTime = r.findMajorityTime()
	} else {
		diskExcessSequence := r.log.FindExcessSequence(math.MaxUint64, excessIndex)
		sequence = min(sequence, r.checkpoints.findUnneededSequence(now, r.log.GetAppliedBytes(), diskExcessSequence))
		r.isDiskFull = r.exceedsDisk(diskExcessSequence)
	}
	if r.sequencer != nil {
		sealTime = min(sealTime, r.sequencer.GetRetentionTime())
	}
	return r.log.Truncate(sequence, sealTime)
}
