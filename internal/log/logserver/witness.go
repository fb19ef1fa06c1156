package logserver

import (
	"fmt"
	"slices"
	"time"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/log/raftlog"
)

// A witness is a node of another region that records the promises of this node's replicas. It exposes
// an old disk even if the peers that knew better have old disks too.

// promiseReportInterval leaves time for several reports while a replica verifies its disk.
const promiseReportInterval = 200 * time.Millisecond

// listWitnesses returns one node of each region other than that of node.
func listWitnesses(topology *placement.Topology, node txn.NodeID) []txn.NodeID {
	location := topology.GetLocation(node)
	var witnesses []txn.NodeID
	for region := range topology.GetRegions().Without(location.Region).All() {
		nodes := topology.ListInitialZoneNodes(region, location.Zone)
		witnesses = append(witnesses, nodes[location.Index%len(nodes)])
	}
	return witnesses
}

type groupPromise struct {
	group   raftlog.GroupID
	promise raftlog.Promise
}

func encodePromises(promises []groupPromise) []byte {
	var w codec.Writer
	codec.PutList(&w, promises, func(item groupPromise, w *codec.Writer) {
		w.PutUint(uint64(item.group))
		item.promise.Encode(w)
	})
	return w
}

func decodePromises(m message.Message) ([]groupPromise, error) {
	r := codec.NewReader(m.Public)
	promises := codec.GetList(&r, func(r *codec.Reader) groupPromise {
		return groupPromise{group: raftlog.GroupID(r.GetUint()), promise: raftlog.DecodePromise(r)}
	})
	return promises, r.Finish()
}

// reportPromises reports periodically, and at once after an idle interval. Otherwise a disk that is hours
// old would go unrecognized if its only later promise was made in the last interval.
func (s *Server) reportPromises(now txn.Time) {
	isIdle := !slices.ContainsFunc(s.replicas, func(r *replica) bool { return !r.isPromiseIdle })
	isUrgent := isIdle && slices.ContainsFunc(s.replicas, func(r *replica) bool { return r.log.GetPromise() != r.reportedPromise })
	if !isUrgent && !now.HasReachedMultiple(s.promisesReportedAt, promiseReportInterval) {
		return
	}
	s.promisesReportedAt = now
	if len(s.replicas) == 0 {
		return
	}
	promises := make([]groupPromise, len(s.replicas))
	for i, r := range s.replicas {
		promise := r.log.GetPromise()
		r.reportedPromise, r.isPromiseIdle = promise, promise == r.reportedPromise
		promises[i] = groupPromise{group: r.id, promise: promise}
	}
	payload := encodePromises(promises)
	for _, witness := range s.witnesses {
		s.config.Send(message.Message{To: witness, Kind: message.PromiseReport, Public: payload})
	}
}

// handlePromiseReport replies with the recorded promises that are later than the reported ones, and with
// those of the replicas that have promised nothing since their start, which may be waiting for a reply.
func (s *Server) handlePromiseReport(m message.Message) error {
	reported, err := decodePromises(m)
	if err != nil {
		return err
	}
	var later []groupPromise
	for _, item := range reported {
		if known := s.store.RecordPromise(m.From, item.group, item.promise); known != item.promise || known == (raftlog.Promise{}) {
			later = append(later, groupPromise{group: item.group, promise: known})
		}
	}
	if len(later) > 0 {
		s.config.Send(message.Message{To: m.From, Kind: message.PromiseReply, Public: encodePromises(later)})
	}
	return nil
}

// handleExclusionRequest serves peers as well as witnessed nodes.
func (s *Server) handleExclusionRequest(m message.Message) error {
	reply, err := s.store.AnswerExclusionRequest(m, s.config.Rand)
	if err == nil {
		s.config.Send(reply)
	}
	return err
}

func (s *Server) handlePromiseReply(m message.Message) error {
	recorded, err := decodePromises(m)
	if err != nil {
		return err
	}
	for _, item := range recorded {
		r := s.findReplica(item.group)
		if r == nil {
			return fmt.Errorf("node %d is not a replica of group %#x", s.config.Self, item.group)
		}
		r.log.CheckPromise(item.promise)
	}
	return nil
}
