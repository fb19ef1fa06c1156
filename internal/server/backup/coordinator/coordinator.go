// Package coordinator runs backups and restores from outside the cluster, over SQL connections to its nodes.
// It handles names, positions and checksums, and never a row, so it may run in any region.
package coordinator

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"github.com/domicile-db/domicile/internal/server/backup"
)

const (
	connectTimeout = 10 * time.Second
	// commandTimeout ends the wait for a node that is paused or cut off.
	commandTimeout   = 45 * time.Second
	statusInterval   = 100 * time.Millisecond
	progressInterval = 10 * time.Second
)

// Node says how to reach one node.
type Node struct {
	Name, Region, Zone string
	// ConnectionString is in libpq's syntax, and must log in as a superuser.
	ConnectionString string
}

// Cluster is the nodes of a running cluster, in the order of its configuration.
type Cluster struct {
	Nodes []Node
	// Progress receives a line now and then.
	Progress io.Writer
}

// client is the connection to one node. One goroutine at a time may use it.
type client struct {
	Node
	connection *pgx.Conn
}

func (c *client) connect(ctx context.Context) (err error) {
	if c.connection == nil || c.connection.IsClosed() {
		ctx, cancel := context.WithTimeout(ctx, connectTimeout)
		defer cancel()
		if c.connection, err = pgx.Connect(ctx, c.ConnectionString); err != nil {
			return fmt.Errorf("node %s: %w", c.Name, err)
		}
	}
	return nil
}

// runCommand repeats tryCommand while the node refuses it temporarily.
func (c *client) runCommand(ctx context.Context, command backup.Command, request backup.Request) (backup.Response, error) {
	return retryRefusals(ctx, func() (backup.Response, error) { return c.tryCommand(ctx, command, request) })
}

func (c *client) tryCommand(ctx context.Context, command backup.Command, request backup.Request) (response backup.Response, err error) {
	if err := c.connect(ctx); err != nil {
		return response, err
	}
	ctx, cancel := context.WithTimeout(ctx, commandTimeout)
	defer cancel()
	request.Version, request.Command = backup.ProtocolVersion, command
	encoded, err := json.Marshal(request)
	var result string
	if err == nil {
		err = c.connection.QueryRow(ctx, "SELECT domicile.backup_command($1)", string(encoded)).Scan(&result)
	}
	if err == nil {
		err = json.Unmarshal([]byte(result), &response)
	}
	if err != nil {
		return response, fmt.Errorf("node %s: %w", c.Name, err)
	}
	return response, nil
}

// clientSet is connections that run commands together.
type clientSet []*client

func (s clientSet) close() {
	for _, c := range s {
		if c.connection != nil {
			_ = c.connection.Close(context.Background()) // nothing is in flight
		}
	}
}

// runCommand runs command on all of s at once, and returns the responses in order.
func (s clientSet) runCommand(ctx context.Context, command backup.Command, request backup.Request) ([]backup.Response, error) {
	responses := make([]backup.Response, len(s))
	var group errgroup.Group
	for i, c := range s {
		group.Go(func() (err error) {
			responses[i], err = c.runCommand(ctx, command, request)
			return err
		})
	}
	return responses, group.Wait()
}

// runExclusiveCommand is runCommand for a command that a node accepts from only one of two coordinators. The first node
// decides between them, so that they do not both fail.
func (s clientSet) runExclusiveCommand(ctx context.Context, command backup.Command, request backup.Request) ([]backup.Response, error) {
	first, err := s[:1].runCommand(ctx, command, request)
	if err != nil {
		return nil, err
	}
	others, err := s[1:].runCommand(ctx, command, request)
	return append(first, others...), err
}

// cancelJobs also runs after ctx has ended. The lease of a node that it cannot reach has the same effect.
func (s clientSet) cancelJobs(ctx context.Context, request backup.Request) {
	_, _ = s.runCommand(context.WithoutCancel(ctx), backup.Cancel, request)
}

