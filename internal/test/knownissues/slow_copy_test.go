package knownissues

import (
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
		s.runSQL("BEGIN; SAVEPOINT a; DELETE FROM samples")
		input := io.MultiReader(strings.NewReader(formatList("%d\n", "", 50000)), delayReader(70*time.Second), strings.NewReader("0\n"))
		_, err := s.CopyFrom(c.t.Context(), input, "COPY samples FROM STDIN")
		s.runSQL("ROLLBACK")
		return err
	}, "72000"))
}
