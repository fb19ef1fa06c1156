package difftest

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const (
	requestTimeout = 3 * time.Minute
	// maxMismatchCount ends a test early, since one wrong write makes many later results differ.
	maxMismatchCount = 10
)

var regions = []string{"eu", "br"}

// comparison sends each request to the reference and to the subject. Both see one session: the subject's moves
// between the regions' gateways with its token.
type comparison struct {
	t         *testing.T
	reference *client
	subjects  map[string]*client
	// usesTokens is false if the subject is PostgreSQL.
	usesTokens bool
	region     string

	mismatchCount, requestCount, rowCount int
	// errorCounts counts the reference's errors by SQLSTATE.
	errorCounts map[string]int
}

func openClient(t *testing.T, url string) *client {
	t.Helper()
	c, err := connectClient(t.Context(), url)
	require.NoError(t, err)
	t.Cleanup(func() { _ = c.pg.Close(context.Background()) })
	return c
}

func newComparison(t *testing.T, referenceURL string, getSubjectURL func(region string) string, usesTokens bool) *comparison {
	t.Helper()
	c := &comparison{t: t, reference: openClient(t, referenceURL), subjects: map[string]*client{},
		usesTokens: usesTokens, region: regions[0], errorCounts: map[string]int{}}
	for _, region := range regions {
		c.subjects[region] = openClient(t, getSubjectURL(region))
		// PostgreSQL has no timeout by default, and Domicile's must not end a statement on a slow machine.
		c.requireSuccess(c.subjects[region], "SET statement_timeout = 0")
	}
	return c
}

func newSimpleRequest(sql string) request { return request{simpleQuery, []statement{{sql: sql}}} }

func (c *comparison) send(server *client, r request) outcome {
	c.t.Helper()
	ctx, cancel := context.WithTimeout(c.t.Context(), requestTimeout)
	defer cancel()
	result, err := server.send(ctx, r)
	require.NoError(c.t, err, "%v", r)
	return result
}

// requireSuccess runs sql on one server only.
func (c *comparison) requireSuccess(server *client, sql string) {
	c.t.Helper()
	result := c.send(server, newSimpleRequest(sql))
	require.Empty(c.t, result.errorCode, "%.300s: %s", sql, result.errorMessage)
}

// moveSession continues the session at a gateway of region. No transaction block may be open.
func (c *comparison) moveSession(region string) {
	c.t.Helper()
	if c.usesTokens && region != c.region {
		results, err := c.subjects[c.region].pg.Exec(c.t.Context(), "SHOW domicile.session_token").ReadAll()
		require.NoError(c.t, err)
		c.requireSuccess(c.subjects[region], fmt.Sprintf("SET domicile.session_token = '%s'", results[0].Rows[0][0]))
	}
	c.region = region
}

// findDifference sends r to both servers, and returns the reference's outcome and a description of any difference.
func (c *comparison) findDifference(r request) (outcome, string) {
	c.t.Helper()
	expected, actual := c.send(c.reference, r), c.send(c.subjects[c.region], r)
	c.requestCount++
	c.rowCount += expected.rowCount
	if expected.errorCode != "" {
		c.errorCounts[expected.errorCode]++
	}
	return expected, describeDifference(expected, actual)
}

// compare fails the test if the servers answer r differently, and returns the reference's outcome.
func (c *comparison) compare(r request) outcome {
	c.t.Helper()
	expected, difference := c.findDifference(r)
	if difference != "" {
		c.t.Errorf("request %d in region %s, %v\ndiffers at %s", c.requestCount, c.region, r, difference)
		if c.mismatchCount++; c.mismatchCount >= maxMismatchCount {
			c.t.FailNow()
		}
	}
	return expected
}

// runSetup runs a script that must succeed on both servers.
func (c *comparison) runSetup(script string) {
	c.t.Helper()
	expected, difference := c.findDifference(newSimpleRequest(script))
	require.Empty(c.t, expected.errorCode, "%.300s: %s", script, expected.errorMessage)
	require.Empty(c.t, difference, "%.300s", script)
}

// requireCoverage fails if the reference returned no rows, or never raised one of codes: the suite would be vacuous.
func (c *comparison) requireCoverage(codes ...string) {
	c.t.Helper()
	c.t.Logf("%d requests, %d rows, errors %v", c.requestCount, c.rowCount, c.errorCounts)
	require.Positive(c.t, c.rowCount)
	for _, code := range codes {
		require.Positive(c.t, c.errorCounts[code], "no request raised SQLSTATE %s", code)
	}
}

// compareLines compares each line of script as one request. After "! " it must fail on the reference. After
// "? " it runs only on Domicile, which must refuse it with 0A000.
func (c *comparison) compareLines(script string) {
	c.t.Helper()
	for line := range strings.Lines(script) {
		text, mustFail := strings.CutPrefix(strings.TrimSpace(line), "! ")
		text, isUnsupported := strings.CutPrefix(text, "? ")
		switch {
		case text == "" || strings.HasPrefix(text, "--"):
		case !isUnsupported:
			expected := c.compare(newSimpleRequest(text))
			require.Equal(c.t, mustFail, expected.errorCode != "", "%s: %s", text, expected.errorMessage)
		case c.usesTokens:
			assert.Equal(c.t, "0A000", c.send(c.subjects[c.region], newSimpleRequest(text)).errorCode, text)
		}
	}
}
