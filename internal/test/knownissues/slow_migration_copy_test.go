package knownissues

import (
	"io"
	"strings"
	"time"
)

func copyForOverAMinuteBetweenMigrations(c *cluster) string {
	s := c.openSession("eu")
	s.runSQL("BEGIN; CREATE TABLE slow_samples (id int PRIMARY KEY)")
	c.openSession("eu").runSQL("CREATE TABLE unrelated_samples (id int PRIMARY KEY)")
	input := io.MultiReader(strings.NewReader(formatList("%d\n", "", 50000)), delayReader(70*time.Second), strings.NewReader("0\n"))
	_, err := s.CopyFrom(c.t.Context(), input, "COPY slow_samples FROM STDIN")
	s.runSQL("ROLLBACK")
	return describeError(err)
}
