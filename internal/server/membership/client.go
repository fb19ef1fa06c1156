package membership

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"strings"
	"time"

	"github.com/domicile-db/domicile/internal/net/security"
	"github.com/domicile-db/domicile/internal/server/config"
	"github.com/domicile-db/domicile/internal/server/recovery"
)

const (
	maxResponseBytes   = 512 << 20 // A recovery.Report lists every pending cross-border record.
	statusTimeout      = 2 * exchangeTimeout
	clientPollInterval = 250 * time.Millisecond
)

// errRefused marks a Change that no repetition will make valid.
var errRefused = recovery.ErrRefused

// Client changes a cluster through the HTTP ports in its cluster file.
type Client struct {
	// OnProgress, if set, receives what a change is waiting for, each time that this differs.
	OnProgress func(string)

	cluster      *config.Cluster
	http         *http.Client
	scheme       string
	lastProgress string
}

// NewClient needs the authority's certificate and the HTTP token if cluster has a security_dir.
func NewClient(cluster *config.Cluster) (c *Client, err error) {
	c = &Client{cluster: cluster, http: &http.Client{Transport: &http.Transport{DisableKeepAlives: true}}, scheme: "http://"}
	if cluster.SecurityDirectory != "" {
		c.scheme = "https://"
		c.http, err = security.Directory(cluster.SecurityDirectory).NewHTTPClient()
	}
	return c, err
}

// GetStatus asks the nodes of region in turn, until one answers.
func (c *Client) GetStatus(ctx context.Context, region string) (*Status, error) {
	_, status, err := c.findCoordinator(ctx, region, "")
	return status, err
}

// findCoordinator returns the first node of region outside excludedZone that answers and runs a virtual node.
func (c *Client) findCoordinator(ctx context.Context, region, excludedZone string) (config.Node, *Status, error) {
	err := errors.New("the cluster file lists none")
	for _, node := range c.cluster.Nodes {
		if node.Region != region || node.Zone == excludedZone {
			continue
		}
		probeCtx, cancel := context.WithTimeout(ctx, statusTimeout)
		status, callErr := c.callNode(probeCtx, node, http.MethodGet, nil)
		if cancel(); callErr == nil {
			return node, status, nil
		}
		err = callErr
	}
	return config.Node{}, nil, fmt.Errorf("no node of region %s answers: %w", region, err)
}

func (c *Client) callNode(ctx context.Context, node config.Node, method string, body []byte) (*Status, error) {
	status := new(Status)
	err := c.callPath(ctx, node, method, Path, body, status)
	if err != nil {
		return nil, err
	}
	return status, nil
}

// callPath decodes the JSON response of node into result.
func (c *Client) callPath(ctx context.Context, node config.Node, method, path string, body []byte, result any) error {
	request, err := http.NewRequestWithContext(ctx, method, c.scheme+node.GetDialAddress(node.HTTPAddress)+path, bytes.NewReader(body))
	if err != nil {
		return err
	}
	request.Header.Set("Content-Type", jsonContentType)
	response, err := c.http.Do(request)
	if err != nil {
		return err
	}
	defer func() { _ = response.Body.Close() }()
	data, err := io.ReadAll(io.LimitReader(response.Body, maxResponseBytes))
	switch {
	case err != nil:
		return err
	case response.StatusCode == http.StatusOK && result == nil:
		return nil
	case response.StatusCode == http.StatusOK:
		return json.Unmarshal(data, result)
	case response.StatusCode < http.StatusInternalServerError:
		return fmt.Errorf("%w: %s", errRefused, bytes.TrimSpace(data))
	default:
		return fmt.Errorf("%s: %s", node.Name, bytes.TrimSpace(data))
	}
}

// ApplyChange repeats change until it is committed or refused, and then waits until its zone has caught up and the buckets have moved.
func (c *Client) ApplyChange(ctx context.Context, change Change) (*Status, error) {
	subject := change.Join
	if change.Leave != "" || subject == nil {
		leaving, err := NewMember(c.cluster, change.Leave)
		if err != nil {
			return nil, err
		}
		if subject = cmp.Or(subject, &leaving); subject.Region != leaving.Region || subject.Zone != leaving.Zone {
			return nil, newReplacementError(&leaving)
		}
	}
	var committedVersion uint32
	for isCommitted := false; ; {
		node, status, err := c.findCoordinator(ctx, subject.Region, subject.Zone)
		if err == nil && !isCommitted {
			if status, err = c.callNode(ctx, node, http.MethodPost, encodeJSON(change)); err == nil {
				isCommitted, committedVersion = true, status.Version
			}
		}
		if err == nil {
			err = status.checkSettled(subject.Zone, committedVersion, status.MovedVersions[cmp.Or(change.Leave, subject.Name)])
		}
		if err == nil || errors.Is(err, errRefused) {
			return status, err
		}
		if ctx.Err() == nil {
			c.reportProgress(err.Error())
		}
		select {
		// Two commands that refuse each other must not repeat in step.
		case <-time.After(clientPollInterval + rand.N(clientPollInterval)):
		case <-ctx.Done():
			return nil, fmt.Errorf("%w; repeat the command to continue: %s", context.Cause(ctx), c.lastProgress)
		}
	}
}

func (c *Client) reportProgress(progress string) {
	if progress != c.lastProgress && c.OnProgress != nil {
		c.OnProgress(progress)
	}
	c.lastProgress = progress
}

// checkSettled fails while buckets move, a member that answers has retired files or is catching up in zone, or one of zone that does not
// answer has a virtual node that has moved since movedVersion. That is the version of the change even if the command is repeated.
func (s *Status) checkSettled(zone string, minVersion, movedVersion uint32) error {
	if s.Version < minVersion {
		return fmt.Errorf("waiting for placement version %d", minVersion)
	}
	var obstacles []string
	for _, member := range s.Members {
		if member.IsReachable && member.UnpurgedVersion != 0 {
			obstacles = append(obstacles, member.Name+" to delete its old files")
		}
		for _, running := range member.VirtualNodes {
			if member.Zone == zone && running.Problem != "" && (member.IsReachable || movedVersion != 0 && running.Incarnation >= movedVersion) {
				obstacles = append(obstacles, fmt.Sprintf("virtual node %d on %s (%s)", running.VirtualNode, member.Name, running.Problem))
			}
		}
	}
	if obstacles != nil {
		return errors.New("waiting for " + strings.Join(obstacles, ", and for "))
	}
	if s.Move != "" {
		return errors.New(s.Move)
	}
	return nil
}
