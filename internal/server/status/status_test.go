package status

import (
	"bytes"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/txn"
)

func TestSummarizeListsEachKindOfProblem(t *testing.T) {
	for expected, report := range map[string]Report{
		"a, b, c and 1 more: no answer to e":                               {State: Unreachable},
		"a, b, c and 1 more: stopping":                                     {State: Draining, Problem: "stopping"},
		"a, b, c and 1 more: less than 5% of the disk is free":             {State: Ready, DiskAvailableBytes: 4, DiskCapacityBytes: 100},
		"a, b, c and 1 more: the regions have made different writes to eu": {State: Ready, DivergedHomes: []string{"eu"}},
		"eu: 2 transactions in doubt, for up to 9 s":                       {State: Ready, InDoubt: Backlog{2, 9, false}},
		"eu: an erasure is unpurged after 61 s, past the deadline of 60 s": {State: Ready, Erasures: Backlog{1, 61, false}},
	} {
		nodes := []Node{{Name: "e", Region: "eu", Zone: "y", Report: Report{State: Ready, Erasures: Backlog{1, 59, false}}}}
		require.True(t, Summarize("e", nodes, time.Minute).IsHealthy)
		for _, name := range []string{"a", "b", "c", "d"} {
			nodes = append(nodes, Node{Name: name, Region: "eu", Zone: "x", Report: report})
		}
		cluster := Summarize("e", nodes, time.Minute)
		require.Equal(t, []string{expected}, cluster.Problems)
		require.False(t, cluster.IsHealthy)
	}
}

// Node 1 answers at once, node 2 loses the first request, and node 3 only repeats a reply of another round.
func TestCollectorRepeatsRequestsAndIgnoresStaleReplies(t *testing.T) {
	var collector *Collector
	requestCounts := map[txn.NodeID]int{}
	collector = NewCollector(func(m message.Message) {
		var reply envelope
		require.NoError(t, json.Unmarshal(m.Public, &reply))
		if requestCounts[m.To]++; m.To == 2 && requestCounts[m.To] == 1 {
			return
		} else if m.To == 3 {
			reply.Round--
		}
		reply.Report = &Report{ConnectionCount: int(m.To)}
		payload, err := json.Marshal(reply)
		require.NoError(t, err)
		require.NoError(t, collector.Receive(message.Message{From: m.To, Kind: message.StatusReply, Public: payload}))
	})
	require.Equal(t, map[txn.NodeID]Report{1: {ConnectionCount: 1}, 2: {ConnectionCount: 2}}, collector.CollectReports([]txn.NodeID{1, 2, 3}))
	require.Equal(t, map[txn.NodeID]int{1: 1, 2: 2, 3: requestCount}, requestCounts)
	require.ErrorContains(t, collector.Receive(message.Message{Public: []byte(`{"version": 2}`)}), "version 2")
}

func TestFetchPassesOverNodesThatHangOrFail(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		switch request.URL.Path {
		case "/paused/status":
			<-request.Context().Done()
		case "/live/status":
			_ = json.NewEncoder(w).Encode(Summarize("live", nil, time.Minute))
		case "/other/status":
			_, _ = w.Write([]byte("<html>"))
		default:
			http.NotFound(w, request)
		}
	}))
	defer server.Close()
	cluster, err := Fetch(t.Context(), server.Client(), []string{server.URL + "/paused", server.URL, server.URL + "/live/"})
	require.NoError(t, err)
	require.Equal(t, "live", cluster.CollectedBy)
	_, err = Fetch(t.Context(), server.Client(), []string{server.URL + "/other"})
	require.ErrorContains(t, err, "not the status of a Domicile cluster")
}

func TestErasuresAreCountedOncePerShareOrAreUnknown(t *testing.T) {
	down, restarted := Report{State: Unreachable}, Report{State: Unavailable, Erasures: Backlog{IsIncomplete: true}}
	first, second := Report{Erasures: Backlog{Count: 3, OldestSeconds: 1}}, Report{Erasures: Backlog{Count: 4, OldestSeconds: 2}}
	for expected, reports := range map[string][6]Report{
		"7 (oldest 2s)":          {first, down, down, second, first, down},
		"at least 3 (oldest 1s)": {first, down, first, restarted, first, down},
		"unknown":                {restarted, down, down, down, down, down},
		"0":                      {restarted, {}, {}, down, down, down},
	} {
		var nodes []Node
		for i, report := range reports {
			nodes = append(nodes, Node{Region: "eu", Zone: string(rune('a' + i/2)), Report: report})
		}
		erasures := Summarize("", nodes, time.Minute).Regions[0].Erasures
		require.Equal(t, expected, erasures.String())
		encoded, err := json.Marshal(erasures)
		require.NoError(t, err)
		require.Equal(t, expected == "0", bytes.Contains(encoded, []byte(`"count":0`)), expected)
	}
}
