package recovery

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/log/commit"
	"github.com/domicile-db/domicile/internal/log/logserver"
)

var euStream, usStream = txn.Stream{Home: 0}, txn.Stream{Home: 1}

// listDamagedReports returns two damaged regions. All copies of the log of eu end at batch 20, and all others at batch 40.
func listDamagedReports() (reports []Report) {
	topology := placement.NewUniformTopology(newClusterConfig().Regions, 1, 1)
	for _, name := range nodeNames {
		report := newReport(name, 20)
		e := &report.Executors[0]
		report.Replicas[0].IsRejoining = true
		commit.NewViews(topology).Encode((*codec.Writer)(&e.Views))
		for _, stream := range topology.ListStreams()[1:] {
			r := newReport(name, 40).Replicas[0]
			if r.Home, r.Stream, r.IsRejoining, r.Kind = topology.GetHomeName(stream.Home), stream, true, logserver.MirrorCopy; r.Home == r.Region {
				r.Kind = logserver.SequencerCopy
			}
			report.Replicas, e.Streams = append(report.Replicas, r), append(e.Streams, StreamReport{Home: r.Home, Stream: stream})
		}
		reports = append(reports, report)
	}
	return reports
}

func newPosition(seconds uint64) txn.Position {
	return txn.Position{Time: newBatchID(seconds).Seal.Time}
}

// newCrossBorderHeader returns a record whose serial is its time in seconds.
func newCrossBorderHeader(seconds uint64, homes ...txn.Home) txn.Header {
	return txn.Header{ID: txn.ID{Origin: 1, Serial: seconds}, Homes: txn.NewHomeSet(homes...), View: txn.InitialView, Position: newPosition(seconds)}
}

// Before each edit, the log of us has a transfer from eu at 25 s and a write set at 30 s.
func TestPlanListsEachTransactionThatAWriteSetMayHaveUsed(t *testing.T) {
	type scanMap = map[txn.Stream]*logScan
	for name, test := range map[string]struct {
		edit     func([]Report, scanMap)
		expected []string
	}{
		"later write set":   {func([]Report, scanMap) {}, []string{"25 [us]"}},
		"earlier write set": {func(_ []Report, s scanMap) { s[usStream].LastWriteSet = newPosition(24) }, []string{"25 []"}},
		"intact mirror":     {func(r []Report, _ scanMap) { r[3].Replicas[0].IsRejoining, r[4].Replicas[0].IsRejoining = false, false }, nil},
		"dependent transfer": {func(_ []Report, s scanMap) {
			s[txn.Stream{Home: 2}].Headers = []txn.Header{newCrossBorderHeader(22, 1, 2), newCrossBorderHeader(27, 1, 2), newCrossBorderHeader(31, 1, 2)}
			s[usStream].Headers = append(s[usStream].Headers, s[txn.Stream{Home: 2}].Headers...)
		}, []string{"25 [us]", "27 [us]"}},
		"later record with all verdicts": {func(_ []Report, s scanMap) {
			s[usStream].LastWriteSet, s[usStream].Verdicts = txn.Position{}, []txn.Position{newPosition(30)}
			s[usStream].Headers = append(s[usStream].Headers, newCrossBorderHeader(30, 1))
		}, []string{"25 [us]", "30 [us]"}},
		"later record without one verdict": {func(_ []Report, s scanMap) {
			s[usStream].LastWriteSet, s[usStream].Verdicts = txn.Position{}, []txn.Position{newPosition(30)}
			s[usStream].Headers = append(s[usStream].Headers, newCrossBorderHeader(30, 0, 1))
		}, []string{"25 []", "30 []"}},
		"aborted by a seal": {func(_ []Report, s scanMap) { s[euStream].Headers, s[usStream].Headers = s[usStream].Headers, nil }, nil},
		"below a tentative seal": {func(r []Report, s scanMap) {
			tentative := newBatchID(21)
			tentative.Seal, tentative.IsTentative = newBatchID(26).Seal, true
			r[2].Replicas[0].LastBatches, r[2].Replicas[0].LastIndex, s[euStream].end = append(r[2].Replicas[0].LastBatches, tentative), 21, tentative.Seal
		}, []string{"25 [us]"}},
		"truncated log": {func(r []Report, s scanMap) {
			r[5].Executors[0].PendingHeaders = s[usStream].Headers
			s[usStream].HeaderPage = HeaderPage{FirstSequence: 35, FirstSeal: newBatchID(35).Seal, NextSequence: 41}
		}, []string{"25 [us]"}},
	} {
		reports, scans := listDamagedReports(), scanMap{}
		for _, r := range reports[0].Replicas {
			scans[r.Stream] = &logScan{HeaderPage: HeaderPage{FirstSequence: 1, NextSequence: r.CommittedSequence + 1}, end: r.getLastBatch().Seal}
		}
		scans[usStream].Headers, scans[usStream].LastWriteSet = []txn.Header{newCrossBorderHeader(25, 0, 1)}, newPosition(30)
		test.edit(reports, scans)
		plan := buildPlanForBothRegions(reports)
		plan.addScans(scans)
		require.Empty(t, plan.Obstacles, name)
		var listed []string
		for _, transaction := range plan.InDoubt {
			listed = append(listed, fmt.Sprint(transaction.ID.Serial, transaction.PartialHomes))
		}
		require.Equal(t, test.expected, listed, name)
	}
}

