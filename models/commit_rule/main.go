// Command commit_rule checks the cross-border commit rule exhaustively, for one transaction at position p.
//
// Every delivery is an optional step taken from the sender's durable state, which covers loss, delay and
// reordering. Two regions disagree if, in some state, one can commit and one can abort, or if a step retracts
// a decision. For liveness, the network may settle in any state with up to -cuts regions cut off
// permanently; every terminal state must then be decided.
package main

import (
	"flag"
	"fmt"
	"log"
	"maps"
	"slices"
)

// listHomes returns model.homeOf for a first home with partitionCount logs and others with one.
func listHomes(homeCount, partitionCount int) []int {
	return append(make([]int, partitionCount), slices.Repeat([]int{1}, homeCount-1)...)
}

func main() {
	var m model
	flag.IntVar(&m.regionCount, "n", 3, "number of regions, from 2 to 7")
	flag.IntVar(&m.homeCount, "homes", 2, "number of homes of the transaction, 1 or 2")
	flag.IntVar(&m.viewChangeCount, "v", 2, "number of arbitrary view changes, at most 2 with -rule le")
	flag.IntVar(&m.quorum, "q", 1, "number of witnesses that certify a log; above 1 only with -rule fix")
	flag.IntVar(&m.maxCutCount, "cuts", 1, "largest number of regions that are cut off together")
	flag.StringVar(&m.rule, "rule", "fix", "le: a fence covers earlier views; eq: only the current view; per-view: one fence for each open view; fix: per-view with repeated reports")
	flag.StringVar(&m.mutation, "mut", "", "defect to plant: nocert, nofreeze, norelay, late, outsider, latewitness, onewitness, membersonly, allbutone, minreport, maxofmin or onepartition; with -q 2 also onecert, onereport, nobound, allreports or viewquorum")
	flag.BoolVar(&m.areCertificatesShared, "share", true, "certificates reach every region, not only the home")
	flag.BoolVar(&m.hasWorld, "world", false, "the second home is world")
	partitionCount := flag.Int("k", 1, "number of partitions of the first home, 1 or 2")
	stopsEarly := flag.Bool("first", false, "stop at the first violation")
	flag.Parse()
	if m.regionCount < 2 || m.regionCount > 7 || min(m.homeCount, *partitionCount) < 1 || max(m.homeCount, *partitionCount) > 2 ||
		m.rule == "le" && m.viewChangeCount > 2 || m.quorum < 1 || m.quorum > 1 && m.rule != "fix" {
		log.Fatal("-n, -homes, -k, -q or -v is out of range; see -help")
	}
	m.homeOf = listHomes(m.homeCount, *partitionCount)
	x := m.explore(*stopsEarly)
	fmt.Printf("%d states, %d kinds of violation\n", len(x.States), len(x.Violations))
	for _, kind := range slices.Sorted(maps.Keys(x.Violations)) {
		fmt.Printf("%s: %s\n", kind, x.formatTrace(x.Violations[kind]))
	}
}
