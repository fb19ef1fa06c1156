package status

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestFirstProblemNamesTheRegionThatIsCutOffOrLacksAQuorum(t *testing.T) {
	// Each key has one character for each zone of eu, us and in, which is "-" if its node does not answer, and "x" if it is unavailable.
	for answers, expected := range map[string]string{
		"+++------": "eu: cut off from a majority of the regions, unless all nodes of us, in are down",
		"++++++---": "in: down, or cut off from eu-a",
		"+++--++++": "us: no quorum for some of its rows or logs, since their nodes in two zones give no answer to eu-a",
		"+--------": "eu-a: this node reaches no other zone, so it cannot tell the state of any region. Ask a node of another zone",
		"+++x-x+++": "us: no quorum for some of its rows or logs, since their nodes in two zones are unavailable",
		"+++-++-++": "us-a, in-a: no answer to eu-a",
	} {
		var nodes []Node
		for i, answer := range answers {
			region := []string{"eu", "us", "in"}[i/3]
			zone := region + "-" + "abc"[i%3:][:1]
			nodes = append(nodes, Node{Name: zone, Region: region, Zone: zone, Report: Report{State: map[rune]State{'+': Ready, '-': Unreachable, 'x': Unavailable}[answer]}})
		}
		require.Equal(t, expected, Summarize("eu-a", nodes, time.Minute).Problems[0])
	}
}

func buildNode(name string, state State) Node {
	return Node{Name: name, Region: name[:2], Zone: name[:4], Report: Report{State: state, Problem: string(state), Links: []Link{{Home: "eu", IsCurrent: state == Ready}}}}
}

func TestUnusedReplicaSetIsNoLossOfQuorum(t *testing.T) {
	for _, isUnused := range []bool{true, false} {
		var nodes []Node
		for _, zone := range []string{"eu-a", "eu-b", "eu-c"} {
			added := buildNode(zone+"-1/4", Unavailable)
			added.IsUnused = isUnused
			nodes = append(nodes, buildNode(zone+"-1", Ready), added)
		}
		cluster := Summarize("eu-a-1", nodes, time.Minute)
		require.Equal(t, !isUnused, strings.Contains(cluster.Problems[0], "no quorum"))
		require.Equal(t, isUnused, cluster.Regions[0].Links[0].IsCurrent)
		require.False(t, cluster.IsHealthy)
	}
}

func TestOnlyRegionWithTwoSilentZonesMayLackAQuorum(t *testing.T) {
	nodes := []Node{buildNode("eu-a-1", Unavailable), buildNode("eu-b-1", Unreachable), buildNode("eu-c-1", Unreachable)}
	require.Contains(t, Summarize("eu-a-1", nodes, time.Minute).Problems, "eu: no quorum, unless its other two zones reach each other")
}

func TestSilentRegionWithACurrentLogIsNotCalledDown(t *testing.T) {
	nodes := []Node{buildNode("eu-a-1", Ready), buildNode("us-a-1", Ready), buildNode("br-a-1", Unreachable)}
	nodes[0].Links = []Link{{Home: "br", IsCurrent: true, IsCut: true}}
	require.Equal(t, "br: no answer to eu-a-1, but its log is current there", Summarize("eu-a-1", nodes, time.Minute).Problems[0])
}
