package hometransfer

import (
	"bytes"
	"slices"
	"time"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/log/logserver"
)

const (
	surveyInterval = 250 * time.Millisecond
	// startDelay lets the region reach its other gaps and finish the transactions of the excerpts.
	startDelay = 2 * time.Second
	// retryInterval is the time before a request or a command that has had no effect is repeated.
	retryInterval = time.Second
	// progressTimeout is how long a round may make no progress before another replaces it.
	progressTimeout = 10 * time.Second
	// commandLifetime is the expiry of a command's record.
	commandLifetime = 3 * time.Second
	// maxPagesInFlight bounds what a round adds to the region's own log at one time.
	maxPagesInFlight = 8
	// warningInterval is the time between log lines while no round can start.
	warningInterval = 30 * time.Second
	// blockedTimeout outlasts the replay of the excerpts, which finishes the transactions in flight at a cut.
	blockedTimeout = time.Minute
)

// cursor is the progress in the rows of one home on one source node.
type cursor struct {
	source txn.NodeID
	// request.start is empty until the summary has arrived.
	request pageRequest
	sentAt  txn.Time
}

func (c *cursor) isFinished() bool {
	return bytes.Equal(c.request.start, getHomeSpan(c.request.home).End)
}

// round is one attempt to copy the homes of a plan.
type round struct {
	*plan
	number, generation      uint64
	advancedAt, commandedAt txn.Time
	claim                   worldClaim
	// seals, summaries and cursors are nil until two zones have joined. The first two are indexed by home.
	seals     []txn.Seal
	summaries []summary
	cursors   []*cursor
}

// coordinator is the state of the node that runs the rounds. Nothing in it is durable.
type coordinator struct {
	surveys                         map[txn.NodeID]*survey
	startedAt, surveyedAt, warnedAt txn.Time
	round                           *round
	// dependentSince is the first of the consecutive times at which selectPlan has returned isDependent, or 0.
	dependentSince txn.Time
	isBlocked      bool
	// contendedAt holds when a survey last showed that another region would detach a home.
	contendedAt map[regionHome]txn.Time
	// yieldedAt is when a claim last met that of a region with a lower number.
	yieldedAt txn.Time
}

func (e *Endpoint) tickCoordinator(now txn.Time) {
	c := &e.coordinator
	if c.surveys == nil {
		*c = coordinator{surveys: map[txn.NodeID]*survey{}, contendedAt: map[regionHome]txn.Time{}, startedAt: now, warnedAt: now}
	}
	if isDue(now, &c.surveyedAt, surveyInterval) {
		var w codec.Writer
		putTime(now, &w)
		w.PutUint(uint64(e.GetAwaitedHomes()))
		w.PutBool(c.round != nil && c.round.claim.announcedAt != 0)
		for _, node := range e.Topology.ListNodes() {
			e.Send(message.Message{To: node, Kind: message.HomeSurveyRequest, Public: w})
		}
		e.recordContention(now)
		if c.round == nil && now.HasElapsed(c.startedAt, startDelay) {
			e.tryStartRound(now)
		}
	}
	switch r := c.round; {
	case r == nil:
	case now.HasElapsed(r.advancedAt, progressTimeout):
		e.abandonRound(now, "it made no progress")
	case r.claim.isPending():
		e.advanceClaim(now, r)
	case e.round != r.number:
		e.submitBegin(now, r)
	case r.cursors == nil:
		e.tryOpenCursors(now, r)
	case slices.ContainsFunc(r.cursors, func(c *cursor) bool { return !c.isFinished() }):
		e.requestPages(now, r)
	default:
		e.submitCommit(now, r)
	}
}

func (e *Endpoint) listHomeNames(homes txn.HomeSet) (names []string) {
	for home := range homes.All() {
		names = append(names, e.Topology.GetHomeName(home))
	}
	return names
}

// IsBlocked reports whether this node coordinates, and no round has been able to start for blockedTimeout
// because the awaited homes share an unfinished transaction with the region's own.
func (e *Endpoint) IsBlocked() bool { return e.coordinator.isBlocked }

func (e *Endpoint) tryStartRound(now txn.Time) {
	c := &e.coordinator
	selected, isDependent := e.selectPlan(now)
	if !isDependent {
		c.dependentSince = 0
	} else if c.dependentSince == 0 {
		c.dependentSince = now
	}
	c.isBlocked = isDependent && now.HasElapsed(c.dependentSince, blockedTimeout)
	switch {
	case selected != nil:
		c.round = &round{plan: selected, number: e.Random.Uint64() | 1, generation: e.generation, advancedAt: now}
		if (selected.homes &^ e.GetAwaitedHomes()).Contains(e.Topology.GetWorld()) {
			c.round.claim.announcedAt = now
		}
		e.Logger.Info("copying the rows of homes from another region", "homes", e.listHomeNames(selected.homes), "source_nodes", selected.source)
	case !isDue(now, &c.warnedAt, warningInterval):
	case c.isBlocked:
		e.Logger.Error("the copy of other homes' rows is blocked by a pending transaction of this region's home; "+
			"it stays blocked if that transaction needs batches that their logs have dropped", "homes", e.listHomeNames(e.GetAwaitedHomes()))
	default:
		e.Logger.Warn("this region is past the retention of other homes, and cannot copy their rows yet", "homes", e.listHomeNames(e.GetAwaitedHomes()))
	}
}

func (e *Endpoint) abandonRound(now txn.Time, cause string) {
	e.Logger.Warn("abandoned a copy of other homes' rows, and will start again", "cause", cause)
	e.coordinator.round, e.coordinator.startedAt = nil, now
}

