package knownissues

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/domicile-db/domicile/internal/tools/devcluster"
)

const (
	repositoryRoot = "../../.."
	// maxDedicatedClusterCount bounds the load that this package adds to the packages that run beside it.
	maxDedicatedClusterCount = 5
)

type reproducibility int

const (
	// A deterministic case shows its bug in every run.
	deterministic reproducibility = iota
	// A race shows its bug depending on timing or load.
	race
)

// testCase is one expected failure. A bug may have several.
type testCase struct {
	id string
	// reproduce returns the violation that it observed, or "" if there was none. It fails the test if its set-up fails.
	reproduce func(*cluster) string
	// settings are those of the case's dedicated cluster. With nil, it runs on the shared cluster and must inject no fault.
	settings         *devcluster.Settings
	reproducibility  reproducibility
	violationPattern string
}

// newPackageCase lists a case that calls RequireViolation in the known_issue_test.go of another package.
func newPackageCase(id string) testCase { return testCase{id: id} }

// listPackageCaseIDs returns the IDs that other packages pass to RequireViolation.
func listPackageCaseIDs(t *testing.T) (ids []string) {
	paths, err := filepath.Glob(filepath.Join(repositoryRoot, "internal", "*", "*", "known_issue_test.go"))
	require.NoError(t, err)
	parentPaths, err := filepath.Glob(filepath.Join(repositoryRoot, "internal", "*", "known_issue_test.go"))
	require.NoError(t, err)
	for _, path := range append(paths, parentPaths...) {
		source, err := os.ReadFile(path)
		require.NoError(t, err)
		for _, call := range regexp.MustCompile(`RequireViolation\(t, "(F\d+)"`).FindAllSubmatch(source, -1) {
			ids = append(ids, string(call[1]))
		}
	}
	return ids
}

// checkViolation returns an error unless violation, a result of reproduce, is acceptable.
func (c testCase) checkViolation(violation string) error {
	switch {
	case violation == "" && c.reproducibility == deterministic:
		return fmt.Errorf("%s no longer fails: remove this case from testCases, and with the bug's last case its row in docs/known-issues.md", c.id)
	case violation != "" && !regexp.MustCompile(c.violationPattern).MatchString(violation):
		return fmt.Errorf("%s: violation %q does not match %q", c.id, violation, c.violationPattern)
	}
	return nil
}

func runCase(c testCase, target *cluster) {
	violation := c.reproduce(target)
	require.NoError(target.t, c.checkViolation(violation))
	if violation == "" {
		target.t.Logf("%s is a race, and did not fail in this run", c.id)
	} else {
		target.t.Logf("%s failed as expected: %s", c.id, violation)
	}
}

// The cases run in sequence, because the DDL of one would conflict with the transactions of another.
func TestOnSharedCluster(t *testing.T) {
	t.Parallel()
	shared := startCluster(t, twoRegions)
	for _, c := range testCases {
		if c.settings == nil && c.reproduce != nil {
			t.Run(c.id, func(t *testing.T) { runCase(c, &cluster{Cluster: shared.Cluster, t: t}) })
		}
	}
}

func TestOnDedicatedCluster(t *testing.T) {
	t.Parallel()
	var group errgroup.Group
	group.SetLimit(maxDedicatedClusterCount)
	for _, c := range testCases {
		if c.settings != nil {
			group.Go(func() error {
				t.Run(c.id, func(t *testing.T) { runCase(c, startCluster(t, c.settings)) })
				return nil
			})
		}
	}
	require.NoError(t, group.Wait())
}

func TestCheckViolation(t *testing.T) {
	for _, each := range []struct {
		reproducibility          reproducibility
		violation, expectedError string
	}{
		{deterministic, "55P03: in doubt", ""},
		{deterministic, "XX000: internal error", "does not match"},
		{deterministic, "", "F000 no longer fails: remove this case"},
		{race, "55P03: in doubt", ""},
		{race, "XX000: internal error", "does not match"},
		{race, "", ""},
	} {
		err := testCase{id: "F000", reproducibility: each.reproducibility, violationPattern: "^55P03"}.checkViolation(each.violation)
		if each.expectedError == "" {
			assert.NoError(t, err, "%+v", each)
		} else {
			assert.ErrorContains(t, err, each.expectedError, "%+v", each)
		}
	}
}

func TestCasesMatchManualAndJournal(t *testing.T) {
	var caseIDs, packageCaseIDs, listedIDs []string
	for _, c := range testCases {
		if c.reproduce == nil {
			packageCaseIDs = append(packageCaseIDs, c.id)
		} else {
			assert.NotRegexp(t, c.violationPattern, "", "the pattern of %s accepts every violation", c.id)
		}
		paths, err := filepath.Glob(filepath.Join(repositoryRoot, "journal", "bugs", "bug-"+strings.ToLower(c.id)+"-*.md"))
		require.NoError(t, err)
		assert.NotEmpty(t, paths, "%s has no file in journal/bugs", c.id)
		caseIDs = append(caseIDs, c.id)
	}
	assert.ElementsMatch(t, packageCaseIDs, listPackageCaseIDs(t), "each newPackageCase needs one call of RequireViolation")
	page, err := os.ReadFile(filepath.Join(repositoryRoot, "docs", "known-issues.md"))
	require.NoError(t, err)
	for _, row := range regexp.MustCompile(`(?m)^\| (F\d+) \|`).FindAllStringSubmatch(string(page), -1) {
		listedIDs = append(listedIDs, row[1])
	}
	assert.Equal(t, slices.Compact(caseIDs), listedIDs, "docs/known-issues.md must list the IDs of testCases, in the same order")
}
