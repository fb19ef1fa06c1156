package node

import (
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql/eval"
)

// listBucketOwners implements eval.Context.ListBucketOwners.
func (n *node) listBucketOwners() (owners []eval.BucketOwner) {
	current := n.host.directory.GetPlacement(n.topology.GetLocation(n.self).Region)
	for _, member := range current.Members {
		owner := eval.BucketOwner{MapVersion: current.Version, Zone: member.Zone, Name: member.Name, IsLocalZone: member.Zone == n.own.Zone}
		if number, err := n.cluster.FindNode(member.Name); err == nil {
			entry := n.cluster.Nodes[number-1]
			owner.SQLAddress = entry.GetDialAddress(entry.SQLAddress)
		}
		assignments := current.ListAssignments(member.ID)
		for bucket := range txn.Bucket(txn.BucketCount) {
			for _, assignment := range assignments {
				if n.topology.GetBucketOwner(assignment.VirtualNode, bucket) == assignment.VirtualNode {
					owner.Buckets = append(owner.Buckets, bucket)
				}
			}
		}
		if owner.Buckets != nil {
			owners = append(owners, owner)
		}
	}
	return owners
}