// submit sends command to the first partition of the region's log, which this node leads.
func (e *Endpoint) submit(now txn.Time, command []byte) {
	serial := (e.Random.Uint64() >> 8) * uint64(e.Topology.GetPartitionCount(e.region))
	record := txn.Record{Header: txn.Header{ID: txn.ID{Serial: serial}, Expiry: now.Add(commandLifetime), Homes: txn.NewHomeSet(e.region)}}
	e.Send(logserver.NewSubmit(e.Self, txn.Stream{Home: e.region}, record.Encode(), command))
}

func (e *Endpoint) submitBegin(now txn.Time, r *round) {
	if isDue(now, &r.commandedAt, retryInterval) {
		w := newCommand(commandBegin, r.number)
		w.PutUint(r.generation)
		w.PutUint(uint64(r.homes))
		codec.PutList(&w, r.required, txn.Seal.Encode)
		e.submit(now, w)
	}
}

// tryOpenCursors selects the seals once two zones have durably detached the homes. No restart can then
// take those zones beyond the seals.
func (e *Endpoint) tryOpenCursors(now txn.Time, r *round) {
	own, source := e.surveyOwnRegion(now, func(s *survey) bool { return s.durableRound == r.number }), e.mergeSurveys(now, r.source)
	if own == nil || source == nil {
		return
	}
	seals := selectSeals(r.homes, source, e.Topology.GetLocation(r.source[0]).Region)
	for home := range r.homes.All() {
		if seals[home].Less(own.homes[home].frontier) || !e.areOwnersKnown(r.source, seals[home].Era) {
			return
		}
	}
	r.seals, r.summaries, r.advancedAt, r.commandedAt = seals, make([]summary, e.homeCount), now, 0
	for home := range r.homes.All() {
		r.summaries[home].links = newLinks(e.homeCount)
		for _, node := range r.source {
			r.cursors = append(r.cursors, &cursor{source: node, request: pageRequest{round: r.number, home: home, seal: seals[home]}})
		}
	}
}

// areOwnersKnown reports whether source has all rows of era, and every node that applies a later command will know the owners of that era
// in both regions. Such a node knows the era of the command's batch.
func (e *Endpoint) areOwnersKnown(source []txn.NodeID, era txn.Era) bool {
	maps, ownEra := e.GetBucketMaps(), e.Shards.GetFrontier(e.region).Era
	sourceOwners := maps.GetZoneMap(source[0], era)
	return era <= e.Shards.Eras.GetNewestEra() && max(sourceOwners.FirstEra, maps.GetZoneMap(e.Self, era).FirstEra) <= ownEra &&
		!slices.ContainsFunc(sourceOwners.Members, func(member txn.NodeID) bool { return !slices.Contains(source, member) })
}

func (e *Endpoint) requestPages(now txn.Time, r *round) {
	inFlightCount := 0
	for _, c := range r.cursors {
		request, interval := c.request, surveyInterval
		if len(request.start) > 0 && !c.isFinished() {
			// A cursor that waits its turn asks for the summary again, which keeps its export alive.
			if inFlightCount++; inFlightCount > maxPagesInFlight {
				request.start = nil
			}
			interval = retryInterval
		}
		if !c.isFinished() && isDue(now, &c.sentAt, interval) {
			var w codec.Writer
			request.encode(&w)
			e.Send(message.Message{To: c.source, Kind: message.HomePageRequest, Public: w})
		}
	}
}

// findCursor returns the cursor whose next request to source is request, or nil.
func (e *Endpoint) findCursor(source txn.NodeID, request pageRequest) *cursor {
	if r := e.coordinator.round; r != nil && r.number == request.round {
		for _, c := range r.cursors {
			if c.source == source && c.request.home == request.home && bytes.Equal(c.request.start, request.start) {
				return c
			}
		}
	}
	return nil
}

func (e *Endpoint) receivePage(now txn.Time, m message.Message, reader *codec.Reader) {
	request, kind := decodePageRequest(reader, e.homeCount), reader.GetByte()
	c, r := e.findCursor(m.From, request), e.coordinator.round
	switch {
	case c == nil || reader.Err() != nil:
	case kind == replyRefused:
		e.abandonRound(now, "the source no longer has the rows at the requested seal")
	case kind == replySummary:
		if received := decodeSummary(reader, e.homeCount); reader.Finish() == nil {
			e.addSummary(now, r, c, received)
		}
	default:
		if decodePage(reader); reader.Finish() == nil {
			w := newCommand(commandPage, r.number)
			w.PutUint(uint64(m.From))
			e.submit(now, append(w, m.Public...))
		}
	}
}

func (e *Endpoint) addSummary(now txn.Time, r *round, c *cursor, received summary) {
	home := c.request.home
	if !r.isConsistent(home, received.links, r.seals) {
		e.abandonRound(now, "a transaction joins the homes with another one")
		return
	}
	total := &r.summaries[home]
	total.digest, total.deletions = total.digest+received.digest, append(total.deletions, received.deletions...)
	total.links.merge(received.links)
	c.request.start, c.sentAt, r.advancedAt = getHomeSpan(home).Start, 0, now
}

// observePage advances the cursor whose page is now in the region's log.
func (e *Endpoint) observePage(now txn.Time, source txn.NodeID, request pageRequest, end txn.Key) {
	if c := e.findCursor(source, request); c != nil {
		c.request.start, c.sentAt, e.coordinator.round.advancedAt = bytes.Clone(end), 0, now
	}
}

func (e *Endpoint) submitCommit(now txn.Time, r *round) {
	if isDue(now, &r.commandedAt, retryInterval) {
		w := newCommand(commandCommit, r.number)
		for home := range r.homes.All() {
			r.seals[home].Encode(&w)
			r.summaries[home].encode(&w)
		}
		e.submit(now, w)
	}
}
