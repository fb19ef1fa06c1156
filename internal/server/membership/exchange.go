package membership

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"sync"
	"time"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/net/transport"
)

// An exchange is one request and one reply between two processes, on a connection of its own to the peer
// port. Both carry the sender's placements. It reaches spares and removed nodes too, which run no virtual node.

const exchangeTimeout = 3 * time.Second

// Report describes one process.
type Report struct {
	Name string `json:"name"`
	// AppliedVersion is the newest Placement of its region for which it has deleted the files of the
	// virtual nodes that have left.
	AppliedVersion uint32 `json:"applied_version"`
	// Running lists the virtual nodes that have started, and have not stopped.
	Running []VirtualNodeReport `json:"running"`
}

// VirtualNodeReport describes one running virtual node.
type VirtualNodeReport struct {
	Assignment
	// Problem is empty if it has caught up and all its log replicas vote.
	Problem string `json:"problem,omitempty"`
}

// findProblem returns why a is not a complete replica, or "". r is nil for a process that did not answer.
func (r *Report) findProblem(a Assignment) string {
	if r == nil {
		return "its node does not answer"
	}
	for _, running := range r.Running {
		if running.Assignment == a {
			return running.Problem
		}
	}
	return problemNotRunning
}

const problemNotRunning = "it is not running"

type exchangeRequest struct {
	Placements json.RawMessage `json:"placements,omitempty"`
	// Suspend is the argument of Host.Suspend.
	Suspend []Assignment `json:"suspend,omitempty"`
}

type exchangeReply struct {
	Placements json.RawMessage `json:"placements,omitempty"`
	Report     Report          `json:"report"`
}

// exchange returns the Report of member, or nil if it does not answer.
func (c *Coordinator) exchange(ctx context.Context, member Member, suspend []Assignment) *Report {
	if known, isKnown := c.Directory.FindMember(member.ID); isKnown && known.Name == member.Name {
		member = known
	}
	var reply exchangeReply
	err := c.callMember(ctx, member, exchangeRequest{Placements: c.Directory.GetRoutes().Placements, Suspend: suspend}, &reply)
	if err == nil && reply.Report.Name != member.Name {
		err = fmt.Errorf("node %q answered", reply.Report.Name)
	}
	if err == nil {
		err = c.Directory.Merge(reply.Placements, c.isForeign(member))
	}
	if err != nil {
		c.Logger.Debug("a membership exchange failed", "node", member.Name, "error", err)
		return nil
	}
	return &reply.Report
}

// isForeign reports whether member has no authority over this region's placement.
func (c *Coordinator) isForeign(member Member) bool {
	return member.Region != c.Self.Region || member.IsRemoved
}

func (c *Coordinator) callMember(ctx context.Context, member Member, request exchangeRequest, reply *exchangeReply) error {
	ctx, cancel := context.WithTimeout(ctx, exchangeTimeout)
	defer cancel()
	preamble := transport.Preamble{Source: c.Self.ID, Destination: member.ID, ClusterID: c.Directory.GetRoutes().ClusterID}
	return transport.Call(ctx, member.PeerAddress, preamble, c.buildTLSConfig(member), request, reply)
}

// buildTLSConfig returns nil without TLS.
func (c *Coordinator) buildTLSConfig(member Member) *tls.Config {
	if c.NewTLSConfig == nil {
		return nil
	}
	return c.NewTLSConfig(member)
}

// ServeExchange answers a connection whose preamble names no virtual node.
func (c *Coordinator) ServeExchange(connection net.Conn, preamble transport.Preamble) {
	source, isKnown := c.Directory.FindMember(preamble.Source)
	if !isKnown || preamble.Destination != c.Self.ID || connection.SetDeadline(time.Now().Add(exchangeTimeout)) != nil {
		return
	}
	transport.AnswerCall(connection, c.buildTLSConfig(source), func(request exchangeRequest) *exchangeReply { return c.answerExchange(source, request) })
}

func (c *Coordinator) answerExchange(source Member, request exchangeRequest) *exchangeReply {
	if err := c.Directory.Merge(request.Placements, c.isForeign(source)); err != nil {
		if !errors.Is(err, transport.ErrSuperseded) {
			c.Logger.Error("cannot adopt the placements of another node", "node", source.Name, "error", err)
		}
		return nil
	}
	if !c.isForeign(source) && len(request.Suspend) > 0 {
		c.Host.Suspend(request.Suspend)
	}
	// The placements are read last, so they are as new as the report.
	return &exchangeReply{Report: c.Host.BuildReport(), Placements: c.Directory.GetRoutes().Placements}
}

// collectReports exchanges with members concurrently. The result omits those that do not answer.
func (c *Coordinator) collectReports(ctx context.Context, members []Member, suspend []Assignment) map[txn.NodeID]*Report {
	distinct := map[txn.NodeID]Member{}
	for _, member := range members {
		distinct[member.ID] = member
	}
	var mutex sync.Mutex
	var calls sync.WaitGroup
	reports := map[txn.NodeID]*Report{}
	for id, member := range distinct {
		calls.Go(func() {
			if report := c.exchange(ctx, member, suspend); report != nil {
				mutex.Lock()
				defer mutex.Unlock()
				reports[id] = report
			}
		})
	}
	calls.Wait()
	return reports
}
