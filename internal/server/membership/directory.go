package membership

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/domicile-db/domicile/internal/base/filesync"
	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/net/transport"
	"github.com/domicile-db/domicile/internal/server/config"
)

// directoryFileName is a checksummed file that holds a directoryFile.
const directoryFileName = "membership"

type directoryFile struct {
	Format int `json:"format"`
	// Node is the name of the process that owns the data directory.
	Node string `json:"node"`
	// Layout is a hash of what the IDs of the virtual nodes follow from.
	Layout string `json:"layout"`
	// Placements holds those above version 0.
	Placements []*Placement `json:"placements"`
}

// view is one immutable state of a Directory.
type view struct {
	placements []*Placement // by region
	// members has the placements' members and the nodes of the cluster file, whose addresses take precedence.
	members map[MemberKey]Member
	// hosts is indexed by virtual node.
	hosts  map[txn.NodeID]Member
	routes transport.Routes
	// bucketCounts is the result of computeBucketCounts for the own region.
	bucketCounts []int
}

// Directory is the newest Placement of each region that one process knows. It implements
// transport.Directory, and its methods are goroutine-safe.
type Directory struct {
	// Topology has the zone sizes of the placements.
	Topology           *placement.Topology
	cluster            *config.Cluster
	initial            []*Placement
	name, path, layout string
	region             txn.Home
	// Changed is signalled after each adoption.
	Changed chan struct{}

	mutex                   sync.Mutex // serializes adoptions
	clusterID, connectionID transport.ClusterID
	current                 atomic.Pointer[view]
	// isCorrupt keeps the file as it is until Coordinator.VerifyDirectory has finished.
	isCorrupt atomic.Bool
	// foreignCopy is the newest Placement of the own region that Merge has refused, or nil.
	foreignCopy atomic.Pointer[Placement]
}

// OpenDirectory reads or creates the file in the data directory of own.
func OpenDirectory(cluster *config.Cluster, own config.Node) (*Directory, error) {
	topology, err := cluster.BuildTopology()
	if err != nil {
		return nil, err
	}
	d := &Directory{
		Topology: topology, cluster: cluster, initial: buildInitialPlacements(cluster), region: txn.Home(slices.Index(cluster.Regions, own.Region)),
		name: own.Name, path: filepath.Join(own.DataDirectory, directoryFileName), Changed: make(chan struct{}, 1),
	}
	var layout []byte
	for _, index := range cluster.ListInitialHosts() {
		layout = fmt.Appendln(layout, cluster.Nodes[index].Name, cluster.Nodes[index].Region, cluster.Nodes[index].Zone)
	}
	d.layout = filesync.FormatChecksum(layout)
	d.current.Store(d.buildView(d.initial))
	content, err := filesync.ReadChecksummedFile(d.path)
	if errors.Is(err, fs.ErrNotExist) {
		if err := os.MkdirAll(own.DataDirectory, 0o700); err != nil {
			return nil, err
		}
		return d, d.saveFile(nil)
	}
	if errors.Is(err, filesync.ErrChecksum) {
		d.isCorrupt.Store(true)
		return d, nil
	}
	if err != nil {
		return nil, err
	}
	var file directoryFile
	switch err := json.Unmarshal(content, &file); {
	case err != nil:
		return nil, fmt.Errorf("read %s: %w", d.path, err)
	case file.Format != formatVersion:
		return nil, fmt.Errorf("%s has format version %d, and this release reads version %d", d.path, file.Format, formatVersion)
	case file.Node != own.Name:
		return nil, fmt.Errorf("%s belongs to node %s, and this is %s", own.DataDirectory, file.Node, own.Name)
	case file.Layout != d.layout:
		return nil, fmt.Errorf("%s was written for another layout: the nodes without an id, their order and virtual_nodes_per_zone must stay as "+
			"they were at the first start of the cluster, and each added node needs an id", d.path)
	}
	placements, _, err := d.selectNewer(file.Placements)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", d.path, err)
	}
	d.publishPlacements(placements)
	return d, d.CheckIdentity()
}

