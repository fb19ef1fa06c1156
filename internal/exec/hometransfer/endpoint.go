// Package hometransfer copies the rows of other homes into a region that has fallen behind their logs by
// more than those retain. The region's own home keeps committing meanwhile.
//
// The region first replays each log's excerpt, which finishes every transaction that it shares with those
// homes. Its replay then stops at a gap, and one node runs a round:
//
//  1. It selects a source zone, and a set of homes that share no unfinished transaction with any other.
//  2. A begin command detaches those homes: their replay stops, and their reads wait.
//  3. It reads their rows at one seal, and passes them on in page commands.
//  4. A commit command makes replay continue, without the records at or below that seal.
//
// Commands go through the region's own log, so all its nodes apply the same ones, also after a restart and
// whatever their number. journal/home-transfer.md has the reasons.
package hometransfer

import (
	"cmp"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/shard"
)

// awaitedLifetime is how long a survey shows that another region awaits this region's rows.
const awaitedLifetime = 4 * surveyInterval

// Config is what an Endpoint needs from its executor.
type Config struct {
	Self     txn.NodeID
	Topology *placement.Topology
	Shards   *shard.Engine
	// GetBucketMaps returns the maps of the newest era that Shards knows.
	GetBucketMaps func() *placement.BucketMaps
	Send          message.Sender
	Random        *rand.Rand
	Logger        *slog.Logger
	// PageKeyCount bounds the keys of a page. 0 means defaultPageKeyCount.
	PageKeyCount int
}

// Endpoint is one node's part in transfers, as a source, a receiver and a coordinator. It is a state
// machine with no goroutines, clock or I/O of its own.
type Endpoint struct {
	Config
	region    txn.Home
	homeCount int
	links     []links // by home
	// gapTimes holds homeSurvey.gapTime by home.
	gapTimes  []txn.Time
	awaitedAt txn.Time
	// worldClaimedAt is when a coordinator of this region last claimed home world.
	worldClaimedAt txn.Time
	// startedAt is the time of the first Tick, which precedes the first message that the executor passes on.
	startedAt txn.Time
	importState
	exports     []*export
	coordinator coordinator
}

// NewEndpoint returns an Endpoint with no history. Restore loads a checkpoint into it.
func NewEndpoint(config Config) *Endpoint {
	homeCount := config.Topology.GetHomes().Count()
	e := &Endpoint{
		Config: config, region: config.Topology.GetLocation(config.Self).Region, homeCount: homeCount,
		gapTimes: make([]txn.Time, homeCount), importState: importState{importedSeals: make([]txn.Seal, homeCount), missed: make([]timeRanges, homeCount)},
	}
	for range homeCount {
		e.links = append(e.links, newLinks(homeCount))
	}
	return e
}

// ObserveExecution notes a record that this node has executed.
func (e *Endpoint) ObserveExecution(header *txn.Header) {
	origin := e.Topology.GetLocation(header.ID.Origin).Region
	if header.Homes == 1<<origin {
		return
	}
	seal := header.Position.GetSeal()
	for home := range (header.Homes & e.Topology.GetHomes()).All() {
		l := &e.links[home]
		l.expiries[origin] = max(l.expiries[origin], header.Expiry)
		for other := range header.Homes.Without(home).All() {
			l.shared[other] = txn.MaxSeal(l.shared[other], seal)
		}
	}
}

// GetAwaitedHomes returns the homes whose replay has stopped until a round commits.
func (e *Endpoint) GetAwaitedHomes() txn.HomeSet {
	homes := e.detached
	for home, gapTime := range e.gapTimes {
		if gapTime != 0 {
			homes = homes.With(txn.Home(home))
		}
	}
	return homes
}

// IsRegionSettled reports whether this node awaits no rows, and no other region awaits those of its home.
// Until then, a transaction that joins this region with another could not be replayed everywhere.
func (e *Endpoint) IsRegionSettled(now txn.Time) bool {
	return e.GetAwaitedHomes() == 0 && now.HasElapsed(e.awaitedAt, awaitedLifetime)
}

// Step handles a survey or page message. An error means that it was malformed.
func (e *Endpoint) Step(now txn.Time, m message.Message) error {
	r := codec.NewReader(m.Public)
	switch m.Kind {
	case message.HomeSurveyRequest:
		requestedAt, awaited, claimsWorld := getTime(&r), txn.HomeSet(r.GetUint()), r.GetBool()
		if r.Finish() == nil {
			if awaited.Contains(e.region) {
				e.awaitedAt = now
			}
			if claimsWorld && e.Topology.GetLocation(m.From).Region == e.region {
				e.worldClaimedAt = now
			}
			if !e.mayHaveLostClaim(now) {
				e.Send(message.Message{To: m.From, Kind: message.HomeSurveyReply, Public: e.buildSurvey(now, requestedAt).encode()})
			}
		}
	case message.HomeSurveyReply:
		if reply := decodeSurvey(&r, e.homeCount); r.Finish() == nil && e.coordinator.surveys != nil {
			e.coordinator.surveys[m.From] = reply
		}
	case message.HomePageRequest:
		if request := decodePageRequest(&r, e.homeCount); r.Finish() == nil {
			e.servePage(now, m.From, request)
		}
	case message.HomePageReply:
		e.receivePage(now, m, &r)
	default:
		return fmt.Errorf("message of kind %d is not part of a home transfer", m.Kind)
	}
	return r.Err()
}

func (e *Endpoint) buildSurvey(now, requestedAt txn.Time) *survey {
	s := &survey{requestedAt: requestedAt, durableRound: e.durableRound, detached: e.detached, isWorldClaimed: e.isWorldClaimed(now)}
	for index, pendingLinks := range e.Shards.ListPendingLinks() {
		home := txn.Home(index)
		if e.Shards.IsImporting(home) {
			s.importing = s.importing.With(home)
		}
		s.homes = append(s.homes, homeSurvey{frontier: e.getExecutedSeal(home), gapTime: e.gapTimes[home], pendingLinks: pendingLinks, links: e.links[home]})
	}
	return s
}

// Tick does the work that depends on time. isCoordinator must be set on the node that leads the first
// partition of its region's home. It is harmless if several nodes believe so.
func (e *Endpoint) Tick(now txn.Time, isCoordinator bool) {
	e.startedAt = cmp.Or(e.startedAt, now)
	e.tickExports(now)
	if !isCoordinator || e.GetAwaitedHomes() == 0 {
		e.coordinator = coordinator{}
		return
	}
	e.tickCoordinator(now)
}

// isDue reports whether interval has passed since *firedAt, and if so sets that to now.
func isDue(now txn.Time, firedAt *txn.Time, interval time.Duration) bool {
	if !now.HasElapsed(*firedAt, interval) {
		return false
	}
	*firedAt = now
	return true
}
