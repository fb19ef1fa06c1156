package membership

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
)

// Path is where the HTTP port of a node serves the Status of its region, and takes a Change.
const Path = "/membership"

const (
	jsonContentType = "application/json"
	// maxChangeBytes allows an AcceptedLoss with the key IDs of config.MaxNodeCount nodes.
	maxChangeBytes = 8 << 20
)

// Status describes the members of one region.
type Status struct {
	Region  string         `json:"region"`
	Version uint32         `json:"version"`
	Members []MemberStatus `json:"members"`
	// MovedVersions has Member.MovedVersion by name, also for the members that Members omits.
	MovedVersions map[string]uint32 `json:"moved_versions"`
	// Move describes the progress of the region's move of buckets, or is empty if none is due.
	Move string `json:"move,omitempty"`
}

// MemberStatus is a Member with its virtual nodes.
type MemberStatus struct {
	Member
	IsReachable  bool                `json:"reachable"`
	VirtualNodes []VirtualNodeReport `json:"virtual_nodes"`
	BucketCount  int                 `json:"buckets"`
}

// DescribeState returns a phrase for an operator.
func (m *MemberStatus) DescribeState() string {
	incomplete := slices.IndexFunc(m.VirtualNodes, func(r VirtualNodeReport) bool { return r.Problem != "" })
	switch {
	case m.UnpurgedVersion != 0 && !m.IsReachable:
		return "down, with old files that " + m.DescribeOldFiles() + ": start it, or remove it with --disk-destroyed"
	case !m.IsReachable:
		return "down"
	case m.UnpurgedVersion != 0:
		return "deleting old files"
	case incomplete >= 0:
		return fmt.Sprintf("virtual node %d: %s", m.VirtualNodes[incomplete].VirtualNode, m.VirtualNodes[incomplete].Problem)
	case len(m.VirtualNodes) == 0:
		return "spare"
	default:
		return "ready"
	}
}

// RegisterHandlers adds Path to mux.
func (c *Coordinator) RegisterHandlers(mux *http.ServeMux) {
	mux.HandleFunc("GET "+Path, c.serveStatus)
	mux.HandleFunc("POST "+Path, newPostHandler(c.ApplyChange, c.serveStatus))
}

// serveStatus omits the members that are removed and purged.
func (c *Coordinator) serveStatus(w http.ResponseWriter, r *http.Request) {
	current := c.GetPlacement()
	members := slices.DeleteFunc(slices.Clone(current.Members), func(m Member) bool { return m.IsRemoved && m.UnpurgedVersion == 0 })
	reports := c.collectReports(r.Context(), members, nil)
	status := Status{Region: current.Region, Version: current.Version, MovedVersions: map[string]uint32{}}
	for _, member := range current.Members {
		status.MovedVersions[member.Name] = member.MovedVersion
	}
	for _, member := range members {
		described := MemberStatus{Member: member, IsReachable: reports[member.ID] != nil}
		for _, a := range current.ListAssignments(member.ID) {
			described.VirtualNodes = append(described.VirtualNodes, reports[member.ID].describeVirtualNode(a))
		}
		status.Members = append(status.Members, described)
	}
	c.describeMove(&status, current)
	serveJSON(w, status)
}

func serveJSON(w http.ResponseWriter, value any) {
	w.Header().Set("Content-Type", jsonContentType)
	_, _ = w.Write(encodeJSON(value))
}

// newPostHandler passes the JSON body of a request to apply, and answers with serveResult if that succeeds.
func newPostHandler[Body any](apply func(context.Context, Body) error, serveResult http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		// Browsers name the origin of a POST. No page may change a cluster that runs without a token.
		if r.Header.Get("Origin") != "" || r.Header.Get("Content-Type") != jsonContentType {
			http.Error(w, fmt.Sprintf("expected Content-Type %s and no Origin", jsonContentType), http.StatusForbidden)
			return
		}
		var body Body
		decoder := json.NewDecoder(http.MaxBytesReader(w, r.Body, maxChangeBytes))
		decoder.DisallowUnknownFields()
		err := decoder.Decode(&body)
		if err == nil {
			err = apply(r.Context(), body)
		}
		switch {
		case errors.Is(err, ErrRetryable):
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
		case err != nil:
			http.Error(w, err.Error(), http.StatusBadRequest)
		default:
			serveResult(w, r)
		}
	}
}
