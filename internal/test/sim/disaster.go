package sim

import (
	"slices"
	"time"

	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/log/feed"
	"github.com/domicile-db/domicile/internal/log/raftlog"
	"github.com/domicile-db/domicile/internal/server/recovery"
	"github.com/domicile-db/domicile/internal/storage/storagetest"
)

// Disaster selects what the last zones lack when the others lose their disks.
type Disaster uint8

// The disasters. LostCertificate, LostFreeze and LostFragment need three regions.
const (
	// RandomLoss delays random groups in the last zones of random regions, and may cut off a region first.
	RandomLoss Disaster = iota
	// LostCertificate loses the end of the only mirror that has certified a home, which is then cut off and fenced.
	LostCertificate
	// LostFreeze loses a mirror's freeze after its fence has closed. The fenced region learns of that late.
	LostFreeze
	// LostGlobalWrite loses the end of the global log in all regions.
	LostGlobalWrite
	// LostFragment loses the end of one home's log and of its mirror in a second region. The third has not mirrored that end.
	LostFragment
	// LostPeers loses the end of the log of world. The last zones keep running, with the digests and inputs of the zones that executed it.
	LostPeers
	// LostInputs loses the end of the log of world, which the last zones have executed. They send their inputs to the empty nodes, and then lose their rows.
	LostInputs
)

const (
	// lagDuration is how long before the loss the first replica falls behind. fenceDuration lets a fence close.
	lagDuration   = 1500 * time.Millisecond
	fenceDuration = 6 * time.Second
	// replayDuration lets an empty node replay the logs, and checkpoint the result.
	replayDuration = 8 * time.Second
)

// groupStall drops the Raft messages of node's replica of a group from startAt until endAt.
type groupStall struct {
	// dropsBatches makes it drop the batches that node fetches from a replica instead.
	dropsBatches   bool
	node           txn.NodeID
	group          raftlog.GroupID
	startAt, endAt txn.Time
}

// disasterRun is the state of RunRecovery.
type disasterRun struct {
	*simulation
	disaster       Disaster
	damagedRegions txn.HomeSet
	// lastZones is indexed by region.
	lastZones []int
	stalls    []groupStall
	// cutRegion reaches no other region until cutEndsAt.
	cutRegion txn.Home
	cutEndsAt txn.Time
	// keepsExecutors is set if the last zones keep running and checkpointing, and so keep batches from the other zones' replicas.
	keepsExecutors bool
	// absentNodes keep their disks, but answer no command. Once excludesAbsentNodes is set, they exchange no message either.
	absentNodes         []txn.NodeID
	excludesAbsentNodes bool
	lostAt              txn.Time
	lastSurvivingEra    txn.Era
	archive             batchArchive
	result              RecoverySummary
}

func (d *disasterRun) isBlocked(m message.Message) bool {
	if d.excludesAbsentNodes && slices.Contains(d.absentNodes, m.From) != slices.Contains(d.absentNodes, m.To) {
		return true
	}
	if d.now < d.cutEndsAt && (d.nodes[m.From-1].region == d.cutRegion) != (d.nodes[m.To-1].region == d.cutRegion) {
		return true
	}
	isStalled := func(group raftlog.GroupID, dropsBatches bool) bool {
		return slices.ContainsFunc(d.stalls, func(stall groupStall) bool {
			return stall.group == group && stall.dropsBatches == dropsBatches && (stall.node == m.To || stall.node == m.From && !dropsBatches) &&
				stall.startAt <= d.now && d.now < stall.endAt
		})
	}
	// A detour may carry the batches.
	if m.Kind == message.Detour {
		return isStalled(getRegionalGroupID(txn.GlobalStream), true)
	}
	if m.Kind == message.MirrorBatches || m.Kind == message.SliceBatches && d.disaster == LostPeers {
		stream, err := feed.PeekStream(m)
		return err == nil && isStalled(getRegionalGroupID(stream), true)
	}
	group, err := raftlog.PeekGroup(m)
	return m.Kind == message.Raft && err == nil && isStalled(group, false)
}

func getRegionalGroupID(stream txn.Stream) raftlog.GroupID {
	return raftlog.GroupID(stream.Partition)<<9 | raftlog.GroupID(stream.Home)<<1
}

// stallLastZone stalls the replicas of stream in the last zone of region, from lead before the loss.
func (d *disasterRun) stallLastZone(region txn.Home, stream txn.Stream, lead time.Duration) {
	node := d.topology.ListReplicas(region, stream)[d.lastZones[region]]
	for _, group := range []raftlog.GroupID{getRegionalGroupID(stream), getRegionalGroupID(stream) | 1} {
		d.stalls = append(d.stalls, groupStall{node: node, group: group, startAt: d.lostAt.Add(d.drawDuration(lagDuration/4) - lead), endAt: d.lostAt})
	}
}

