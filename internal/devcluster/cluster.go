// Package devcluster runs a cluster on loopback, one process per node.
package devcluster
