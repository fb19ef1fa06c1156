package recovery

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/log/commit"
)

// Every region replays the surviving records alike, but a record may get another result than it had before the loss. A later write set is
// installed without running its program, and so keeps what it derived from the earlier result. Write sets omit their inputs, so the
// analysis compares positions and homes, never keys.

// Transaction is a surviving record whose result may change.
type Transaction struct {
	ID       txn.ID
	Homes    []string
	Position txn.Position
	// PartialHomes are those of Homes with a write set that may keep a part of the earlier result.
	PartialHomes []string
	// IsSchemaChange is set for a SchemaChange on Tables, which follows all records in Plan.InDoubt. PartialHomes may have lost its work.
	IsSchemaChange bool
	Tables         []string
}

func (t Transaction) String() string {
	if t.IsSchemaChange {
		return fmt.Sprintf("The schema change of %s at %s: %s may have lost its index entries, new values or validation. Undo the change, and run it again",
			strings.Join(t.Tables, ", "), formatTime(t.Position.Time), strings.Join(t.PartialHomes, ", "))
	}
	text := fmt.Sprintf("%v in %s at %s", t.ID, strings.Join(t.Homes, ", "), formatTime(t.Position.Time))
	if len(t.PartialHomes) > 0 {
		text += ": commits in " + strings.Join(t.PartialHomes, ", ") + " may keep its earlier result"
	}
	return text
}

// ListPartialTransactions returns those of p.InDoubt that may remain partly applied.
func (p *Plan) ListPartialTransactions() []Transaction {
	return filterSlice(p.InDoubt, func(t Transaction) bool { return len(t.PartialHomes) > 0 })
}

// survivingRecord is a record of a scan or of an executor. loggedHomes are those in whose scans it is.
type survivingRecord struct {
	txn.Header
	loggedHomes txn.HomeSet
}

// analysis is a Plan with the scans of all its logs.
type analysis struct {
	*Plan
	scans           map[txn.Stream]*logScan
	homeNames       map[txn.Home]string
	partitionCounts map[txn.Home]int
}

// addScans completes a plan without obstacles.
func (p *Plan) addScans(scans map[txn.Stream]*logScan) {
	a := analysis{Plan: p, scans: scans, homeNames: map[txn.Home]string{}, partitionCounts: map[txn.Home]int{}}
	for _, s := range p.listStreams() {
		a.homeNames[s.Stream.Home] = s.Home
		a.partitionCounts[s.Stream.Home]++
	}
	if !a.tryAddViews() {
		// A keyless node reports its checkpoint only after its value loss, and another plan follows that.
		if len(p.valueLosses) == 0 {
			appendOnce(&p.Obstacles, "The global log continues no checkpoint. Start a node that has a later one, %s", lastResortAdvice)
		}
		return
	}
	records := a.listRecords()
	a.addWriteSetsOfLostEras()
	a.addLostEras(records)
	records = slices.DeleteFunc(records, a.isAborted)
	a.addLostViews(records)
	a.addInDoubt(records)
	a.addSchemaChanges()
	a.addExecutorsBeyondRecords(records)
}

// tryAddViews continues the newest executor's views, since no executor need have reached the end of the global log.
func (a analysis) tryAddViews() bool {
	holder, scan := a.findNewestViewsHolder(), a.scans[txn.GlobalStream]
	reader := codec.NewReader(holder.Views)
	if a.views = commit.DecodeViews(&reader); reader.Finish() != nil || scan.FirstSequence != holder.getProgress(txn.GlobalStream).Sequence+1 {
		return false
	}
	a.finalViews = a.views
	for _, logged := range scan.Proposals {
		if a.finalViews = a.finalViews.Apply(logged.Era, logged.Proposal); logged.Era <= a.getLastEra() {
			a.views = a.finalViews
		}
	}
	return true
}

// listRecords returns the records in position order.
func (a analysis) listRecords() []survivingRecord {
	records := map[txn.ID]survivingRecord{}
	for _, e := range a.executors {
		for _, header := range e.PendingHeaders {
			records[header.ID] = survivingRecord{Header: header}
		}
	}
	for stream, scan := range a.scans {
		for _, header := range scan.Headers {
			records[header.ID] = survivingRecord{Header: header, loggedHomes: records[header.ID].loggedHomes.With(stream.Home)}
		}
	}
	return slices.SortedFunc(maps.Values(records), func(a, b survivingRecord) int { return a.Position.Compare(b.Position) })
}

