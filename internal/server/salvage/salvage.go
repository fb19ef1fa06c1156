// Package salvage exports the rows that some data directories of a cluster hold, for a load into a new cluster. It starts no node,
// and changes no file of those directories.
//
// Each checkpoint is a source, which has some buckets at some positions. The records of all logs are executed once, in position
// order, and their writes go to each source that lacks them. A source notes the keys for which it may have missed a write, and the
// export takes each row from a source that is certain of it, if there is one. journal/salvage.md has the reasons.
package salvage

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/server/config"
)

// Options holds the parameters of Export.
type Options struct {
	Cluster *config.Cluster
	// Region is where the process runs. It reads the personal files of no other region.
	Region string
	// DataDirectories has paths, each optionally preceded by the name of its node and "=".
	DataDirectories []string
	// KeyPaths has further key files, or data directories with such files.
	KeyPaths []string
	// OutputDirectory must not exist, or be empty.
	OutputDirectory string
	// IncludesPossiblyErased exports the personal values that a lost batch may have erased.
	IncludesPossiblyErased bool
}

// job is the state that the steps of Export share.
type job struct {
	Options
	topology *placement.Topology
	region   txn.Home
	// scratchDirectory holds no personal value.
	scratchDirectory string
	report           report
	closers          []func() error
}

// Export writes the files that docs/recovery.md describes, and returns the text of the report, which it writes last.
func Export(ctx context.Context, options Options) (reportText string, err error) {
	j := &job{Options: options, scratchDirectory: filepath.Join(options.OutputDirectory, ".scratch")}
	regionIndex := slices.Index(options.Cluster.Regions, options.Region)
	if regionIndex < 0 {
		return "", fmt.Errorf("unknown region %q, expected one of %q", options.Region, options.Cluster.Regions)
	}
	j.region = txn.Home(regionIndex)
	if j.topology, err = options.Cluster.BuildTopology(); err != nil {
		return "", err
	}
	nodes, err := j.findStoredNodes()
	if err == nil {
		err = j.createOutputDirectory(nodes)
	}
	if err != nil {
		return "", err
	}
	err = j.exportNodes(ctx, nodes)
	for _, closeFiles := range j.closers {
		_ = closeFiles() // a store with damage reports that again
	}
	if err = errors.Join(err, os.RemoveAll(j.scratchDirectory)); err != nil {
		return "", err
	}
	reportText = j.report.format()
	return reportText, j.writeFile(reportFileName, reportText)
}

func (j *job) exportNodes(ctx context.Context, nodes []storedNode) error {
	sources, histories, err := j.openSources(ctx, nodes)
	if err != nil {
		return err
	}
	values := j.newValueFinder(nodes)
	logs, err := j.readLogs(ctx, nodes, sources, values)
	if err != nil {
		return err
	}
	r := &replayer{job: j, sources: sources, logs: logs, values: values}
	if err := r.replayGlobalLog(nodes, histories); err != nil {
		return err
	}
	if err := r.replayHomes(ctx); err != nil {
		return err
	}
	return r.writeExports(ctx)
}