// CheckIdentity fails if the cluster file contradicts what the known placements say of this process. It would
// otherwise take the virtual nodes of another member, and delete its own files as retired.
func (d *Directory) CheckIdentity() error {
	self, err := NewMember(d.cluster, d.name)
	if err != nil {
		return err
	}
	own := d.GetPlacement(d.region)
	known := cmp.Or(own.FindMemberByName(self.Name), own.FindMember(self.ID))
	for _, p := range d.current.Load().placements {
		known = cmp.Or(known, p.FindMemberByName(self.Name))
	}
	if known != nil && (known.Name != self.Name || known.GetKey() != self.GetKey() || known.Zone != self.Zone) {
		return fmt.Errorf("the cluster file gives node %s id %d in zone %s of region %s, but node %s joined with id %d in zone %s of region %s: "+
			"these cannot change, and a new node needs an unused name and id", self.Name, self.ID, self.Zone, self.Region, known.Name, known.ID, known.Zone, known.Region)
	}
	return nil
}

// DescribeLayout returns a text that differs between two cluster files if they number homes, partitions or virtual nodes differently.
func (d *Directory) DescribeLayout() string {
	return fmt.Sprintf("regions %s, partitions_per_home %d, %d virtual nodes whose hosts have checksum %s",
		strings.Join(d.cluster.Regions, ","), max(d.cluster.PartitionsPerHome, 1), len(d.cluster.ListInitialHosts()), d.layout)
}

// GetRoutes implements transport.Directory.
func (d *Directory) GetRoutes() *transport.Routes { return &d.current.Load().routes }

// SetIDs sets those fields of transport.Routes.
func (d *Directory) SetIDs(clusterID, connectionID transport.ClusterID) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.clusterID, d.connectionID = clusterID, connectionID
	d.current.Store(d.buildView(d.current.Load().placements))
}

// GetPlacement returns the newest known Placement of region.
func (d *Directory) GetPlacement(region txn.Home) *Placement {
	return d.current.Load().placements[region]
}

// FindMember returns a member of any region, or a node of the cluster file that has yet to join.
func (d *Directory) FindMember(key MemberKey) (Member, bool) {
	member, isKnown := d.current.Load().members[key]
	return member, isKnown
}

// FindHost is FindMember for the ID host in the region of virtualNode. Both may come from a connection's preamble.
func (d *Directory) FindHost(host, virtualNode txn.NodeID) (Member, bool) {
	if !d.Topology.HasNode(virtualNode) {
		return Member{}, false
	}
	return d.FindMember(MemberKey{Region: d.cluster.Regions[d.Topology.GetLocation(virtualNode).Region], ID: host})
}

// GetHost returns the member that runs virtualNode, or the zero Member if its region has no such replica set.
func (d *Directory) GetHost(virtualNode txn.NodeID) Member {
	return d.current.Load().hosts[virtualNode]
}

// Merge implements transport.Directory. A placement makes nodes delete their files, so no region takes its
// own from another.
func (d *Directory) Merge(encoded []byte, isForeign bool) error {
	if len(encoded) == 0 || bytes.Equal(encoded, d.GetRoutes().Placements) {
		return nil
	}
	var received []*Placement
	if err := json.Unmarshal(encoded, &received); err != nil {
		return err
	}
	own := d.GetPlacement(d.region)
	index := slices.IndexFunc(received, func(p *Placement) bool { return p != nil && p.Region == own.Region && p.Version > own.Version })
	if !isForeign || index < 0 {
		return d.adoptPlacements(received...)
	}
	if slices.Equal(received[index].Assignments, own.Assignments) {
		// No incarnation is superseded. After a recovery, the sender's mirror may be the only source of that placement.
		return d.adoptPlacements(slices.DeleteFunc(received, func(p *Placement) bool { return p != nil && p.Region == own.Region })...)
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if known := d.foreignCopy.Load(); known == nil || known.Version < received[index].Version {
		d.foreignCopy.Store(received[index])
	}
	return transport.ErrSuperseded
}

// hasMissedMove reports whether another region has shown a move in the own region that d does not have.
func (d *Directory) hasMissedMove() bool {
	own, shown := d.GetPlacement(d.region), d.foreignCopy.Load()
	return shown != nil && shown.Version > own.Version && !slices.Equal(shown.Assignments, own.Assignments)
}

// SumIncarnations returns a number that grows whenever d learns of a move of an initial virtual node in any region. Only those have logs.
func (d *Directory) SumIncarnations() (sum uint64) {
	for region, p := range d.current.Load().placements {
		for _, a := range p.Assignments[:len(d.initial[region].Assignments)] {
			sum += uint64(a.Incarnation)
		}
	}
	return sum
}

// adoptPlacements makes the newer ones durable before anything acts on them.
func (d *Directory) adoptPlacements(received ...*Placement) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	placements, isChanged, err := d.selectNewer(received)
	if err != nil || !isChanged {
		return err
	}
	if !d.isCorrupt.Load() {
		if err := d.saveFile(listChanged(placements)); err != nil {
			return err
		}
	}
	d.publishPlacements(placements)
	select {
	case d.Changed <- struct{}{}:
	default:
	}
	return nil
}

