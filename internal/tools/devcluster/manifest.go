package devcluster

import (
	"fmt"
	"slices"
	"strings"
)

// Manifest is the content of cluster.json, through which clients find the nodes.
type Manifest struct {
	Nodes []Node `json:"nodes"`
}

// Node is one entry of a Manifest. Its paths are absolute.
type Node struct {
	Name          string `json:"name"`   // for example eu-a-1
	Region        string `json:"region"` // for example eu
	Zone          string `json:"zone"`   // for example eu-a
	SQLURL        string `json:"sql_url"`
	HTTPURL       string `json:"http_url"`
	DataDirectory string `json:"data_dir"`
	LogFile       string `json:"log_file"`
	// PID is 0 if the node is not running.
	PID int `json:"pid"`
}

// ReadManifest reads cluster.json in the cluster's directory.
func ReadManifest(directory string) (*Manifest, error) {
	var manifest Manifest
	if err := readClusterFile(directory, manifestFileName, &manifest); err != nil {
		return nil, err
	}
	return &manifest, nil
}

// ListRegions returns the region names, in the order of their home IDs.
func (m *Manifest) ListRegions() []string {
	var regions []string
	for _, node := range m.Nodes {
		if !slices.Contains(regions, node.Region) {
			regions = append(regions, node.Region)
		}
	}
	return regions
}

// SelectNodes returns the nodes that selector names: a region (eu), a zone (eu-a) or a node (eu-a-1).
func (m *Manifest) SelectNodes(selector string) ([]Node, error) {
	var selected []Node
	for _, node := range m.Nodes {
		if selector == node.Region || selector == node.Zone || selector == node.Name {
			selected = append(selected, node)
		}
	}
	if len(selected) == 0 {
		return nil, fmt.Errorf("no region, zone or node is named %q (the regions are %s)", selector, strings.Join(m.ListRegions(), ", "))
	}
	return selected, nil
}
