package knownissues

import (
	"fmt"
	"time"
)

// probeLateTimeout returns a violation if request gets 57014 more than tolerance after timeout.
func (s session) probeLateTimeout(request string, timeout, tolerance time.Duration) string {
	s.runSQL(fmt.Sprintf("SET statement_timeout = %d", timeout.Milliseconds()))
	startedAt := time.Now()
	err := s.Exec(s.cluster.t.Context(), request).Close()
	if duration := time.Since(startedAt); getServerError(err).Code == "57014" && duration > timeout+tolerance {
		return fmt.Sprintf("57014 took %s with a statement_timeout of %s", duration, timeout)
	}
	return describeRaceErrors("", err)
}
