package stagebench

import (
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime/debug"
	"time"

	"github.com/domicile-db/domicile/internal/base/clusterversion"
	"github.com/domicile-db/domicile/internal/base/txn"
)

const (
	manifestFile, samplesFile = "manifest", "samples"
	// generationGCPercent spares most collections of the reference database.
	generationGCPercent = 300
)

// inputSettings determines the generated input.
type inputSettings struct {
	Rate         float64
	RiderCount   int64
	NodesPerZone int
	// The load is followed by PhaseCount periods of traffic.
	PhaseCount    int
	PhaseDuration time.Duration
	// HasSamples also saves the submissions of that traffic to the log of measuredRegion.
	HasSamples bool
}

// phase is a period with records. All logs are idle for phaseTimeout after it.
type phase struct {
	// End is the highest position of a record.
	Start, End txn.Time
	// The first three divide the attempts, which include the stale ones.
	ResolvedCount, ReplayedCount, CrossBorderCount, StaleCount int64
	// These are parts of ResolvedCount and of CrossBorderCount.
	RepairedCount, ValidatedCount int64
}

func (p *phase) countTransactions() int64 {
	return p.ResolvedCount + p.ReplayedCount + p.CrossBorderCount - p.StaleCount
}

// manifest describes the files of an input directory.
type manifest struct {
	Settings inputSettings
	// Phases starts with the load.
	Phases []phase
	// Rows is the result of serial execution, by home.
	Rows []rowSummary
}

func writeFile(path string, content any) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	return errors.Join(gob.NewEncoder(file).Encode(content), file.Close())
}

func readFile(path string, content any) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(gob.NewDecoder(file).Decode(content), file.Close())
}

// prepareInput generates the input in directory, unless that already has it.
func prepareInput(ctx context.Context, options *Options, directory string, settings inputSettings) (*manifest, error) {
	var existing manifest
	switch err := readFile(filepath.Join(directory, manifestFile), &existing); {
	case err == nil && existing.Settings != settings:
		return nil, fmt.Errorf("%s has the input for %+v, but the options need %+v", directory, existing.Settings, settings)
	case !errors.Is(err, fs.ErrNotExist):
		return &existing, err
	}
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	defer clusterversion.OverrideActive(clusterversion.Max)()
	defer debug.FreeOSMemory()
	defer debug.SetGCPercent(debug.SetGCPercent(generationGCPercent))
	generated, err := generateInput(ctx, options, directory, settings)
	if err != nil {
		return nil, fmt.Errorf("generate the input: %w", err)
	}
	return generated, writeFile(filepath.Join(directory, manifestFile), generated)
}