// awaitJobs returns the last status of each job. After an error it cancels them.
func (c *Cluster) awaitJobs(ctx context.Context, s clientSet, request backup.Request, activity string) ([]backup.Response, error) {
	return c.pollJobs(ctx, s, request, activity, func(response backup.Response) bool { return response.IsDone })
}

// pollJobs is awaitJobs until every status satisfies isReady.
func (c *Cluster) pollJobs(ctx context.Context, s clientSet, request backup.Request, activity string, isReady func(backup.Response) bool) ([]backup.Response, error) {
	for reportedAt := time.Now(); ; time.Sleep(statusInterval) {
		responses, err := s.runCommand(ctx, backup.GetStatus, request)
		if err != nil {
			s.cancelJobs(ctx, request)
			return nil, err
		}
		if !slices.ContainsFunc(responses, func(response backup.Response) bool { return !isReady(response) }) {
			return responses, nil
		}
		if time.Since(reportedAt) >= progressInterval && c.Progress != nil {
			var rowCount int64
			for _, response := range responses {
				rowCount += response.RowCount
			}
			reportedAt = time.Now()
			fmt.Fprintf(c.Progress, "%s: %d rows\n", activity, rowCount)
		}
	}
}

// connectToRegions returns the result of connect for the nodes of each region.
func (c *Cluster) connectToRegions(ctx context.Context, connect func(context.Context, []Node) (clientSet, error)) (groups []clientSet, err error) {
	for _, nodes := range groupNodes(c.Nodes, func(node Node) string { return node.Region }) {
		group, err := retryRefusals(ctx, func() (clientSet, error) { return connect(ctx, nodes) })
		if err != nil {
			slices.Concat(groups...).close()
			return nil, fmt.Errorf("region %q: %w", nodes[0].Region, err)
		}
		groups = append(groups, group)
	}
	return groups, nil
}

// connectToNode returns the first of nodes that accepts a connection and reaches its region.
func connectToNode(ctx context.Context, nodes []Node) (_ clientSet, failure error) {
	for _, node := range nodes {
		c := &client{Node: node}
		_, err := c.tryCommand(ctx, backup.CheckRegion, backup.Request{})
		if err == nil {
			return clientSet{c}, nil
		}
		clientSet{c}.close()
		failure = selectFailure(err, failure)
	}
	return nil, failure
}

// connectToZone returns the nodes of the first zone whose reachable nodes have all of its rows. Those that it
// cannot reach may be spares, or have been removed.
func connectToZone(ctx context.Context, nodes []Node) (clientSet, error) {
	var failure error
	for _, zone := range groupNodes(nodes, func(node Node) string { return node.Zone }) {
		var reached clientSet
		for i := range zone {
			connected, err := connectToNode(ctx, zone[i:i+1])
			reached, failure = append(reached, connected...), selectFailure(failure, err)
		}
		responses, err := reached.runCommand(ctx, backup.ListParts, backup.Request{})
		if err == nil && hasAllParts(responses) {
			return reached, nil
		}
		reached.close()
		failure = selectFailure(err, failure)
	}
	return nil, errors.Join(errors.New("found no zone whose nodes all answer"), failure)
}

// hasAllParts reports whether the responses of one zone name each of its parts exactly once.
func hasAllParts(responses []backup.Response) bool {
	var parts []backup.Part
	for _, response := range responses {
		parts = append(parts, response.Parts...)
	}
	slices.SortFunc(parts, func(a, b backup.Part) int { return cmp.Compare(a.Index, b.Index) })
	for i, part := range parts {
		if part != (backup.Part{Index: i, Count: len(parts)}) {
			return false
		}
	}
	return len(parts) > 0
}

// groupNodes keeps the order of first occurrence.
func groupNodes(nodes []Node, getKey func(Node) string) (groups [][]Node) {
	indexes := map[string]int{}
	for _, node := range nodes {
		if _, exists := indexes[getKey(node)]; !exists {
			indexes[getKey(node)], groups = len(groups), append(groups, nil)
		}
		groups[indexes[getKey(node)]] = append(groups[indexes[getKey(node)]], node)
	}
	return groups
}
