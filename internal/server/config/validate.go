package config

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"net"
	"regexp"
	"slices"
	"strconv"

	"github.com/domicile-db/domicile/internal/base/txn"
)

const (
	// MaxPartitionsPerHome bounds Cluster.PartitionsPerHome. Partition numbers are one byte.
	MaxPartitionsPerHome = 64
	// MaxNodeCount bounds Cluster.Nodes. Node IDs are two bytes, and 0 means no node.
	MaxNodeCount = math.MaxUint16
)

// Names appear in file names, metric labels and references, so they need no quoting anywhere.
var namePattern = regexp.MustCompile(`^[a-z][a-z0-9_-]{0,62}$`)

// MinMemoryMiB is the lowest Cluster.MemoryMiB.
const MinMemoryMiB = 128

// Validate returns an error that names the first invalid key of c.
func (c *Cluster) Validate() error {
	if err := validateVersion(c.Version); err != nil {
		return err
	}
	if err := ValidateRegionNames(c.Regions); err != nil {
		return fmt.Errorf("regions: %w", err)
	}
	switch {
	case c.PartitionsPerHome < 0 || c.PartitionsPerHome > MaxPartitionsPerHome:
		return fmt.Errorf("partitions_per_home is %d, expected 1 to %d", c.PartitionsPerHome, MaxPartitionsPerHome)
	case c.IdempotencyKeyLifetimeS < 0:
		return fmt.Errorf("idempotency_key_lifetime_s is %d, expected a positive number", c.IdempotencyKeyLifetimeS)
	case c.ConnectionDrainS < 0:
		return fmt.Errorf("connection_drain_s is %d, expected a positive number", c.ConnectionDrainS)
	case c.CheckpointIntervalMS < 0:
		return fmt.Errorf("checkpoint_interval_ms is %d, expected a positive number", c.CheckpointIntervalMS)
	case c.LogRetentionS < 0:
		return fmt.Errorf("log_retention_s is %d, expected a positive number", c.LogRetentionS)
	case c.PurgeDeadlineS != 0 && c.PurgeDeadlineS < MinPurgeDeadlineS:
		return fmt.Errorf("purge_deadline_s is %d, expected at least %d", c.PurgeDeadlineS, MinPurgeDeadlineS)
	case c.LogRetentionMiB < 0:
		return fmt.Errorf("log_retention_mib is %d, expected a positive number", c.LogRetentionMiB)
	case c.MemoryMiB != 0 && c.MemoryMiB < MinMemoryMiB:
		return fmt.Errorf("memory_mib is %d, expected at least %d", c.MemoryMiB, MinMemoryMiB)
	case c.ChangeRetentionMiB < 0:
		return fmt.Errorf("change_retention_mib is %d, expected a positive number", c.ChangeRetentionMiB)
	case c.RegionRetentionMiB < 0:
		return fmt.Errorf("region_retention_mib is %d, expected a positive number", c.RegionRetentionMiB)
	case len(c.Nodes) > MaxNodeCount:
		return fmt.Errorf("nodes has %d entries, the limit is %d", len(c.Nodes), MaxNodeCount)
	}
	if err := cmp.Or(c.validateNodes(), c.validateBackupDirectories()); err != nil {
		return err
	}
	if err := c.validateVirtualNodes(); err != nil {
		return err
	}
	_, err := c.BuildTopology()
	return err
}

// ValidateRegionNames checks that names can be the region list of a cluster.
func ValidateRegionNames(names []string) error {
	if len(names) == 0 || len(names) > txn.MaxRegionCount {
		return fmt.Errorf("found %d regions, expected 1 to %d", len(names), txn.MaxRegionCount)
	}
	for i, name := range names {
		if err := ValidateName(name); err != nil {
			return err
		}
		if name == "world" || name == "global" {
			return fmt.Errorf("region name %q is reserved", name)
		}
		if slices.Contains(names[:i], name) {
			return fmt.Errorf("duplicate region %q", name)
		}
	}
	return nil
}

func validateVersion(version int) error {
	if version != FormatVersion {
		return fmt.Errorf("version is %d, this release reads version %d", version, FormatVersion)
	}
	return nil
}

// ValidateName checks the name of a region, a zone or a node.
func ValidateName(name string) error {
	if !namePattern.MatchString(name) {
		return fmt.Errorf("invalid name %q: expected a lowercase letter, then at most 62 lowercase letters, digits, '-' or '_'", name)
	}
	return nil
}

func (c *Cluster) validateNodes() error {
	// Both maps hold the key at which a value first appeared.
	names, addresses := map[string]string{}, map[string]string{}
	for i, node := range c.Nodes {
		prefix := fmt.Sprintf("nodes[%d].", i)
		if err := ValidateName(node.Name); err != nil {
			return fmt.Errorf("%sname: %w", prefix, err)
		}
		if firstKey, found := names[node.Name]; found {
			return fmt.Errorf("%sname: %q duplicates %s", prefix, node.Name, firstKey)
		}
		names[node.Name] = prefix + "name"
		if err := ValidateName(node.Zone); err != nil {
			return fmt.Errorf("%szone: %w", prefix, err)
		}
		if node.DataDirectory == "" {
			return fmt.Errorf("%sdata_dir is missing", prefix)
		}
		if err := node.validateAddresses(prefix, addresses); err != nil {
			return err
		}
	}
	return nil
}

// validateAddresses checks n's addresses, and records them in firstKeys, which maps each address seen
// so far to its key.
func (n Node) validateAddresses(prefix string, firstKeys map[string]string) error {
	type field struct{ key, address string }
	fields := []field{{"peer_address", n.PeerAddress}, {"sql_address", n.SQLAddress}, {"http_address", n.HTTPAddress}}
	if n.PeerListenAddress != "" && n.PeerListenAddress != n.PeerAddress {
		fields = append(fields, field{"peer_listen_address", n.PeerListenAddress})
	}
	for _, f := range fields {
		key := prefix + f.key
		host, err := parseHost(f.address)
		if err != nil {
			return fmt.Errorf("%s: invalid address %q: %w", key, f.address, err)
		}
		identity := f.address
		if isWildcardHost(host) {
			if f.key == "peer_address" {
				return fmt.Errorf("%s: other nodes cannot dial the wildcard address %q; use it as peer_listen_address", key, f.address)
			}
			// Nodes on different machines may all bind the same wildcard address.
			identity = prefix + f.address
		}
		if firstKey, found := firstKeys[identity]; found {
			return fmt.Errorf("%s: %q duplicates %s", key, f.address, firstKey)
		}
		firstKeys[identity] = key
	}
	return nil
}

func parseHost(address string) (string, error) {
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return "", errors.New("expected host:port")
	}
	if number, err := strconv.ParseUint(port, 10, 16); err != nil || number == 0 {
		return "", errors.New("expected a port from 1 to 65535")
	}
	return host, nil
}
