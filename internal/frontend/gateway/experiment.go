package gateway

import (
	"os"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/domicile-db/domicile/internal/exec/readclient"
)

// experimentSwitches is the number in the file DOMICILE_EXPERIMENT_FILE. It is only for measurements.
var experimentSwitches atomic.Int64

const (
	switchEraByIndex = 1 << iota
	switchConfirmAtGateway
	// switchEarlyReads returns stale rows. It bounds what a filter of the written buckets could gain.
	switchEarlyReads
	switchEarlyReadsAwaitFeed
	switchSkipIndexEntries
	switchDeferFetches
)

func isSwitchedOn(mask int64) bool { return experimentSwitches.Load()&mask != 0 }

func init() {
	if path := os.Getenv("DOMICILE_EXPERIMENT_FILE"); path != "" {
		go func() {
			for range time.Tick(500 * time.Millisecond) {
				text, _ := os.ReadFile(path)
				number, _ := strconv.ParseInt(strings.TrimSpace(string(text)), 10, 64)
				experimentSwitches.Store(number)
			}
		}()
	}
}

// sendEarlyReads sends the reads of other nodes at this node's frontier.
func (group *readGroup) sendEarlyReads() {
	g := group.gateway
	g.readGroups.mutex.Lock()
	defer g.readGroups.mutex.Unlock()
	if !slices.Contains(g.readGroups.open, group) || group.home != g.region || group.indexHomes == 0 {
		return
	}
	frontier := g.getFrontier(g.region)
	index := make(readclient.ReadIndex, g.region+1)
	index[g.region] = frontier
	chooser := snapshotChooser{gateway: g, index: index, frontier: frontier, homeEra: g.Executor.GetHomeEra()}
	now := g.ReadClock()
	for _, d := range group.reads {
		if d.earlyCount.Load() != 0 || !chooser.chooseSnapshot(d) {
			continue
		}
		if owner := g.getZoneMap(d.request.Snapshot.Position.Era).GetOwner(d.location.Bucket); owner != g.Self {
			d.earlyCount.Store(2)
			g.Reads.QueueStatement(now, owner, &d.request, d.onEarlyResult)
		}
	}
	g.Reads.Flush()
}

func (d *directRead) finishEarlyPart() {
	if d.earlyCount.Add(-1) == 0 {
		d.returnToSession(directReadAnswered)
	}
}

func (d *directRead) releaseLocally() {
	if d.earlyCount.Load() != 0 {
		d.finishEarlyPart()
	} else {
		d.returnToSession(directReadLocal)
	}
}
