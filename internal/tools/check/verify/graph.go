package verify

import (
	"slices"
)

// dependency is the reason why one transaction precedes another in every serial order.
type dependency string

const (
	writeWrite   dependency = "write-write"
	writeRead    dependency = "write-read"
	readWrite    dependency = "read-write"
	sessionOrder dependency = "session order"
)

type edge struct {
	from, to int
	reason   dependency
	key      string
}

// graph holds the outgoing edges of each operation, by index.
type graph [][]edge

func (g graph) addEdge(from, to int, reason dependency, key string) {
	if from != to {
		g[from] = append(g[from], edge{from, to, reason, key})
	}
}

// findCycle returns a cycle, or nil if g has none. The cycle is the shortest through its first node.
func (g graph) findCycle() []edge {
	node, isFound := g.findNodeOnCycle()
	if !isFound {
		return nil
	}
	incoming := map[int]edge{}
	for queue := []int{node}; ; queue = queue[1:] {
		for _, e := range g[queue[0]] {
			if e.to == node {
				cycle := []edge{e}
				for ; e.from != node; cycle = append(cycle, e) {
					e = incoming[e.from]
				}
				slices.Reverse(cycle)
				return cycle
			}
			if _, isReached := incoming[e.to]; !isReached {
				incoming[e.to], queue = e, append(queue, e.to)
			}
		}
	}
}

// findNodeOnCycle searches depth first for an edge to a node on the current path.
func (g graph) findNodeOnCycle() (int, bool) {
	isOnPath, nextEdge := make([]bool, len(g)), make([]int, len(g))
	for root := range g {
		for path := []int{root}; len(path) > 0; {
			node := path[len(path)-1]
			if isOnPath[node] = nextEdge[node] < len(g[node]); !isOnPath[node] {
				path = path[:len(path)-1]
				continue
			}
			successor := g[node][nextEdge[node]].to
			if isOnPath[successor] {
				return successor, true
			}
			nextEdge[node]++
			path = append(path, successor)
		}
	}
	return 0, false
}
