package recovery

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/domicile-db/domicile/internal/base/txn"
)

// maxCurrentLag is the span between the seals that the executors have reached, beyond which the last one is catching up.
const maxCurrentLag = 5 * time.Second

// ErrDiverged reports that two nodes have made different writes to the same buckets.
var ErrDiverged = errors.New("keep all data directories, and " + lastResortAdvice[:len(lastResortAdvice)-1])

// findHighestSeal returns a seal above every record that may depend on a lost batch.
func (p *Plan) findHighestSeal() (highest txn.Seal) {
	for _, g := range filterSlice(p.groups, func(g *group) bool { return g.stream != txn.GlobalStream }) {
		highest = txn.MaxSeal(highest, txn.MaxSeal(g.longest.getLastBatch().Seal, p.Ends[g.stream]))
	}
	return highest
}

// checkRecovered returns nil if all participants with a virtual node are ready, and have made the same writes through minSeal.
func (p *Plan) checkRecovered(minSeal txn.Seal) error {
	for _, g := range p.groups {
		if g.lacksQuorum() {
			return fmt.Errorf("the replica of %s on %s has no quorum", g.longest.formatLogName(), g.longest.Node)
		}
	}
	for _, report := range p.reports {
		if report.UnreadyReason != "" && !report.isSpare(p.reports) {
			return fmt.Errorf("%s is not ready: %s", report.Node, report.UnreadyReason)
		}
	}
	for _, e := range p.executors {
		if !e.IsReady || e.IsRebuilding {
			return fmt.Errorf("%s has not caught up", e.Node)
		}
	}
	if len(p.Obstacles) > 0 {
		return errors.New("the plan has obstacles")
	}
	for index, s := range filterSlice(p.listStreams(), func(s StreamReport) bool { return s.Stream.Partition == 0 }) {
		if err := p.compareDigests(index, s.Stream.Home, minSeal); err != nil {
			return fmt.Errorf("in home %s, %w", s.Home, err)
		}
	}
	return nil
}

// compareDigests compares ExecutorReport.Digests[index], which is that of home, between replicas and between regions. No zone need be complete.
func (p *Plan) compareDigests(index int, home txn.Home, minSeal txn.Seal) error {
	slowest := slices.MinFunc(p.executors, func(a, b ExecutorReport) int { return a.Digests[index].FinalBelow.Compare(b.Digests[index].FinalBelow) })
	limit := slowest.Digests[index].FinalBelow
	if !minSeal.Less(limit) {
		return fmt.Errorf("%s has not finished the transactions through %s", slowest.Node, formatTime(minSeal.Time))
	}
	var totals []uint64
	for _, region := range p.cluster.Regions {
		// The keys are the size of a zone, and the index of a node in it.
		sums, previousCount := map[int]map[int]uint64{}, len(totals)
		for _, e := range filterSlice(p.executors, func(e ExecutorReport) bool { return e.Region == region }) {
			sum, isKnown := e.Digests[index].SumBelow(limit)
			if !isKnown {
				return fmt.Errorf("%s is too far behind %s for a comparison", slowest.Node, e.Node)
			}
			zoneSize, nodeIndex := len(e.ZoneNodes), slices.Index(e.ZoneNodes, e.VirtualNode)
			if home == txn.Global {
				// Each node has all of its rows.
				zoneSize, nodeIndex = 1, 0
			}
			if sums[zoneSize] == nil {
				sums[zoneSize] = map[int]uint64{}
			}
			if other, exists := sums[zoneSize][nodeIndex]; exists && other != sum {
				return fmt.Errorf("%s and its replica have made different writes: %w", e.Node, ErrDiverged)
			}
			sums[zoneSize][nodeIndex] = sum
		}
		for zoneSize, nodeSums := range sums {
			if len(nodeSums) == zoneSize {
				totals = append(totals, addSums(nodeSums))
			}
		}
		if len(totals) == previousCount {
			return fmt.Errorf("no node with some of the rows of region %s answers", region)
		}
		if slices.Min(totals) != slices.Max(totals) {
			return fmt.Errorf("regions %s and %s have made different writes: %w", p.cluster.Regions[0], region, ErrDiverged)
		}
	}
	return nil
}

func addSums(sums map[int]uint64) (total uint64) {
	for _, sum := range sums {
		total += sum
	}
	return total
}

// findSealTimeRange returns the lowest and the highest seal time that an executor has reached in a home's log.
func (p *Plan) findSealTimeRange() (lowest, highest txn.Time) {
	lowest = txn.NoDeadline
	for _, e := range p.executors {
		for _, s := range filterSlice(e.Streams, func(s StreamReport) bool { return s.Stream != txn.GlobalStream && !e.NeedsSnapshot }) {
			lowest, highest = min(lowest, s.Seal.Time), max(highest, s.Seal.Time)
		}
	}
	return lowest, highest
}

// isCatchingUp reports whether a node is copying or replaying data, which has no time limit.
func (p *Plan) isCatchingUp(previous *Plan) bool {
	isCopyingRows := func(e ExecutorReport) bool {
		return e.IsRebuilding || e.NeedsSnapshot && slices.ContainsFunc(p.executors, func(other ExecutorReport) bool { return other.IsReady && e.Replicas[other.VirtualNode] != "" })
	}
	isCopyingEntries := func(g *group) bool {
		return slices.ContainsFunc(g.members, func(r ReplicaReport) bool { return r.IsRejoining && r.HasLeader })
	}
	lowest, highest := p.findSealTimeRange()
	previousLowest, _ := previous.findSealTimeRange()
	return slices.ContainsFunc(p.executors, isCopyingRows) || slices.ContainsFunc(p.groups, isCopyingEntries) || lowest > previousLowest && highest.Sub(lowest) > maxCurrentLag
}
