package knownissues

import (
	"context"
	"io"
	"strings"
	"time"
)

// delayReader is an empty input whose Read blocks for the duration.
type delayReader time.Duration

func (r delayReader) Read([]byte) (int, error) {
	time.Sleep(time.Duration(r))
	return 0, io.EOF
}

// Drivers such as psycopg send BEGIN before a COPY.
func copyForOverAMinute(c *cluster) string {
	s := c.openSession("eu")
	s.runSQL("CREATE TABLE samples (id int PRIMARY KEY)")
	return describeError(retryOperation(func() error {
		s.runSQL("BEGIN; DELETE FROM samples")
		input := io.MultiReader(strings.NewReader(formatList("%d\n", "", 50000)), delayReader(70*time.Second), strings.NewReader("0\n"))
		_, err := s.CopyFrom(c.t.Context(), input, "COPY samples FROM STDIN")
		s.runSQL("ROLLBACK")
		return err
	}, "72000"))
}

func writeBesideCopyInCut(c *cluster) string {
	s, writer := insertRidersInEveryHome(c), c.openSessionWithTimeout("eu", probeTimeout)
	s.runSQL(formatUpdate("eu", "us"))
	c.isolateNodes("eu")
	ctx, cancel := context.WithTimeout(c.t.Context(), probeTimeout+20*time.Second)
	defer cancel()
	err := writer.Exec(ctx, formatUpdate("eu", "us")+"; COPY (SELECT 1) TO STDOUT").Close()
	if ctx.Err() != nil {
		return "no answer within statement_timeout"
	}
	c.t.Logf("the write got %v", err)
	return ""
}