func (d *disasterRun) stallMirrorFetch(region txn.Home, stream txn.Stream, startAt, endAt txn.Time) {
	for _, node := range d.topology.ListReplicas(region, stream) {
		d.stalls = append(d.stalls, groupStall{dropsBatches: true, node: node, group: getRegionalGroupID(stream), startAt: startAt, endAt: endAt})
	}
}

// prepareDisaster starts the faults that precede the loss, and sets lostAt.
func (d *disasterRun) prepareDisaster() {
	regions := slices.Collect(d.topology.GetRegions().All())
	d.random.Shuffle(len(regions), func(i, j int) { regions[i], regions[j] = regions[j], regions[i] })
	for range regions {
		d.lastZones = append(d.lastZones, d.random.IntN(placement.ZonesPerRegion))
	}
	stream := txn.Stream{Home: regions[0]}
	d.lostAt, d.cutRegion = d.now.Add(lagDuration), stream.Home
	switch d.disaster {
	case RandomLoss:
		d.prepareRandomLoss()
	case LostCertificate:
		d.damagedRegions = txn.NewHomeSet(regions[1])
		d.stallLastZone(regions[1], stream, lagDuration)
		d.stallMirrorFetch(regions[2], stream, d.now, txn.NoDeadline)
	case LostFreeze:
		d.scheduleWritesInFlight(stream.Home, 2*d.network.wideAreaDelay)
		d.runFor(2 * d.network.wideAreaDelay)
		// An executor that replayed the open fence would request the freeze again.
		d.keepsExecutors = true
		d.damagedRegions, d.lostAt, d.cutEndsAt = txn.NewHomeSet(regions[1]), d.now.Add(fenceDuration), d.now.Add(fenceDuration)
		d.stallLastZone(regions[1], stream, fenceDuration)
		d.stallMirrorFetch(stream.Home, txn.GlobalStream, d.now, txn.NoDeadline)
	case LostGlobalWrite:
		d.damagedRegions = d.topology.GetRegions()
		for _, region := range regions {
			d.stallLastZone(region, txn.GlobalStream, lagDuration)
		}
	case LostPeers:
		d.damagedRegions, d.keepsExecutors, stream.Home = d.topology.GetRegions(), true, d.topology.GetWorld()
		for _, region := range regions {
			d.stallLastZone(region, stream, lagDuration)
			for _, node := range d.topology.ListZoneNodes(region, d.lastZones[region]) {
				d.stalls = append(d.stalls, groupStall{dropsBatches: true, node: node, group: getRegionalGroupID(stream), startAt: d.now, endAt: d.lostAt})
			}
		}
	case LostInputs:
		d.damagedRegions, d.keepsExecutors, stream.Home = d.topology.GetRegions(), true, d.topology.GetWorld()
		for _, region := range regions {
			d.stallLastZone(region, stream, lagDuration)
		}
		d.scheduleCopiesFromWorld()
	case LostFragment:
		d.damagedRegions = txn.NewHomeSet(regions[0], regions[1])
		d.stallLastZone(regions[0], stream, lagDuration)
		d.stallLastZone(regions[1], stream, lagDuration)
		d.stallMirrorFetch(regions[2], stream, d.now, d.lostAt)
		d.scheduleCopiesOfLostWrites(regions[0], regions[1], regions[2])
	}
}

// scheduleCopiesOfLostWrites submits a chain that the random load rarely produces. A transaction of writer, whose fragment is lost, writes
// a row of intact. Region reader copies that row to its own home, and then copies the copy with a local write set that nothing overwrites.
func (d *disasterRun) scheduleCopiesOfLostWrites(writer, reader, intact txn.Home) {
	const chainCount, firstAccount, stepDelay = 20, 100, 300 * time.Millisecond
	submitIn := func(region txn.Home, delay time.Duration, operations ...operation) {
		d.schedule(delay, func() {
			nodes := slices.DeleteFunc(d.listPresentNodes(), func(n *node) bool { return n.region != region })
			d.submit(&clientTransaction{node: nodes[d.random.IntN(len(nodes))], program: program{Operations: operations}})
		})
	}
	for i := range int64(chainCount) {
		buildKey := func(home txn.Home, offset int64) txn.Key {
			return txn.NewKey(home, accounts).AppendInt(firstAccount + 2*i + offset)
		}
		delay := d.drawDuration(stepDelay)
		submitIn(writer, delay, operation{Kind: writeValue, Key: buildKey(writer, 0), Amount: 1}, operation{Kind: writeValue, Key: buildKey(intact, 0), Amount: 1 + i})
		submitIn(reader, delay+stepDelay, operation{Kind: readValue, Key: buildKey(intact, 0)}, operation{Kind: writeValue, Key: buildKey(reader, 0)})
		submitIn(reader, delay+2*stepDelay+d.drawDuration(stepDelay), operation{Kind: readValue, Key: buildKey(reader, 0)}, operation{Kind: writeValue, Key: buildKey(reader, 1)})
	}
}

