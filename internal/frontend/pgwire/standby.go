package pgwire

// A node that is cut off from its home still accepts logins, for stale reads. Such a session looks like that of a standby, so that a
// client with several hosts and target_session_attrs=read-write tries the next one. libpq reads in_hot_standby, and pgx sends
// SHOW transaction_read_only.

// setStandby runs between transactions. normalized is the value of in_hot_standby.
func (s *settingStore) setStandby(normalized string) {
	s.initial = s.initial.replaceValue(inHotStandbyIndex, normalized)
	s.replaceAllValues(s.current.replaceValue(inHotStandbyIndex, normalized))
}

func (c *connection) isIdleStandby() bool {
	return c.transaction.status == statusIdle && c.settings.current[inHotStandbyIndex] == "on"
}

// refreshStandby precedes ReadyForQuery.
func (c *connection) refreshStandby() {
	if c.isIdleStandby() && !c.server.IsHomeUnreachable() {
		c.settings.setStandby("off")
	}
}