// isAborted reports whether a surviving seal or fence aborts r, which has then never committed anywhere.
func (a analysis) isAborted(r survivingRecord) bool {
	for home := range (r.Homes &^ r.loggedHomes).All() {
		stream := txn.Stream{Home: home, Partition: r.ID.SelectPartition(a.partitionCounts[home])}
		scan := a.scans[stream]
		if cmp.Or(a.Ends[stream], scan.end).Covers(r.Position) && scan.NextSequence > scan.FirstSequence && scan.getUnreadLimit().Time < r.Position.Time.Add(-txn.MaxRecordLifetime) {
			return true
		}
	}
	return a.views.IsFencedOff(&r.Header)
}

// addWriteSetsOfLostEras adds an obstacle for each log with a write set that may follow a lost schema change. Its rows would not fit the
// catalog, and would appear in whichever table or column next got the same ID. It must precede addLostEras.
func (a analysis) addWriteSetsOfLostEras() {
	log := a.findDamagedLog(txn.GlobalStream)
	if log == nil {
		return
	}
	// The executors have seen that the padded eras were empty.
	lastKnownEra, lastWriteSets := max(a.getLastEra(), txn.Era(log.padding.LastSequence)), a.findLastWriteSets()
	// A tentative batch may have a schema change that the homes' leaders have not seen.
	if !log.hasTentativeRecords() {
		for _, scan := range a.scans {
			lastKnownEra = max(lastKnownEra, scan.LastEraOfKnownSchema)
		}
	}
	for _, home := range slices.Sorted(maps.Keys(lastWriteSets)) {
		if lastWriteSets[home].Era > lastKnownEra {
			appendOnce(&a.Obstacles, "The log of %s has rows that were written after a lost global transaction, which may have changed the schema. "+
				"Start a node that has a longer copy of the global log, %s", a.homeNames[home], lastResortAdvice)
		}
	}
}

// addLostEras pads the global log through the eras that the homes have entered. They would otherwise wait for as many global writes,
// which would then precede their earlier records.
func (a analysis) addLostEras(records []survivingRecord) {
	log := a.findDamagedLog(txn.GlobalStream)
	if log == nil {
		return
	}
	var highestEra txn.Era
	for _, g := range a.groups {
		for _, r := range g.members {
			highestEra = max(highestEra, r.ScheduledEra)
		}
		if g.stream != txn.GlobalStream {
			highestEra = max(highestEra, g.longest.getLastBatch().Seal.Era, a.scans[g.stream].end.Era)
		}
	}
	for _, other := range a.damagedLogs {
		highestEra = max(highestEra, other.padding.MinSeal.Era)
	}
	if len(records) > 0 {
		highestEra = max(highestEra, records[len(records)-1].Position.Era)
	}
	// Batch n of the global log opens era n.
	log.padding.LastSequence = max(log.padding.LastSequence, uint64(highestEra))
}

// addLostViews adds an obstacle if a record or a freeze names a view that the global log has lost. No witness could certify such a record,
// and such a mirror would certify nothing.
func (a analysis) addLostViews(records []survivingRecord) {
	newest := a.views.GetNewest().Number
	if a.mayHaveLostViewChanges() && (slices.ContainsFunc(records, func(r survivingRecord) bool { return r.View > newest }) ||
		slices.ContainsFunc(a.groups, func(g *group) bool { return g.longest.Promise.FrozenBelow > newest })) {
		appendOnce(&a.Obstacles, "The global log has lost a change of the view on which another log depends. Start a node that has a longer copy, %s", lastResortAdvice)
	}
}

// isInDoubt reports whether lost batches may have decided the result of r.
func (a analysis) isInDoubt(r survivingRecord) bool {
	isAboveUnprovenEnd := func(log *damagedLog) bool {
		return !log.isEndProven && r.Homes.Contains(log.stream.Home) && !log.confirmed.Seal.Covers(r.Position)
	}
	return r.Position.Era > a.getLastEra() || slices.ContainsFunc(a.damagedLogs, isAboveUnprovenEnd) || a.mayHaveLostViewChanges() && !a.isCertified(r)
}

