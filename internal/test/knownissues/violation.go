package knownissues

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// RequireViolation ends a deterministic case in the known_issue_test.go of another package. It fails t unless violation, which
// is "" if the case has observed none, matches violationPattern.
func RequireViolation(t testing.TB, id, violation, violationPattern string) {
	t.Helper()
	require.NotEmpty(t, violation, "%s no longer fails: remove this test, its entry in testCases and its row in docs/known-issues.md", id)
	require.Regexp(t, violationPattern, violation, id)
	t.Logf("%s failed as expected: %s", id, violation)
}
