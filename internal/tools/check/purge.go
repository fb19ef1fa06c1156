package check

import (
	"slices"

	"github.com/domicile-db/domicile/internal/tools/audit"
	"github.com/domicile-db/domicile/internal/tools/check/client"
	"github.com/domicile-db/domicile/internal/tools/check/verify"
	"github.com/domicile-db/domicile/internal/tools/devcluster"
)

// checkPurge searches the files of a stopped cluster, which has reported every erasure purged, for the
// values that were erased, overwritten or never committed. The live values are the positive control.
func checkPurge(report verify.Report, manifest *devcluster.Manifest, evidence client.PurgeEvidence) {
	var roots []string
	for _, node := range manifest.Nodes {
		roots = append(roots, node.DataDirectory, node.LogFile)
	}
	result, err := audit.Scan(roots, slices.Concat(evidence.Live, evidence.Dead))
	if report.CheckNoError(verify.Purge, "search the nodes' files", err); err != nil {
		return
	}
	for i, value := range evidence.Live {
		report.Check(verify.Purge, len(result.Paths[i]) > 0, "the search is not valid: it did not find the live value %q", value)
	}
	for i, value := range evidence.Dead {
		paths := result.Paths[len(evidence.Live)+i]
		report.Check(verify.Purge, len(paths) == 0, "found %q in %v after the purge was reported", value, paths)
	}
}
