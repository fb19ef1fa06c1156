// Package digestcheck compares the writes of the regions. Every region replays every log, so the digests of
// any zone's nodes add up to the same sums, whatever the number of those nodes.
//
// One node of each zone asks all nodes for their sums below a recent limit. A region has a sum if two of its
// zones agree on it. A region whose sum differs from that of a majority of the regions stops.
// If no majority decides a difference, each region stops serving the differing homes other than its own.
package digestcheck

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/shard"
)

// roundInterval is how long a round collects replies, and the age of its limits when it starts.
const roundInterval = 2 * time.Second

// ErrRegionDiverged reports that a majority of the regions agree on other writes than this node's region has made.
var ErrRegionDiverged = errors.New("this region has diverged, so keep its data directories")

// Config holds the parameters of a Checker.
type Config struct {
	Self     txn.NodeID
	Topology *placement.Topology
	// CollectDigests returns the result of AppendGlobalDigest.
	CollectDigests func() []shard.Digest
	// GetBucketMaps returns the maps of the newest era that the node knows.
	GetBucketMaps func() *placement.BucketMaps
	Send          message.Sender
	Logger        *slog.Logger
}

// Checker is one node's part of the comparison. It is a state machine.
type Checker struct {
	config Config
	region txn.Home
	// runsRounds is set on one node of each zone.
	runsRounds bool
	round      round
	verdict    verdict
	startedAt  txn.Time
	nextLimits []txn.Seal
	// differingHomes have had different sums in two regions. In outvotedHomes this region has had the minority's.
	differingHomes, outvotedHomes txn.HomeSet
	// announcedHomes become outvotedHomes one round later, so that the node sends its notices before it stops.
	announcedHomes txn.HomeSet
	// disputedHomes differ between regions, and no majority of the regions has had this region's sum since.
	disputedHomes txn.HomeSet
}

// verdict is the result of a round for the region of the node that ran it. The next round's requests carry it to that region's nodes.
type verdict struct{ disputed, confirmed txn.HomeSet }

// New returns a Checker that has compared nothing.
func New(config Config) *Checker {
	region := config.Topology.GetLocation(config.Self).Region
	return &Checker{config: config, region: region, runsRounds: slices.Contains(config.Topology.ListReplicas(region, txn.GlobalStream), config.Self)}
}

// GetDifferingHomes returns the homes in which this node has found two regions to differ.
func (c *Checker) GetDifferingHomes() txn.HomeSet { return c.differingHomes }

// GetRefusedHomes returns the homes that this region must not serve, because its copy may be the wrong one.
func (c *Checker) GetRefusedHomes() txn.HomeSet { return c.disputedHomes.Without(c.region) }

// AddRefusedHomes restores a checkpointed result of GetRefusedHomes.
func (c *Checker) AddRefusedHomes(homes txn.HomeSet) { c.disputedHomes |= homes }

// Tick finishes and starts rounds. After an error the node must stop.
func (c *Checker) Tick(now txn.Time) error {
	if c.runsRounds && now.HasElapsed(c.startedAt, roundInterval) {
		c.finishRound()
		c.startRound(now)
	}
	if c.outvotedHomes == 0 {
		return nil
	}
	var names []string
	for home := range c.outvotedHomes.All() {
		names = append(names, c.config.Topology.GetHomeName(home))
	}
	return fmt.Errorf("the digests of homes %v differ from those of a majority of the regions: %w", names, ErrRegionDiverged)
}

func (c *Checker) startRound(now txn.Time) {
	c.round, c.startedAt, c.nextLimits = round{limits: c.nextLimits, replies: map[txn.NodeID][]optionalSum{}}, now, nil
	for _, digest := range c.config.CollectDigests() {
		c.nextLimits = append(c.nextLimits, digest.FinalBelow)
	}
	if c.round.limits == nil {
		return
	}
	var w codec.Writer
	w.PutUint(uint64(c.verdict.disputed))
	w.PutUint(uint64(c.verdict.confirmed))
	codec.PutList(&w, c.round.limits, txn.Seal.Encode)
	for _, node := range c.config.Topology.ListNodes() {
		c.config.Send(message.Message{To: node, Kind: message.DigestRequest, Public: w})
	}
}

