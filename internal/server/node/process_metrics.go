package node

import "math"

// Only the registry of the primary virtual node is served. The metrics that alerts and procedures rely on must cover all.

// combineOverNodes returns a function that merges the results of read for all virtual nodes. It gives NaN while one is starting.
func (h *host) combineOverNodes(merge func(a, b float64) float64, read func(*node) float64) func() float64 {
	return func() (result float64) {
		for i, n := range h.listNodes() {
			switch {
			case !n.isAssembled.Load():
				return math.NaN()
			case i == 0:
				result = read(n)
			default:
				result = merge(result, read(n))
			}
		}
		return result
	}
}

func (h *host) sumOverNodes(read func(*node) float64) func() float64 {
	return h.combineOverNodes(func(a, b float64) float64 { return a + b }, read)
}
