package membership

import (
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"sync"
	"time"

	"github.com/domicile-db/domicile/internal/base/clusterversion"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/net/transport"
)

// An exchange is one request and one reply between two processes, on a connection of its own to the peer
// port. Both carry the sender's placements. It reaches spares and removed nodes too, which run no virtual node.

const exchangeTimeout = 3 * time.Second

// Report describes one process.
type Report struct {
	Name  string `json:"name"`
	Build Build  `json:"build"`
	// AppliedVersion is the newest Placement of its region for which it has deleted the files of the
	// virtual nodes that have left.
	AppliedVersion uint32 `json:"applied_version"`
	// Running lists the virtual nodes that have started, and have not stopped.
	Running []VirtualNodeReport `json:"running"`
	// IsReserved means that a coordinator is about to suspend some of them.
	IsReserved bool `json:"reserved,omitempty"`
}

// VirtualNodeReport describes one running virtual node.
type VirtualNodeReport struct {
	Assignment
	// Problem is empty if it has caught up and all its log replicas vote.
	Problem string `json:"problem,omitempty"`
	BucketReport
}

// describeVirtualNode returns what r says of a. r is nil for a process that did not answer.
func (r *Report) describeVirtualNode(a Assignment) VirtualNodeReport {
	if r == nil {
		return VirtualNodeReport{Assignment: a, Problem: "its node does not answer"}
	}
	for _, running := range r.Running {
		if running.Assignment == a {
			return running
		}
	}
	return VirtualNodeReport{Assignment: a, Problem: problemNotRunning}
}

// findProblem returns why a is not a complete replica, or "".
func (r *Report) findProblem(a Assignment) string { return r.describeVirtualNode(a).Problem }

const problemNotRunning = "it is not running"

type exchangeRequest struct {
	// ClusterVersion and that of the reply's Report reach the processes that have no other connection.
	ClusterVersion clusterversion.Version `json:"cluster_version"`
	Placements     json.RawMessage        `json:"placements,omitempty"`
	// Moves is the virtual nodes that Step is for.
	Moves []Assignment `json:"moves,omitempty"`
	Step  moveStep     `json:"step,omitempty"`
	// Probe, unless 0, is a member of the same region with which the receiver tries an exchange before it replies.
	Probe txn.NodeID `json:"probe,omitempty"`
}

type exchangeReply struct {
	Placements      json.RawMessage `json:"placements,omitempty"`
	Report          Report          `json:"report"`
	IsProbeAnswered bool            `json:"probe_answered,omitempty"`
}

// exchange adds the placements to request. It returns nil if member does not answer.
func (c *Coordinator) exchange(ctx context.Context, member Member, request exchangeRequest) *exchangeReply {
	if known, isKnown := c.Directory.FindMember(member.GetKey()); isKnown && known.Name == member.Name {
		member = known
	}
	var reply exchangeReply
	request.Placements, request.ClusterVersion = c.Directory.GetRoutes().Placements, clusterversion.GetActive()
	err := c.callMember(ctx, member, request, &reply)
	if err == nil && reply.Report.Name != member.Name {
		err = fmt.Errorf("node %q answered", reply.Report.Name)
	}
	if err == nil {
		c.adoptClusterVersion(reply.Report.Build.ClusterVersion)
		err = c.Directory.Merge(reply.Placements, c.isForeign(member))
	}
	if err != nil {
		c.Logger.Debug("a membership exchange failed", "node", member.Name, "error", err)
		return nil
	}
	return &reply
}

// isForeign reports whether member has no authority over this region's placement.
func (c *Coordinator) isForeign(member Member) bool {
	return member.Region != c.Self.Region || member.IsRemoved
}

func (c *Coordinator) callMember(ctx context.Context, member Member, request exchangeRequest, reply *exchangeReply) error {
	ctx, cancel := context.WithTimeout(ctx, exchangeTimeout)
	defer cancel()
	preamble := transport.Preamble{
		Source: c.Self.ID, SourceVirtualNode: c.Topology.ListRegionNodes(c.Region)[0], Destination: member.ID, ClusterID: c.Directory.GetRoutes().ConnectionID,
	}
	return transport.Call(ctx, member.PeerAddress, preamble, c.buildTLSConfig(member), request, reply)
}

// buildTLSConfig returns nil without TLS.
func (c *Coordinator) buildTLSConfig(member Member) *tls.Config {
	if c.NewTLSConfig == nil {
		return nil
	}
	return c.NewTLSConfig(member)
}

// ServeExchange answers a connection whose preamble names no virtual node as its destination.
func (c *Coordinator) ServeExchange(connection net.Conn, preamble transport.Preamble) {
	source, isKnown := c.Directory.FindHost(preamble.Source, preamble.SourceVirtualNode)
	if !isKnown && c.Topology.HasNode(preamble.SourceVirtualNode) {
		// Another region may have added the node since this process last heard from it.
		source.Region = c.Directory.GetHost(preamble.SourceVirtualNode).Region
		isKnown = c.isForeign(source)
	}
	if !isKnown || preamble.Destination != c.Self.ID || connection.SetDeadline(time.Now().Add(exchangeTimeout)) != nil {
		return
	}
	transport.AnswerCall(connection, c.buildTLSConfig(source), func(request exchangeRequest) *exchangeReply { return c.answerExchange(source, request) })
}

func (c *Coordinator) answerExchange(source Member, request exchangeRequest) *exchangeReply {
	c.adoptClusterVersion(request.ClusterVersion)
	if err := c.Directory.Merge(request.Placements, c.isForeign(source)); err != nil {
		if !errors.Is(err, transport.ErrSuperseded) {
			c.Logger.Error("cannot adopt the placements of another node", "node", source.Name, "error", err)
		}
		return nil
	}
	if !c.isForeign(source) {
		c.applyMoveStep(request.Step, request.Moves)
	}
	isProbeAnswered := !c.isForeign(source) && request.Probe != 0 && c.probeMember(request.Probe)
	report := c.Host.BuildReport()
	report.IsReserved = c.isReserved()
	// The placements are read last, so they are as new as the report.
	return &exchangeReply{IsProbeAnswered: isProbeAnswered, Report: report, Placements: c.Directory.GetRoutes().Placements}
}

// collectReports is collectReplies for callers that need only the reports. request may be nil.
func (c *Coordinator) collectReports(ctx context.Context, members []Member, request *exchangeRequest) map[txn.NodeID]*Report {
	reports := map[txn.NodeID]*Report{}
	for id, reply := range c.collectReplies(ctx, members, *cmp.Or(request, &exchangeRequest{})) {
		reports[id] = &reply.Report
	}
	return reports
}

// collectReplies exchanges concurrently with members, which are of one region. The result omits those that do not answer.
func (c *Coordinator) collectReplies(ctx context.Context, members []Member, request exchangeRequest) map[txn.NodeID]*exchangeReply {
	distinct := map[txn.NodeID]Member{}
	for _, member := range members {
		distinct[member.ID] = member
	}
	var mutex sync.Mutex
	var calls sync.WaitGroup
	replies := map[txn.NodeID]*exchangeReply{}
	for id, member := range distinct {
		calls.Go(func() {
			if reply := c.exchange(ctx, member, request); reply != nil {
				mutex.Lock()
				defer mutex.Unlock()
				replies[id] = reply
			}
		})
	}
	calls.Wait()
	return replies
}