// isCertified reports whether surviving evidence shows that no lost fence has aborted r.
func (a analysis) isCertified(r survivingRecord) bool {
	for stream, scan := range a.scans {
		if r.Homes.Contains(stream.Home) && slices.Contains(a.cluster.Regions, a.homeNames[stream.Home]) &&
			!a.views.IsBelowFence(stream.Home, &r.Header, scan.Certificates) {
			return false
		}
	}
	return true
}

func (p *Plan) hasLostMirroredBatches(region string) bool {
	return slices.ContainsFunc(p.groups, func(g *group) bool { return g.region == region && g.isMirror() && g.mayHaveLostBatches() })
}

// findLastWriteSets returns an upper bound for each region that may have executed lost batches of a mirror. Any other region
// has only read what survives.
func (a analysis) findLastWriteSets() map[txn.Home]txn.Position {
	positions := map[txn.Home]txn.Position{}
	for stream, scan := range a.scans {
		// A cluster with several partitions for each home logs no write sets.
		if a.partitionCounts[stream.Home] == 1 && a.hasLostMirroredBatches(a.homeNames[stream.Home]) {
			positions[stream.Home] = txn.MaxPosition(scan.LastWriteSet, scan.getUnreadLimit().GetLastPosition())
		}
	}
	// The gateway of a cross-border record has read its own region's mirrors, whichever homes the record has.
	if slices.ContainsFunc(a.cluster.Regions, a.hasLostMirroredBatches) {
		for stream := range a.scans {
			if a.partitionCounts[stream.Home] == 1 && slices.Contains(a.cluster.Regions, a.homeNames[stream.Home]) {
				positions[stream.Home] = txn.MaxPosition(positions[stream.Home], a.findLastValidated(stream))
			}
		}
	}
	return positions
}

// findLastValidated returns an upper bound on the cross-border records of stream that have a verdict of each of their homes.
func (a analysis) findLastValidated(stream txn.Stream) txn.Position {
	scan, homes := a.scans[stream], map[txn.Position]txn.HomeSet{}
	for _, header := range scan.Headers {
		homes[header.Position] = header.Homes
	}
	for _, position := range slices.Backward(scan.Verdicts) {
		lacksVerdict := func(home txn.Home) bool {
			other := a.scans[txn.Stream{Home: home}]
			_, isFound := slices.BinarySearchFunc(other.Verdicts, position, txn.Position.Compare)
			return !isFound && !other.getUnreadLimit().Covers(position)
		}
		if !slices.ContainsFunc(slices.Collect(homes[position].All()), lacksVerdict) {
			return txn.MaxPosition(position, scan.getUnreadLimit().GetLastPosition())
		}
	}
	return scan.getUnreadLimit().GetLastPosition()
}

// addInDoubt lists the records in doubt. It also lists each later one that may have read their results and may remain partly applied.
func (a analysis) addInDoubt(records []survivingRecord) {
	lastWriteSets := a.findLastWriteSets()
	var changedHomes txn.HomeSet
	for _, r := range records {
		isInDoubt := a.isInDoubt(r)
		if !isInDoubt && r.Homes&changedHomes == 0 {
			continue
		}
		changedHomes |= r.Homes
		t := Transaction{ID: r.ID, Position: r.Position}
		for home := range r.Homes.All() {
			if t.Homes = append(t.Homes, a.homeNames[home]); !lastWriteSets[home].Less(r.Position) {
				t.PartialHomes = append(t.PartialHomes, a.homeNames[home])
			}
		}
		if isInDoubt || len(t.PartialHomes) > 0 {
			a.InDoubt = append(a.InDoubt, t)
		}
	}
}

// addExecutorsBeyondRecords adds an obstacle for each executor whose empty slices beyond an end have let it execute a surviving
// record. The inputs from other nodes may have had the lost writes.
func (a analysis) addExecutorsBeyondRecords(records []survivingRecord) {
	a.addConflicts(func(log *damagedLog, e ExecutorReport) bool {
		end, progress := log.confirmed, e.getProgress(log.stream)
		if progress.Sequence <= end.Sequence {
			return false
		}
		for stream, scan := range a.scans {
			if stream.Home == log.stream.Home && !end.Seal.Covers(scan.LastLocalRecord) {
				return true
			}
		}
		return slices.ContainsFunc(records, func(r survivingRecord) bool {
			return r.Homes.Contains(log.stream.Home) && !end.Seal.Covers(r.Position) && progress.Seal.Covers(r.Position)
		})
	})
}
