package keycustody

import (
	"testing"

	"github.com/domicile-db/domicile/internal/test/knownissues"
)

// describeKeptKey returns a violation if a holder still has the key of the disk with file.
func describeKeptKey(c *testCluster, file keyFile) string {
	if c.countKeyCopies(&testNode{file: file}) == 0 {
		return ""
	}
	return "the key remains after two deadlines"
}

func TestKnownIssueF1762(t *testing.T) {
	c, owner, _, _ := startTestCluster(t)
	file := owner.file
	owner.isLagging, owner.catchUpDuration = true, testDeadline
	for range 4 {
		owner.startProcess()
		c.runFor(testDeadline / 2)
	}
	knownissues.RequireViolation(t, "F1762", describeKeptKey(c, file), `^the key remains`)
}

func TestKnownIssueF1764(t *testing.T) {
	c, owner, a, b := startTestCluster(t)
	owner.machine, a.scanDuration, b.scanDuration = nil, 3*testDeadline, 3*testDeadline
	c.runFor(2 * testDeadline)
	knownissues.RequireViolation(t, "F1764", describeKeptKey(c, owner.file), `^the key remains`)
}
