package main

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/workload"
)

func (b *benchFlags) resolveTarget() error {
	b.target.Isolation = strings.ReplaceAll(b.target.Isolation, "-", " ")
	switch {
	case b.configPath != "" && (b.directory != "" || len(b.gateways) > 0):
		return errors.New("--config excludes --dir and --gateway")
	case b.configPath == "" && (b.directory == "") == (len(b.gateways) == 0):
		return errors.New("give either --dir or --gateway, or else --config")
	case b.configPath == "" && b.securityDirectory != "":
		return errors.New("--security-dir needs --config")
	case len(b.gateways) == 0 && (b.target.IsPostgres || len(b.metricsURLs) > 0):
		return errors.New("--postgres and --metrics need --gateway")
	case len(b.gateways) > 0 && len(b.nodeNames) > 0:
		return errors.New("--node needs --dir or --config")
	case !b.target.IsPostgres && (len(b.postmasterPIDs) > 0 || b.target.Isolation != "serializable"):
		return errors.New("--postmaster-pid and --isolation need --postgres")
	}
	resolveGateways := b.parseGateways
	if b.directory != "" {
		resolveGateways = b.readDevCluster
	} else if b.configPath != "" {
		resolveGateways = b.readClusterConfig
	}
	if err := resolveGateways(); err != nil {
		return err
	}
	if b.totalRate != 0 {
		share, err := b.target.ComputeDriverShare()
		if err != nil {
			return err
		}
		b.options.Rate = share * b.totalRate
	}
	return b.resolveRoundTrips()
}

// benchNode is a node of the cluster of --dir or --config.
type benchNode struct{ name, region, gatewayURL string }

// addNodes adds the gateways that this driver uses, and returns the names of the nodes that it monitors.
func (b *benchFlags) addNodes(nodes []benchNode) (monitoredNames []string, err error) {
	for _, name := range b.nodeNames {
		if !slices.ContainsFunc(nodes, func(node benchNode) bool { return node.name == name && node.region == b.target.DriverRegion }) {
			return nil, fmt.Errorf("--node %q is no node of region %s", name, b.target.DriverRegion)
		}
	}
	for _, node := range nodes {
		isDriven, isNamed := b.target.DriverRegion == "" || node.region == b.target.DriverRegion, slices.Contains(b.nodeNames, node.name)
		if !isDriven || isNamed || len(b.nodeNames) == 0 {
			b.addGateway(node.region, node.gatewayURL)
		}
		// Without --node, every driver would read the same figures.
		if isNamed || isDriven && len(b.nodeNames) == 0 && b.target.DriverIndex == 0 {
			monitoredNames = append(monitoredNames, node.name)
		}
	}
	return monitoredNames, nil
}

func (b *benchFlags) addGateway(regionName, url string) {
	index := slices.IndexFunc(b.target.Regions, func(region workload.Region) bool { return region.Name == regionName })
	if index < 0 {
		index = len(b.target.Regions)
		b.target.Regions = append(b.target.Regions, workload.Region{Name: regionName})
	}
	b.target.Regions[index].GatewayURLs = append(b.target.Regions[index].GatewayURLs, url)
}

func (b *benchFlags) readDevCluster() error {
	manifest, err := devcluster.ReadManifest(b.directory)
	if err != nil {
		return err
	}
	var nodes []benchNode
	for _, node := range manifest.Nodes {
		nodes = append(nodes, benchNode{node.Name, node.Region, node.SQLURL})
	}
	monitoredNames, err := b.addNodes(nodes)
	if err != nil {
		return err
	}
	// A restart changes a node's PID, so each sample reads the manifest again.
	b.options.ListServers = func() ([]workload.Server, error) {
		current, err := devcluster.ReadManifest(b.directory)
		if err != nil {
			return nil, err
		}
		var servers []workload.Server
		for _, node := range current.Nodes {
			if slices.Contains(monitoredNames, node.Name) {
				servers = append(servers, workload.Server{Name: node.Name, PID: node.PID, MetricsURL: node.HTTPURL + "/metrics"})
			}
		}
		return servers, nil
	}
	cluster, err := devcluster.Open(b.directory, devcluster.Options{})
	if errors.Is(err, devcluster.ErrNoCluster) && b.rttProfile != "" {
		return nil // The directory has only a manifest.
	} else if err != nil {
		return err
	}
	client, err := cluster.NewHTTPClient()
	if err != nil {
		return err
	}
	b.options.MetricsTransport, b.rttProfile = client.Transport, cmp.Or(b.rttProfile, string(cluster.GetSettings().RTT))
	return nil
}

func (b *benchFlags) parseGateways() error {
	for i, gateway := range b.gateways {
		regionName, url, _ := strings.Cut(gateway, "=")
		if url == "" || strings.Contains(regionName, ":") {
			// The value is not quoted, since a URL may hold a password.
			return fmt.Errorf("--gateway number %d is not of the form REGION=URL", i+1)
		}
		b.addGateway(regionName, url)
	}
	var servers []workload.Server
	for _, url := range b.metricsURLs {
		base := strings.TrimSuffix(strings.TrimSuffix(url, "/"), "/metrics")
		servers = append(servers, workload.Server{Name: base, MetricsURL: base + "/metrics"})
	}
	for _, pid := range b.postmasterPIDs {
		servers = append(servers, workload.Server{Name: fmt.Sprintf("postgres-%d", pid), PID: pid})
	}
	b.options.ListServers = func() ([]workload.Server, error) { return servers, nil }
	if b.rttProfile == "" {
		b.rttProfile = string(devcluster.RTTZalenta)
		if b.target.IsPostgres {
			b.rttProfile = string(devcluster.RTTNone)
		}
	}
	return nil
}

func (b *benchFlags) resolveRoundTrips() error {
	if uniform, err := time.ParseDuration(b.rttProfile); err == nil && uniform >= 0 {
		b.target.GetRoundTrip = func(string, string) time.Duration { return uniform }
		return nil
	}
	roundTrips := map[[2]string]time.Duration{}
	for _, from := range b.target.Regions {
		for _, to := range b.target.Regions {
			roundTrip, err := devcluster.RTTProfile(b.rttProfile).GetRoundTrip(from.Name, to.Name)
			if err != nil {
				return err
			}
			roundTrips[[2]string{from.Name, to.Name}] = roundTrip
		}
	}
	b.target.GetRoundTrip = func(from, to string) time.Duration { return roundTrips[[2]string{from, to}] }
	return nil
}