// publishPlacements keeps every virtual node of the routes active in d.Topology. A message that follows placements
// may be delivered as soon as the routes have them.
func (d *Directory) publishPlacements(placements []*Placement) {
	for region := range d.Topology.GetRegions().All() {
		d.Topology.SetZoneSize(region, max(d.Topology.GetZoneSize(region), placements[region].getZoneSize()))
	}
	d.current.Store(d.buildView(placements))
	for region := range d.Topology.GetRegions().All() {
		d.Topology.SetZoneSize(region, placements[region].getZoneSize())
	}
}

func (d *Directory) getBucketCounts() []int { return d.current.Load().bucketCounts }

func (d *Directory) selectNewer(received []*Placement) (placements []*Placement, isChanged bool, err error) {
	placements = slices.Clone(d.current.Load().placements)
	for _, p := range received {
		if p == nil || !slices.Contains(d.cluster.Regions, p.Region) {
			return nil, false, fmt.Errorf("a placement is not of one of the regions %q", d.cluster.Regions)
		}
		if region := slices.Index(d.cluster.Regions, p.Region); p.Version > placements[region].Version {
			if err := p.validate(d.Topology, d.initial[region]); err != nil {
				return nil, false, err
			}
			placements[region], isChanged = p, true
		}
	}
	return placements, isChanged, nil
}

func listChanged(placements []*Placement) []*Placement {
	return slices.DeleteFunc(slices.Clone(placements), func(p *Placement) bool { return p.Version == 0 })
}

func (d *Directory) buildView(placements []*Placement) *view {
	v := &view{placements: placements, members: map[MemberKey]Member{}, routes: transport.Routes{ClusterID: d.clusterID, ConnectionID: d.connectionID}}
	for index := range d.cluster.Nodes {
		member := convertEntry(d.cluster, index)
		v.members[member.GetKey()] = member
	}
	v.bucketCounts = placements[d.region].computeBucketCounts(d.Topology, d.initial[d.region])
	var maxID txn.NodeID
	for _, p := range placements {
		maxID = max(maxID, p.Assignments[len(p.Assignments)-1].VirtualNode)
		for _, member := range p.Members {
			if listed := v.members[member.GetKey()]; listed.Name == member.Name {
				member.PeerAddress = listed.PeerAddress
			}
			v.members[member.GetKey()] = member
		}
	}
	v.routes.ByVirtualNode, v.hosts = make([]transport.Route, maxID), map[txn.NodeID]Member{}
	for _, p := range placements {
		for _, a := range p.Assignments {
			host := v.members[MemberKey{Region: p.Region, ID: a.Host}]
			v.hosts[a.VirtualNode] = host
			v.routes.ByVirtualNode[a.VirtualNode-1] = transport.Route{
				Endpoint: transport.Endpoint{Host: a.Host, Incarnation: a.Incarnation}, Address: host.PeerAddress,
			}
		}
	}
	if changed := listChanged(placements); len(changed) > 0 {
		v.routes.Placements = encodeJSON(changed)
	}
	return v
}

// encodeJSON is for the types of this package, all of which can be encoded.
func encodeJSON(value any) []byte {
	data, err := json.Marshal(value)
	if err != nil {
		panic(err)
	}
	return data
}

func (d *Directory) replaceCorruptFile() error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.isCorrupt.Store(false)
	return d.saveFile(listChanged(d.current.Load().placements))
}

func (d *Directory) saveFile(placements []*Placement) error {
	content := encodeJSON(directoryFile{Format: formatVersion, Node: d.name, Layout: d.layout, Placements: placements})
	return filesync.WriteChecksummedFile(d.path, content)
}
