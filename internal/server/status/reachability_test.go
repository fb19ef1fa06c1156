package status

import (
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
			nodes = append(nodes, Node{zone, region, zone, Report{State: map[rune]State{'+': Ready, '-': Unreachable, 'x': Unavailable}[answer]}})
		}
		require.Equal(t, expected, Summarize("eu-a", nodes, time.Minute).Problems[0])
	}
}