func (c *Checker) finishRound() {
	topology := c.config.Topology
	c.outvotedHomes |= c.announcedHomes
	var disputed, confirmed txn.HomeSet
	for index, limit := range c.round.limits {
		home, sums := GetDigestHome(topology, index), c.round.listRegionSums(topology, c.config.GetBucketMaps(), index)
		if hasDifference(sums) && !c.differingHomes.Contains(home) {
			c.differingHomes = c.differingHomes.With(home)
			c.config.Logger.Error("the regions have made different writes", "home", topology.GetHomeName(home),
				"below", limit, "regions", topology.GetRegionNames(), "digests", fmt.Sprint(sums))
		}
		if hasDifference([]optionalSum{sums[c.region], findMajority(sums)}) {
			c.announcedHomes = c.announcedHomes.With(home)
		}
		if own := sums[c.region]; own.isKnown && own == findMajority(sums) {
			confirmed = confirmed.With(home)
		} else if own.isKnown && hasDifference(sums) {
			disputed = disputed.With(home)
		}
	}
	c.verdict = verdict{disputed: disputed, confirmed: confirmed}
	if c.announcedHomes != 0 {
		c.announceDivergence(c.announcedHomes)
	}
}

// announceDivergence stops the other nodes of the region.
func (c *Checker) announceDivergence(homes txn.HomeSet) {
	var w codec.Writer
	w.PutUint(uint64(homes))
	for _, node := range c.config.Topology.ListRegionNodes(c.region) {
		if node != c.config.Self {
			c.config.Send(message.Message{To: node, Kind: message.DivergenceNotice, Public: w})
		}
	}
}

// Step handles one message. An error means that it is malformed.
func (c *Checker) Step(m message.Message) error {
	r := codec.NewReader(m.Public)
	switch m.Kind {
	case message.DigestRequest:
		return c.answerRequest(m, &r)
	case message.DigestReply:
		limits, sums := codec.GetList(&r, txn.DecodeSeal), codec.GetList(&r, decodeOptionalSum)
		if r.Finish() == nil && len(sums) == len(limits) && len(sums) > 0 && slices.Equal(limits, c.round.limits) {
			c.round.replies[m.From] = sums
		}
	default:
		homes := txn.HomeSet(r.GetUint())
		if r.Finish() == nil && c.config.Topology.GetLocation(m.From).Region == c.region {
			c.outvotedHomes |= homes & c.config.Topology.GetHomes().With(txn.Global)
		}
	}
	return r.Err()
}

func (c *Checker) answerRequest(request message.Message, r *codec.Reader) error {
	previous := verdict{disputed: txn.HomeSet(r.GetUint()), confirmed: txn.HomeSet(r.GetUint())}
	w := codec.Writer(slices.Clone(r.GetRemaining()))
	limits, digests := codec.GetList(r, txn.DecodeSeal), c.config.CollectDigests()
	if r.Finish() != nil || len(limits) != len(digests) {
		return codec.ErrCorrupt
	}
	if c.config.Topology.GetLocation(request.From).Region == c.region {
		c.disputedHomes = c.disputedHomes&^previous.confirmed | previous.disputed
	}
	sums := make([]optionalSum, len(limits))
	switchEra := c.config.GetBucketMaps().GetState(c.region).SwitchEra
	for index, limit := range limits {
		// An owner from before the switch may have been dropped since, and a new replica set with an empty digest may have its ID.
		if getLastEraBelow(limit) >= switchEra || GetDigestHome(c.config.Topology, index) == txn.Global {
			sums[index].value, sums[index].isKnown = digests[index].SumBelow(limit)
		}
	}
	codec.PutList(&w, sums, optionalSum.encode)
	c.config.Send(message.Message{To: request.From, Kind: message.DigestReply, Public: w})
	return nil
}
