package membership

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/log/commit"
	"github.com/domicile-db/domicile/internal/server/config"
)

// The replay aborts a cross-border record whose fragment one log has lost, and may give it another result if a log has lost a write below its position.
// A later write set in another log is installed without running SQL, so its rows keep what that record first wrote. The plan states this as a fork.

const footprintPageTimeout = time.Minute

// isAwaitingBatches reports whether a mirror or a spool has yet to return batches to a log.
func (p *RecoveryPlan) isAwaitingBatches() bool {
	return len(p.leaderlessMirrors) > 0 || slices.ContainsFunc(p.repairs, func(r LogRepair) bool { return r.Source != 0 })
}

// listDependentLogs returns the longest copy of each log that may have lost a fragment, or may depend on a lost one. Any other
// region has mirrored all that its write sets depend on. It returns nil if no comparison is needed, or none is possible yet.
func (p *RecoveryPlan) listDependentLogs() (logs []ReplicaReport) {
	// A cluster with several partitions for each home logs no write sets.
	if len(p.Obstacles) > 0 || p.isAwaitingBatches() || slices.ContainsFunc(p.replicas, func(r ReplicaReport) bool { return r.Partition > 0 }) {
		return nil
	}
	for _, r := range p.replicas {
		if !r.isMirror() && (p.isRegional(r) || r.Home == txn.WorldName) && !slices.ContainsFunc(logs, r.isInGroupOf) {
			logs = append(logs, findLongestCopy(selectReplicas(p.replicas, r.isInGroupOf)))
		}
	}
	return logs
}

func (p *RecoveryPlan) isContinued(log ReplicaReport) bool {
	return slices.ContainsFunc(p.continuedLogs, log.isInGroupOf)
}

// addDependencyForks adds a fork for each log with a write set that depends on a lost record, or that cannot be read.
func (c *Client) addDependencyForks(ctx context.Context, p *RecoveryPlan) {
	logs := p.listDependentLogs()
	var endTimes []txn.Time
	for _, log := range selectReplicas(logs, p.isContinued) {
		endTimes = append(endTimes, log.End.Time)
	}
	if len(endTimes) == 0 {
		return
	}
	// A log accepts a fragment before its seal reaches the position.
	since := slices.Min(endTimes).Add(-txn.MaxRecordLifetime)
	var records []loggedRecord
	var comparedHomes txn.HomeSet
	ends, secretIDs := map[txn.Home]txn.Seal{}, map[int64]bool{}
	for _, log := range logs {
		logRecords, err := c.readFootprints(ctx, log, since, secretIDs)
		if err != nil {
			appendOnce(&p.Forks, "The commits in %s cannot be compared with the other logs: %v. "+
				"Check that the nodes run the same release as this command, and repeat it.", log.formatLogName(), err)
			return
		}
		comparedHomes = comparedHomes.With(log.HomeID)
		if records = append(records, logRecords...); p.isContinued(log) {
			ends[log.HomeID] = log.End
		}
	}
	homes := findDependentHomes(deleteFencedRecords(records, p.executors), comparedHomes, ends)
	for _, log := range logs {
		if homes.Contains(log.HomeID) {
			appendOnce(&p.Forks, "A cross-border transaction is lost or may replay with another result, but %s has a later commit to rows that depend on it. "+
				"Those rows can keep a part of its original result.", log.formatLogName())
		}
	}
}

// readFootprints returns the records of log from the seal time since through log.LastIndex. It adds each page's SecretID to secretIDs.
func (c *Client) readFootprints(ctx context.Context, log ReplicaReport, since txn.Time, secretIDs map[int64]bool) (records []loggedRecord, _ error) {
	nodeIndex := slices.IndexFunc(c.cluster.Nodes, func(node config.Node) bool { return node.Name == log.Node })
	if nodeIndex < 0 {
		return nil, fmt.Errorf("the cluster file has no node %q", log.Node)
	}
	request := FootprintRequest{VirtualNode: log.VirtualNode, Home: log.HomeID, Since: since}
	for log.getLastSequence() > 0 && request.FirstIndex <= log.LastIndex {
		var page FootprintPage
		pageContext, cancel := context.WithTimeout(ctx, footprintPageTimeout)
		err := c.callPath(pageContext, c.cluster.Nodes[nodeIndex], http.MethodPost, footprintsPath, encodeJSON(request), &page)
		if cancel(); err != nil {
			return nil, err
		}
		if page.NextIndex <= request.FirstIndex {
			return nil, fmt.Errorf("%s no longer has entry %d", log.Node, request.FirstIndex)
		}
		if secretIDs[page.SecretID] = true; len(secretIDs) > 1 {
			return nil, fmt.Errorf("%s and another node have different admin.verifier files", log.Node)
		}
		for _, encoded := range page.Records {
			record, err := txn.DecodeRecord(encoded)
			if err != nil {
				return nil, err
			}
			records = append(records, loggedRecord{Record: &record, logHome: log.HomeID})
		}
		request.FirstIndex = page.NextIndex
	}
	return records, nil
}

// loggedRecord is a record of a FootprintPage of the log of logHome.
type loggedRecord struct {
	*txn.Record
	logHome txn.Home
}

// deleteFencedRecords removes the records that a closed fence of any of executors has aborted. No write set has read their writes.
func deleteFencedRecords(records []loggedRecord, executors []ExecutorReport) []loggedRecord {
	for i := range executors {
		reader := codec.NewReader(executors[i].Views)
		if views := commit.DecodeViews(&reader); reader.Finish() == nil {
			records = slices.DeleteFunc(records, func(r loggedRecord) bool { return r.IsCrossBorder() && views.IsFencedOff(&r.Header) })
		}
	}
	return records
}

// findDependentHomes returns the homes with a write set to a row whose replay may change, because a cross-border record lies above
// the seal in ends of one of its homes. It sorts records, which come from the logs of comparedHomes.
func findDependentHomes(records []loggedRecord, comparedHomes txn.HomeSet, ends map[txn.Home]txn.Seal) (homes txn.HomeSet) {
	acceptingHomes := map[txn.ID]txn.HomeSet{}
	for _, r := range records {
		if r.IsCrossBorder() {
			acceptingHomes[r.ID] = acceptingHomes[r.ID].With(r.logHome)
		}
	}
	mayChangeResult := func(r loggedRecord) bool {
		// If a log lacks the fragment, the record has committed only if that log lost it. Otherwise any log may have lost an earlier write.
		candidateHomes := r.Homes & comparedHomes &^ acceptingHomes[r.ID]
		if candidateHomes == 0 {
			candidateHomes = r.Homes
		}
		for home := range candidateHomes.All() {
			if end, isContinued := ends[home]; isContinued && !end.Covers(r.Position) {
				return true
			}
		}
		return false
	}
	slices.SortFunc(records, func(a, b loggedRecord) int { return a.Position.Compare(b.Position) })
	changed := changedRows{}
	for i, r := range records {
		switch {
		case i > 0 && records[i-1].Position == r.Position: // Another fragment of the same record.
		case r.IsResolved:
			if changed.affectsFootprint(&r.Footprint) {
				homes = homes.With(r.logHome)
			}
		case r.IsCrossBorder() && mayChangeResult(r) || changed.affectsFootprint(&r.Footprint):
			changed.addWrites(&r.Footprint)
		}
	}
	return homes
}
