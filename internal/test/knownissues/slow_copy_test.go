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

// callbackReader is an empty input whose Read calls the function.
type callbackReader func()

func (r callbackReader) Read([]byte) (int, error) {
	r()
	return 0, io.EOF
}

func copyDuringColumnConversion(c *cluster) string {
	s, migrator := c.openSession("eu"), c.openSession("eu")
	s.runSQL("CREATE TABLE weights (id int PRIMARY KEY, kilograms numeric(5, 1))")
	s.runSQL("INSERT INTO weights VALUES (1, 0.5)")
	var migrationError error
	convertColumn := callbackReader(func() {
		time.Sleep(time.Second) // The gateway starts the COPY.
		_, migrationError = migrator.trySQL("ALTER TABLE weights ALTER kilograms TYPE numeric(8, 3)")
	})
	input := io.MultiReader(strings.NewReader("2\t1.5\n"), convertColumn, strings.NewReader("3\t2.5\n"))
	_, err := s.CopyFrom(c.t.Context(), input, "COPY weights (id, kilograms) FROM STDIN")
	return describeRaceErrors("22P04", err, migrationError)
}
