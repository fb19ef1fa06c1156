// Package fault draws a schedule of faults from a seed, and applies it to a local cluster.
package fault

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/domicile-db/domicile/internal/tools/devcluster"
)

const (
	// MinDuration is the shortest time that a fault lasts.
	MinDuration = 500 * time.Millisecond
	// DefaultMaxDuration exceeds every failure detector's timeout, and the statement timeout.
	DefaultMaxDuration = 6 * time.Second
	minGap, maxGap     = 200 * time.Millisecond, 3 * time.Second
)

// Fault is one entry of a schedule.
type Fault struct {
	Description string
	// Gap is the time without a fault before this one, and Duration the least time that it lasts.
	Gap, Duration time.Duration
	// Impaired selects the nodes that need not serve while the fault lasts. Every region keeps its own
	// rows available unless two of its zones have such a node.
	Impaired []string
	// Isolated names the regions that need not reach other regions while the fault lasts.
	Isolated []string
	// DamagesDisk is set if the node must have recovered before the next fault, which might otherwise
	// destroy a second copy of the same data.
	DamagesDisk bool
	// StopsNodes is set if the nodes of Impaired may shut down by themselves, and so end sessions with 57P01.
	StopsNodes bool
	// MustSettle is set if the fault takes one region from a cluster that has recovered from all earlier
	// ones. The majority must then settle every transaction that was in flight.
	MustSettle bool
	// Inject starts the fault, and Repair ends it.
	Inject, Repair Action
	// RestoreFiles, unless nil, undoes the damage that no node has noticed, so that the files of the stopped
	// cluster can be decoded and searched.
	RestoreFiles func() error
}

// Action changes a cluster.
type Action func(context.Context, *devcluster.Cluster) error

// ListKinds returns the names of all kinds of fault.
func ListKinds() (names []string) {
	for _, k := range kinds {
		names = append(names, k.name)
	}
	return names
}

// ValidateKinds fails if a name is not a kind of fault.
func ValidateKinds(names []string) error {
	for _, name := range names {
		if !slices.Contains(ListKinds(), name) {
			return fmt.Errorf("unknown fault %q, expected any of %s", name, strings.Join(ListKinds(), ", "))
		}
	}
	return nil
}

// BuildSchedule returns faults that last at least duration in all, and each less than maxDuration.
// It takes kindNames in a random order
// and then starts again, so that even a short schedule has many kinds. nodes span two regions or more.
func BuildSchedule(seed uint64, kindNames []string, nodes []devcluster.Node, duration, maxDuration time.Duration) []Fault {
	random := rand.New(rand.NewPCG(seed, 0))
	selected := slices.DeleteFunc(slices.Clone(kinds), func(k kind) bool { return !slices.Contains(kindNames, k.name) })
	var schedule []Fault
	for duration > 0 && len(selected) > 0 {
		index := len(schedule) % len(selected)
		if index == 0 {
			random.Shuffle(len(selected), func(i, j int) { selected[i], selected[j] = selected[j], selected[i] })
		}
		f := selected[index].build(newTargets(random, nodes))
		f.Gap, f.Duration = drawDuration(random, minGap, maxGap), drawDuration(random, MinDuration, maxDuration)
		schedule, duration = append(schedule, f), duration-f.Gap-f.Duration
	}
	return schedule
}

func drawDuration(random *rand.Rand, lowest, highest time.Duration) time.Duration {
	return (lowest + time.Duration(random.Int64N(int64(highest-lowest)))).Round(time.Millisecond)
}

// targets is the random choices that a fault is built from.
type targets struct {
	random *rand.Rand
	// sibling is in another zone of node's region, and foreign in another region.
	node, sibling, foreign devcluster.Node
	regions                []string
	nodes                  []devcluster.Node
}

func newTargets(random *rand.Rand, nodes []devcluster.Node) targets {
	choose := func(isEligible func(devcluster.Node) bool) devcluster.Node {
		for {
			if node := nodes[random.IntN(len(nodes))]; isEligible(node) {
				return node
			}
		}
	}
	t := targets{random: random, nodes: nodes, regions: (&devcluster.Manifest{Nodes: nodes}).ListRegions()}
	t.node = choose(func(devcluster.Node) bool { return true })
	t.sibling = choose(func(n devcluster.Node) bool { return n.Region == t.node.Region && n.Zone != t.node.Zone })
	t.foreign = choose(func(n devcluster.Node) bool { return n.Region != t.node.Region })
	return t
}

// chooseScope returns the selector of t.node, of its zone or of its region.
func (t targets) chooseScope() string {
	return []string{t.node.Name, t.node.Zone, t.node.Region}[t.random.IntN(3)]
}
