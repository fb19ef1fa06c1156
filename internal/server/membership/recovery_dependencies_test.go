package membership

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/log/commit"
)

func TestFindDependentHomes(t *testing.T) {
	const eu, us, br txn.Home = 0, 1, 2
	newAccess := func(home txn.Home, id int64, mode txn.Mode, bounds ...txn.AddBound) txn.KeyAccess {
		return txn.KeyAccess{Key: txn.NewKey(home, 1).AppendInt(id), Mode: mode, Bounds: bounds}
	}
	newProgram := func(time txn.Time, keys ...txn.KeyAccess) txn.Record {
		r := txn.Record{Header: txn.Header{ID: txn.ID{Serial: uint64(time)}, Position: txn.Position{Time: time}}, Footprint: txn.Footprint{Keys: keys}}
		if r.Homes = r.Footprint.CollectHomes(); r.Homes.Count() > 1 {
			r.View = txn.InitialView
		}
		return r
	}
	newWriteSet := func(time txn.Time, key txn.KeyAccess) txn.Record {
		r := newProgram(time, key)
		r.IsResolved = true
		return r
	}
	credit, debit := newAccess(us, 1, txn.Add, txn.AddBound{Max: 50}), newAccess(us, 1, txn.Add, txn.AddBound{Min: -50})
	update, unrelated, abroad := newAccess(us, 1, txn.Write), newAccess(us, 2, txn.Write), newAccess(br, 1, txn.Write)
	transfer, onward, scan := newProgram(20, newAccess(eu, 1, txn.Write), credit), newProgram(25, debit, abroad), newProgram(25, unrelated)
	scan.Footprint.Spans = []txn.SpanAccess{{Span: txn.Span{Start: update.Key, End: unrelated.Key}}}
	covered := newProgram(10, transfer.Footprint.Keys...)
	type logs = [3][]txn.Record
	for name, c := range map[string]struct {
		logs     logs
		expected []txn.Home
	}{
		"later update":           {logs{us: {transfer, newWriteSet(30, update)}}, []txn.Home{us}},
		"opposite add":           {logs{us: {transfer, newWriteSet(30, debit)}}, []txn.Home{us}},
		"through a scan":         {logs{us: {transfer, scan, newWriteSet(30, unrelated)}}, []txn.Home{us}},
		"through another home":   {logs{us: {transfer, onward}, br: {onward, newWriteSet(30, abroad)}}, []txn.Home{br}},
		"earlier update":         {logs: logs{us: {transfer, newWriteSet(15, update)}}},
		"replayed update":        {logs: logs{us: {transfer, newProgram(30, update)}}},
		"another row":            {logs: logs{us: {transfer, newWriteSet(30, unrelated)}}},
		"add of the same sign":   {logs: logs{us: {transfer, newWriteSet(30, credit)}}},
		"fragment above the end": {logs{eu: {transfer}, us: {transfer, newWriteSet(30, update)}}, []txn.Home{us}},
		"fragment below the end": {logs: logs{eu: {covered}, us: {covered, newWriteSet(30, update)}}},
		"abort by another home":  {logs: logs{eu: {transfer}, us: {newWriteSet(30, update)}}},
		"abort before the end":   {logs: logs{us: {covered, newWriteSet(30, update)}}},
	} {
		var records []loggedRecord
		for home, log := range c.logs {
			for _, encoded := range NewFootprintPage(log, 1, "secret").Records {
				record, err := txn.DecodeRecord(encoded)
				require.NoError(t, err)
				records = append(records, loggedRecord{Record: &record, logHome: txn.Home(home)})
			}
		}
		require.Equal(t, txn.NewHomeSet(c.expected...), findDependentHomes(records, txn.NewHomeSet(eu, us, br), map[txn.Home]txn.Seal{eu: {Time: 10}}), name)
	}
}

func TestDeleteFencedRecords(t *testing.T) {
	const eu, us, br txn.Home = 0, 1, 2
	newRecord := func(time txn.Time, homes ...txn.Home) loggedRecord {
		return loggedRecord{Record: &txn.Record{Header: txn.Header{Position: txn.Position{Time: time}, Homes: txn.NewHomeSet(homes...), View: txn.InitialView}}}
	}
	certified, aborted, unrelated := newRecord(10, eu, us), newRecord(20, eu, us), newRecord(20, us, br)
	views := commit.NewViews(placement.NewUniformTopology([]string{"eu", "us", "br"}, 1, 1))
	executors := []ExecutorReport{{}} // An earlier release reports no views.
	for _, proposal := range []commit.Proposal{
		{Kind: commit.Remove, Home: eu, View: txn.InitialView},
		{Kind: commit.Report, Home: eu, View: txn.InitialView + 1, Witness: us, Seal: txn.Seal{Time: 10}},
		{Kind: commit.Report, Home: eu, View: txn.InitialView + 1, Witness: br, Seal: txn.Seal{Time: 5}},
	} {
		require.Len(t, deleteFencedRecords([]loggedRecord{aborted}, executors), 1, "the fence is not closed")
		views = views.Apply(1, proposal)
		var encoded codec.Writer
		views.Encode(&encoded)
		executors = append(executors, ExecutorReport{Views: encoded})
	}
	require.Equal(t, []loggedRecord{certified, unrelated}, deleteFencedRecords([]loggedRecord{certified, aborted, unrelated}, executors))
}

func TestFootprintPageDisclosesNoData(t *testing.T) {
	key := txn.NewKey(0, 1).AppendString("canary")
	records := []txn.Record{{Program: []byte("canary"), Footprint: txn.Footprint{
		Keys: []txn.KeyAccess{{Key: key}}, Spans: []txn.SpanAccess{{Span: txn.NewPrefixSpan(key)}},
	}}}
	page, other := NewFootprintPage(records, 1, "first"), NewFootprintPage(records, 1, "second")
	require.NotContains(t, string(page.Records[0]), "canary")
	require.NotEqual(t, page.Records, other.Records)
	require.NotEqual(t, page.SecretID, other.SecretID)
}
