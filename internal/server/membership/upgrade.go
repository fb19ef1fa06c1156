package membership

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"net/http"
	"slices"
	"strings"
	"sync"

	"github.com/domicile-db/domicile/internal/base/clusterversion"
)

// UpgradePath is where the HTTP port of a node serves the UpgradeStatus, and takes a Finalization.
const UpgradePath = "/upgrade"

// Build is what a process says of its release.
type Build struct {
	Release string `json:"release"`
	// ClusterVersion is the one that the process has stored, and writes.
	ClusterVersion    clusterversion.Version `json:"cluster_version"`
	SupportedVersions clusterversion.Range   `json:"supported_versions"`
	// MinProgramVersion is the catalog.ReadMinProgramVersion that the process knows.
	MinProgramVersion clusterversion.Version `json:"min_program_version,omitempty"`
	// NeededProgramVersion is the lowest version of a program that the process may still execute, or 0 if that is unknown.
	NeededProgramVersion clusterversion.Version `json:"needed_program_version,omitempty"`
	// Origin is that of the data directory, or "" for clusterversion.OriginVersion4.
	Origin clusterversion.Origin `json:"origin,omitempty"`
}

// MemberBuild is a member with its Build, which is nil if it does not answer.
type MemberBuild struct {
	Name  string `json:"name"`
	Build *Build `json:"build"`
}

// UpgradeStatus lists the members of all regions, spares included.
type UpgradeStatus struct {
	Members []MemberBuild `json:"members"`
}

// Finalization asks for the highest of MinVersion and the versions that any member supports.
type Finalization struct {
	MinVersion clusterversion.Version `json:"min_version"`
}

// FindVersions returns the cluster's version, and the highest one that any member supports.
func (s *UpgradeStatus) FindVersions() (current, highest clusterversion.Version) {
	for _, member := range s.Members {
		if build := member.Build; build != nil {
			current, highest = max(current, build.ClusterVersion), max(highest, build.SupportedVersions.Max)
		}
	}
	return current, highest
}

// FindProgramVersions returns the highest Build.MinProgramVersion, and the lowest Build.NeededProgramVersion, which is 0 if a member does not answer.
func (s *UpgradeStatus) FindProgramVersions() (recorded, needed clusterversion.Version) {
	needed = math.MaxUint8
	for _, member := range s.Members {
		build := cmp.Or(member.Build, &Build{})
		recorded, needed = max(recorded, build.MinProgramVersion), min(needed, build.NeededProgramVersion)
	}
	return recorded, needed
}

// CheckSupport fails unless every member has shown that it supports version.
func (s *UpgradeStatus) CheckSupport(version clusterversion.Version) error {
	var silent, outdated, obstacles []string
	for _, member := range s.Members {
		if member.Build == nil {
			silent = append(silent, member.Name)
		} else if !member.Build.SupportedVersions.Contains(version) {
			outdated = append(outdated, member.Name)
		}
	}
	if outdated != nil {
		obstacles = append(obstacles, "an earlier release runs on "+strings.Join(outdated, ", "))
	}
	if silent != nil {
		obstacles = append(obstacles, "no answer from "+strings.Join(silent, ", "))
	}
	if obstacles != nil {
		return fmt.Errorf("cluster version %d needs every member: %s", version, strings.Join(obstacles, "; "))
	}
	return nil
}

// RegisterUpgradeHandlers adds UpgradePath to mux. raiseVersion commits a version in the global log.
func (c *Coordinator) RegisterUpgradeHandlers(mux *http.ServeMux, raiseVersion func(clusterversion.Version) error) {
	// After a Finalization, the exchanges of serveStatus also bring the version to every member.
	serveStatus := func(w http.ResponseWriter, r *http.Request) { serveJSON(w, c.collectBuilds(r.Context())) }
	mux.HandleFunc("GET "+UpgradePath, serveStatus)
	mux.HandleFunc("POST "+UpgradePath, newPostHandler(func(ctx context.Context, request Finalization) error {
		return c.FinalizeUpgrade(ctx, request, raiseVersion)
	}, serveStatus))
}

// FinalizeUpgrade raises the cluster version if every member supports the new one. It can be repeated after any error.
//
// A member may go back, or join, between its answer and the commit. It then stops when it learns of the version, which precedes
// all data of that: see package transport.
func (c *Coordinator) FinalizeUpgrade(ctx context.Context, request Finalization, raiseVersion func(clusterversion.Version) error) error {
	status := c.collectBuilds(ctx)
	current, highest := status.FindVersions()
	version := max(highest, request.MinVersion)
	if err := status.CheckSupport(version); err != nil && version > current {
		return err
	} else if version == clusterversion.First {
		return nil
	}
	// Even if the members have version, a recovery may have lost its row.
	if err := raiseVersion(version); err != nil {
		return fmt.Errorf("commit cluster version %d: %w", version, err)
	}
	c.adoptClusterVersion(version)
	return nil
}

// FindNeededProgramVersion returns the lowest version of a program that any member may still execute, or 0. So that only one
// member asks all others, it also returns 0 unless ownName is the first member.
func (c *Coordinator) FindNeededProgramVersion(ctx context.Context, ownName string) clusterversion.Version {
	if members := c.listClusterMembers(); len(members) == 0 || members[0].Name != ownName {
		return 0
	}
	_, needed := c.collectBuilds(ctx).FindProgramVersions()
	return needed
}

// DetectVersion4Release reports whether the release whose highest cluster version is 4 has run on a member. It fails unless one
// such member or a majority of all answers. If all that answer started on empty disks, it assumes so.
func (c *Coordinator) DetectVersion4Release(ctx context.Context) (bool, error) {
	members, answerCount, hasVersion3Origin := c.collectBuilds(ctx).Members, 0, false
	for _, member := range members {
		if member.Build == nil {
			continue
		}
		if answerCount++; member.Build.Origin == "" {
			return true, nil
		}
		hasVersion3Origin = hasVersion3Origin || member.Build.Origin == clusterversion.OriginVersion3
	}
	if 2*answerCount <= len(members) {
		return false, fmt.Errorf("%d of %d members have answered, expected a majority", answerCount, len(members))
	}
	return !hasVersion3Origin, nil
}

// collectBuilds exchanges with every member, including those that it learns of from the replies.
func (c *Coordinator) collectBuilds(ctx context.Context) *UpgradeStatus {
	for {
		members := c.listClusterMembers()
		status := &UpgradeStatus{Members: make([]MemberBuild, len(members))}
		var calls sync.WaitGroup
		for index, member := range members {
			status.Members[index].Name = member.Name
			calls.Go(func() {
				if reply := c.exchange(ctx, member, exchangeRequest{}); reply != nil {
					status.Members[index].Build = &reply.Report.Build
				}
			})
		}
		calls.Wait()
		if slices.EqualFunc(members, c.listClusterMembers(), func(a, b Member) bool { return a.GetKey() == b.GetKey() }) {
			return status
		}
	}
}

func (c *Coordinator) listClusterMembers() (members []Member) {
	for _, p := range c.Directory.current.Load().placements {
		members = append(members, p.Members...)
	}
	return slices.DeleteFunc(members, func(m Member) bool { return m.IsRemoved })
}

func (c *Coordinator) adoptClusterVersion(version clusterversion.Version) {
	if c.AdoptClusterVersion != nil {
		c.AdoptClusterVersion(version)
	}
}