// scheduleCopiesFromWorld submits, around the end that the log of world keeps, writes to one of its rows and copies of that row which nothing overwrites.
func (d *disasterRun) scheduleCopiesFromWorld() {
	source := txn.NewKey(d.topology.GetWorld(), accounts).AppendInt(0)
	for i := range int64(100) {
		d.schedule(d.drawDuration(lagDuration/3), func() {
			n := d.pickNode()
			d.submit(&clientTransaction{node: n, program: program{Operations: []operation{{Kind: writeValue, Key: source, Amount: i}}}})
			destination := txn.NewKey(txn.Home(d.random.IntN(d.options.RegionCount)), accounts).AppendInt(100 + i)
			d.submit(&clientTransaction{node: n, program: program{Operations: []operation{{Kind: readValue, Key: source}, {Kind: writeValue, Key: destination}}}})
		})
	}
}

func (d *disasterRun) prepareRandomLoss() {
	d.damagedRegions, d.keepsExecutors = txn.HomeSet(1+d.random.IntN(int(d.topology.GetRegions()))), d.random.IntN(4) == 0
	maxLead := lagDuration
	if d.random.IntN(3) == 0 {
		maxLead += d.drawDuration(fenceDuration)
		d.lostAt, d.cutEndsAt = d.now.Add(maxLead), d.now.Add(maxLead+d.drawDuration(2*time.Second)-time.Second)
	}
	for _, stream := range d.topology.ListStreams() {
		isLostEverywhere, commonLead := d.random.IntN(4) == 0, d.drawDuration(maxLead)
		for region := range d.topology.GetRegions().All() {
			switch isDamaged := d.damagedRegions.Contains(region); {
			case isDamaged && isLostEverywhere:
				d.stallLastZone(region, stream, commonLead)
			case isDamaged && d.random.IntN(4) == 0:
				d.stallLastZone(region, stream, d.drawDuration(maxLead))
			case !isDamaged && isLostEverywhere && region != stream.Home:
				d.stallMirrorFetch(region, stream, d.lostAt.Add(-commonLead), d.lostAt)
			}
		}
	}
}

// loseZones runs until lostAt, and then takes two zones from each damaged region. The first restarts empty. The second does too, or stays absent.
func (d *disasterRun) loseZones() {
	listZone := func(region txn.Home, offset int) []txn.NodeID {
		return d.topology.ListZoneNodes(region, (d.lastZones[region]+offset)%placement.ZonesPerRegion)
	}
	for region := range d.damagedRegions.All() {
		for _, id := range listZone(region, 0) {
			d.nodes[id-1].skipsCheckpoints = !d.keepsExecutors
		}
	}
	d.runFor(d.lostAt.Sub(d.now))
	d.archiveNewBatches()
	for region := range d.damagedRegions.All() {
		emptyNodes, isRebooted := listZone(region, 1), d.random.IntN(3) == 0 || d.disaster == LostFreeze
		if d.random.IntN(3) == 0 && d.disaster != LostInputs || d.options.Defect == OmitGenerationCheck {
			d.absentNodes = append(d.absentNodes, listZone(region, 2)...)
		} else {
			emptyNodes = slices.Concat(emptyNodes, listZone(region, 2))
		}
		for _, id := range emptyNodes {
			d.wipeNode(d.nodes[id-1])
		}
		for _, id := range listZone(region, 0) {
			n := d.nodes[id-1]
			if n.skipsCheckpoints = false; isRebooted {
				n.powerOff()
			} else if !d.keepsExecutors {
				n.crash()
			}
		}
	}
	for _, id := range d.absentNodes {
		d.nodes[id-1].crash()
	}
	d.runFor(time.Second)
	for _, n := range d.listPresentNodes() {
		n.start()
	}
	d.lastSurvivingEra = d.findLastStoredEra()
	for _, n := range d.nodes {
		// A gateway refuses the token of a lost era with 55R01, and the client then starts a new session. These clients bypass the gateway.
		if n.token.Era > d.lastSurvivingEra {
			n.token = txn.Position{}
		}
	}
}