// A keyless node reports its progress only once it has opened its rows, and the command then plans again.
func TestKeylessZonesNeedNoViewsBeforeTheirValueLoss(t *testing.T) {
	for _, isKeyless := range []bool{true, false} {
		reports := listDamagedReports()
		for i, keyless := range listKeylessReports() {
			if e := &reports[i].Executors[0]; isKeyless {
				e.NeedsSnapshot, e.CanAcceptValueLoss, e.Replicas = true, keyless.Executors[0].CanAcceptValueLoss, keyless.Executors[0].Replicas
			}
		}
		plan := buildPlanForBothRegions(reports)
		plan.addScans(map[txn.Stream]*logScan{txn.GlobalStream: {HeaderPage: HeaderPage{FirstSequence: 30, NextSequence: 41}}})
		require.Equal(t, isKeyless, len(plan.Obstacles) == 0, plan.Obstacles)
	}
}

// Every log of listDamagedReports ends in era 0.
func TestPlanListsEachSchemaChangeThatMayLackItsWork(t *testing.T) {
	eu := txn.NewHomeSet(euStream.Home)
	for name, test := range map[string]struct {
		change                           SchemaChange
		finishes                         []txn.Seal
		isEndProven, isListed, isRefused bool
	}{
		"own work":                   {change: SchemaChange{WorkingHomes: eu, PublishedEra: 1}, isEndProven: true, isListed: true},
		"work seen in intact mirror": {change: SchemaChange{WorkingHomes: eu, PublishedEra: 1, Home: usStream.Home}, isEndProven: true},
		"work seen in lost mirror":   {change: SchemaChange{WorkingHomes: eu, PublishedEra: 1, Home: usStream.Home}, isListed: true},
		"staged":                     {change: SchemaChange{WorkingHomes: eu}},
		"staged with a homed record": {change: SchemaChange{WorkingHomes: eu, HasHomedRecord: true}, isListed: true},
		"publication not executed":   {change: SchemaChange{WorkingHomes: eu}, finishes: []txn.Seal{{Era: 1}}, isListed: true},
		"staging not executed":       {finishes: []txn.Seal{{Era: 1}, {Era: 3}}, isRefused: true},
	} {
		reports, scans := listDamagedReports(), map[txn.Stream]*logScan{}
		for _, r := range reports[0].Replicas {
			scans[r.Stream] = &logScan{HeaderPage: HeaderPage{FirstSequence: 1, StageFinishes: test.finishes}}
		}
		reports[0].Executors[0].SchemaChanges = []SchemaChange{test.change}
		reports[3].Replicas[0].IsRejoining, reports[4].Replicas[0].IsRejoining = !test.isEndProven, !test.isEndProven
		plan := buildPlanForBothRegions(reports)
		plan.addScans(scans)
		require.Equal(t, test.isListed, len(plan.ListPartialTransactions()) == 1, name)
		require.Equal(t, test.isRefused, len(plan.Obstacles) == 1, name)
	}
}
