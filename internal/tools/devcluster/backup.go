package devcluster

import "github.com/domicile-db/domicile/internal/server/backup/coordinator"

// ListBackupNodes returns the nodes as a backup or a restore reaches them.
func (m *Manifest) ListBackupNodes() (nodes []coordinator.Node) {
	for _, node := range m.Nodes {
		nodes = append(nodes, coordinator.Node{Name: node.Name, Region: node.Region, Zone: node.Zone, ConnectionString: node.SQLURL})
	}
	return nodes
}
