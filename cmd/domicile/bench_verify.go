package main

import (
	"context"
	"fmt"

	"github.com/domicile-db/domicile/internal/tools/workload"
)

// verifyCopy checks the copy of --region, and writes --result. Only compareCopies judges that.
func (b *benchFlags) verifyCopy(ctx context.Context, histories []*workload.History) error {
	results, err := workload.VerifyCopies(ctx, b.target, histories...)
	if err != nil {
		return fmt.Errorf("verify: %w", err)
	}
	fmt.Fprintf(b.target.Progress, "verify: wrote %s; run --phases compare on the results of all regions\n", b.copyResultPath)
	return results[0].WriteFile(b.copyResultPath)
}

func compareCopies(paths []string) (_ *workload.Verification, err error) {
	results := make([]*workload.CopyResult, len(paths))
	for index, path := range paths {
		if results[index], err = workload.ReadCopyResult(path); err != nil {
			return nil, err
		}
	}
	return workload.CombineCopyResults(results)
}
