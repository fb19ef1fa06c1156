package check

import (
	"slices"

	"github.com/domicile-db/domicile/internal/tools/audit"
	"github.com/domicile-db/domicile/internal/tools/check/history"
	"github.com/domicile-db/domicile/internal/tools/check/verify"
	"github.com/domicile-db/domicile/internal/tools/devcluster"
)

// listForeignCanaries returns the texts that no file of node may ever hold.
func listForeignCanaries(manifest *devcluster.Manifest, node devcluster.Node) []string {
	canaries := []string{history.RefusedCanary}
	for _, home := range manifest.ListRegions() {
		if home != node.Region {
			canaries = append(canaries, history.CanaryPrefix+home+"-")
		}
	}
	return canaries
}

// scanWithKeys searches root, and decrypts its files with the keys that the disks of all nodes hold.
func scanWithKeys(manifest *devcluster.Manifest, root string, canaries ...string) (audit.Result, error) {
	return audit.Scan(append(manifest.ListKeyFiles(), root), canaries)
}

// checkCanaries searches the files of a stopped cluster for personal values outside their home. A
// search that could find nothing would prove nothing, so it must also find each region's own values on
// its nodes, and a shared value on every node and on the links.
func checkCanaries(report verify.Report, manifest *devcluster.Manifest, captureDirectory string) {
	search := func(root, text string, isExpected bool) {
		result, err := scanWithKeys(manifest, root, text)
		switch paths := slices.Concat(result.Paths...); {
		case err != nil:
			report.CheckNoError(verify.Residency, "search "+root, err)
		case isExpected:
			report.Check(verify.Residency, len(paths) > 0, "the search is not valid: it found no %q in %s", text, root)
		default:
			report.Check(verify.Residency, len(paths) == 0, "found %q in %v", text, paths)
		}
	}
	for _, node := range manifest.Nodes {
		search(node.LogFile, history.CanaryPrefix, false)
		search(node.DataDirectory, history.SharedMarker, true)
		for _, canary := range listForeignCanaries(manifest, node) {
			search(node.DataDirectory, canary, false)
		}
	}
	for _, home := range manifest.ListRegions() {
		// With several nodes in a zone, some store none of a home's few subjects.
		isFound := false
		for _, node := range manifest.Nodes {
			if node.Region == home && !isFound {
				result, _ := scanWithKeys(manifest, node.DataDirectory, history.CanaryPrefix+home+"-")
				isFound = len(slices.Concat(result.Paths...)) > 0
			}
		}
		report.Check(verify.Residency, isFound, "the search is not valid: it found no personal value of %s in its home", home)
	}
	search(captureDirectory, history.CanaryPrefix, false)
	search(captureDirectory, history.SharedMarker, true)
}
