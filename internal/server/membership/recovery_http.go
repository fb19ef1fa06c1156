package membership

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/domicile-db/domicile/internal/server/config"
	"github.com/domicile-db/domicile/internal/server/recovery"
)

// RecoveryPath is where the HTTP port of a node, also of a spare, serves its recovery.Report and takes a recovery.Action.
const RecoveryPath = "/recovery"

const (
	headersPath       = RecoveryPath + "/headers"
	headerPageTimeout = time.Minute
)

// RecoveryHost is the process that RecoveryPath serves.
type RecoveryHost interface {
	BuildRecoveryReport() (recovery.Report, error)
	ReadHeaders(recovery.HeaderRequest) (recovery.HeaderPage, error)
	ApplyRecoveryAction(recovery.Action) error
}

// RegisterRecoveryHandlers adds RecoveryPath to mux.
func RegisterRecoveryHandlers(mux *http.ServeMux, host RecoveryHost) {
	mux.HandleFunc("GET "+RecoveryPath, func(w http.ResponseWriter, _ *http.Request) {
		if report, err := host.BuildRecoveryReport(); err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
		} else {
			serveJSON(w, report)
		}
	})
	mux.HandleFunc("POST "+RecoveryPath, newPostHandler(func(_ context.Context, action recovery.Action) error {
		return host.ApplyRecoveryAction(action)
	}, func(http.ResponseWriter, *http.Request) {}))
	mux.HandleFunc("POST "+headersPath, func(w http.ResponseWriter, r *http.Request) {
		var page recovery.HeaderPage
		newPostHandler(func(_ context.Context, request recovery.HeaderRequest) (err error) {
			page, err = host.ReadHeaders(request)
			return err
		}, func(w http.ResponseWriter, _ *http.Request) { serveJSON(w, page) })(w, r)
	})
}

// NewRecoveryCommand returns a command that uses the HTTP ports, and reports to c.OnProgress.
func (c *Client) NewRecoveryCommand() *recovery.Command {
	return &recovery.Command{Config: c.cluster, Cluster: recoveryClient{c}, ReportProgress: c.reportProgress}
}

// recoveryClient implements recovery.Cluster.
type recoveryClient struct{ *Client }

// callNodes runs call concurrently for each node of the cluster file, with its index there.
func (c recoveryClient) callNodes(ctx context.Context, timeout time.Duration, call func(context.Context, int, config.Node) error) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	errs := make([]error, len(c.cluster.Nodes))
	var calls sync.WaitGroup
	for i, node := range c.cluster.Nodes {
		calls.Go(func() { errs[i] = call(ctx, i, node) })
	}
	calls.Wait()
	return errors.Join(errs...)
}

func (c recoveryClient) postToNodes(ctx context.Context, timeout time.Duration, names []string, path string, body, result any) error {
	encoded := encodeJSON(body)
	return c.callNodes(ctx, timeout, func(ctx context.Context, _ int, node config.Node) error {
		if !slices.Contains(names, node.Name) {
			return nil
		}
		return c.callPath(ctx, node, http.MethodPost, path, encoded, result)
	})
}

func (c recoveryClient) CollectReports(ctx context.Context) ([]recovery.Report, error) {
	reports := make([]recovery.Report, len(c.cluster.Nodes))
	err := c.callNodes(ctx, statusTimeout, func(ctx context.Context, index int, node config.Node) error {
		var report recovery.Report
		if err := c.callPath(ctx, node, http.MethodGet, RecoveryPath, nil, &report); err != nil {
			return err
		}
		if reports[index] = report; report.Node != node.Name {
			return fmt.Errorf("%w: node %q answers at the HTTP address of %s", errRefused, report.Node, node.Name)
		}
		return nil
	})
	if reports = slices.DeleteFunc(reports, func(r recovery.Report) bool { return r.Node == "" }); len(reports) == 0 || errors.Is(err, errRefused) {
		return nil, err
	}
	return reports, nil
}

func (c recoveryClient) ReadHeaders(ctx context.Context, node string, request recovery.HeaderRequest) (page recovery.HeaderPage, err error) {
	err = c.postToNodes(ctx, headerPageTimeout, []string{node}, headersPath, request, &page)
	return page, err
}

func (c recoveryClient) ApplyAction(ctx context.Context, nodes []string, action recovery.Action) error {
	return c.postToNodes(ctx, statusTimeout, nodes, RecoveryPath, action, nil)
}

func (recoveryClient) ReadClock() time.Time { return time.Now() }

func (recoveryClient) Sleep(ctx context.Context, duration time.Duration) error {
	select {
	case <-ctx.Done():
	case <-time.After(duration):
	}
	return ctx.Err()
}