// findLastStoredEra returns the highest era whose batch of the global log is on the disk of a present node.
func (d *disasterRun) findLastStoredEra() (era txn.Era) {
	var report recovery.Report
	for _, n := range d.listPresentNodes() {
		d.check(d.getRecoveryNode(n).AddReplicaReports(&report, n.logs))
	}
	for _, replica := range report.Replicas {
		if replica.Stream == txn.GlobalStream {
			era = max(era, replica.LastBatches[len(replica.LastBatches)-1].Seal.Era)
		}
	}
	return era
}

// removeLastCheckpoints lets the empty nodes replay the logs, and then restarts the last zones without their rows.
func (d *disasterRun) removeLastCheckpoints() {
	for _, n := range d.nodes {
		n.skipsCheckpoints = false
	}
	d.runFor(replayDuration)
	for region := range d.damagedRegions.All() {
		for _, id := range d.topology.ListZoneNodes(region, d.lastZones[region]) {
			d.nodes[id-1].restartWithoutCheckpoint()
		}
	}
}

func (n *node) restartWithoutCheckpoint() {
	n.crash()
	n.storage = storagetest.Memory{}
	n.start()
}

func (d *disasterRun) wipeNode(n *node) {
	d.replaceLogFiles(n, nil)
	n.storage = storagetest.Memory{}
}

func (d *disasterRun) listPresentNodes() []*node {
	return slices.DeleteFunc(slices.Clone(d.nodes), func(n *node) bool { return slices.Contains(d.absentNodes, n.id) })
}

// observeResumption starts the faults that follow the first resumption of a group.
func (d *disasterRun) observeResumption() {
	for i, stall := range d.stalls {
		switch {
		case stall.endAt != txn.NoDeadline:
		case d.disaster == LostCertificate:
			d.stalls[i].endAt, d.cutEndsAt = d.now, d.now.Add(2*fenceDuration)
		default:
			d.stalls[i].endAt = d.now.Add(2 * fenceDuration)
		}
	}
}

// runTransferClient submits transactions that copy between homes and from global rows, local ones that become write sets, and global writes.
func (d *disasterRun) runTransferClient() {
	if d.isDraining {
		return
	}
	n := d.pickNode()
	pickAccount := func(home txn.Home) txn.Key { return txn.NewKey(home, accounts).AppendInt(d.random.Int64N(4)) }
	own, rate := pickAccount(n.region), txn.NewKey(txn.Global, rates).AppendInt(0)
	other := pickAccount(txn.Home(d.random.IntN(d.topology.GetHomes().Count())))
	choices := [][]operation{
		{{Kind: writeValue, Key: rate, Amount: d.random.Int64N(30)}},
		{{Kind: readValue, Key: rate}, {Kind: writeValue, Key: own, Amount: 9}, {Kind: writeValue, Key: other, Amount: d.random.Int64N(30)}},
		{{Kind: addGuarded, Key: own, Amount: -3}, {Kind: addGuarded, Key: other, Amount: 3}},
		{{Kind: readValue, Key: other}, {Kind: writeValue, Key: own, Amount: d.random.Int64N(30)}},
		{{Kind: readValue, Key: pickAccount(n.region)}, {Kind: writeValue, Key: own, Amount: d.random.Int64N(30)}},
		{{Kind: readValue, Key: own}, {Kind: readValue, Key: rate}, {Kind: writeValue, Key: buildItemPrefix(own).AppendInt(d.random.Int64N(16))}},
		{{Kind: addGuarded, Key: own, Amount: d.random.Int64N(11) - 5}},
	}
	// In LostFragment the damaged regions have no common transaction, so only the third region's log has the fragments in doubt.
	isOmitted := d.disaster == LostFragment && other.GetHome() != n.region && (d.topology.IsCrossRegion(other.GetHome()) || d.damagedRegions == txn.NewHomeSet(n.region, other.GetHome()))
	if !isOmitted && !slices.Contains(d.absentNodes, n.id) {
		d.submit(&clientTransaction{node: n, program: program{Operations: choices[d.random.IntN(len(choices))]}})
	}
	interval := 8 * clientInterval
	if d.lostAt != 0 && d.now > d.lostAt {
		interval *= 8
	}
	d.schedule(d.drawDuration(interval), d.runTransferClient)
}
