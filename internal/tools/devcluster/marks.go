package devcluster

import (
	"errors"

	"github.com/domicile-db/domicile/internal/server/config"
	"github.com/domicile-db/domicile/internal/server/membership"
)

// PowerOff kills the nodes of selector and deletes their marks, so that they next start as after a reboot.
func (c *Cluster) PowerOff(selector string) ([]string, error) {
	nodes, err := c.selectNodes(selector)
	if err != nil {
		return nil, err
	}
	names, err := c.Kill(selector)
	return names, errors.Join(err, removeMarks(nodes))
}

// removeMarks deletes the marks of stopped nodes. It skips a node whose port is in use, because that mark
// belongs to the cluster that has the port now.
func removeMarks(nodes []config.Node) (err error) {
	for _, node := range nodes {
		if checkAddresses(node.GetPeerListenAddress()) == nil {
			err = errors.Join(err, membership.RemoveMarks(node))
		}
	}
	return err
}
