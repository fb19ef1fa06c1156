package linkproxy

import (
	"slices"

	"github.com/domicile-db/domicile/internal/base/txn"
)

// AddNode gives node the next ID. Its region must be that of an earlier node. It joins each side of
// an active fault that has all of zonePeers.
func (p *Proxy) AddNode(node Node, zonePeers []txn.NodeID) {
	p.mutex.Lock()
	nodes := append(slices.Clip(p.listNodes()), node)
	id := txn.NodeID(len(nodes))
	for i := range p.faults {
		for _, side := range []*[]txn.NodeID{&p.faults[i].SideA, &p.faults[i].SideB} {
			if !slices.ContainsFunc(zonePeers, func(peer txn.NodeID) bool { return !slices.Contains(*side, peer) }) {
				*side = append(slices.Clip(*side), id)
			}
		}
	}
	p.nodes.Store(&nodes)
	p.mutex.Unlock()
	select {
	case p.nodeAdded <- struct{}{}:
	default:
	}
}

func (p *Proxy) listNodes() []Node { return *p.nodes.Load() }
