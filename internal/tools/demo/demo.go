// Package demo runs a narrated scenario on a temporary local cluster. It checks every result that it
// prints, and fails if one is not what the narration claims.
package demo

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/domicile-db/domicile/internal/tools/devcluster"
)

const demoTimeout = 5 * time.Minute

// Run starts a cluster from executable, the domicile binary, and narrates the scenario to output. It
// stops and deletes the cluster before it returns, also when ctx ends early.
func Run(ctx context.Context, executable string, output io.Writer) (err error) {
	ctx, cancel := context.WithTimeoutCause(ctx, demoTimeout, fmt.Errorf("the demo did not finish in %s", demoTimeout))
	defer cancel()

	// Nine nodes run on two cores, and three regions leave a majority on one side of the cut.
	settings := devcluster.NewDefaultSettings()
	settings.Regions = []string{"eu", "us", "br"}
	basePort, releasePorts, err := devcluster.ReservePorts(settings.CountPorts())
	if err != nil {
		return err
	}
	defer releasePorts()
	settings.BasePort = basePort

	directory, err := os.MkdirTemp("", "domicile-demo-")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(directory)) }()
	cluster, err := devcluster.Create(directory, settings, devcluster.Options{Executable: executable, KillOnParentExit: true})
	if err != nil {
		return err
	}
	defer func() {
		fmt.Fprintln(output, "\nStopping the cluster and deleting its files. To keep one running: domicile dev up --dir DIRECTORY")
		err = errors.Join(err, cluster.Down())
	}()

	err = (&scenario{cluster: cluster, output: output}).run(ctx)
	if err != nil && ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return err
}
