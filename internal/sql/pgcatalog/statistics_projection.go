package pgcatalog

import "slices"

// A transaction that writes logs its StatisticsReply, which other regions may receive. So it logs only what its statement reads.
// A replay derives the same values of those columns from the reduced reply.

// replyProjection is what one scan of a statistics view reads.
type replyProjection struct {
	usedColumns []string
	// readerName is that of the reader's role, and isVisible reports whether it may see the details of another.
	readerName string
	isVisible  func(role string) bool
}

func (p replyProjection) readsAny(columns []string) bool {
	return slices.ContainsFunc(columns, func(column string) bool { return slices.Contains(p.usedColumns, column) })
}

// keepIfUsed returns field if p reads one of columns, and else the zero value.
func keepIfUsed[T any](p replyProjection, field T, columns ...string) (kept T) {
	if p.readsAny(columns) {
		return field
	}
	return kept
}

// projectRole returns role if p reads one of columns, and else a name that is equally visible.
func (p replyProjection) projectRole(role string, columns ...string) string {
	if p.readsAny(columns) {
		return role
	} else if p.isVisible(role) {
		return p.readerName
	}
	return ""
}

func (p replyProjection) projectReply(reply *StatisticsReply) StatisticsReply {
	projected := StatisticsReply{SilentNodeCount: reply.SilentNodeCount}
	for _, statement := range reply.Statements {
		projected.Statements = append(projected.Statements, p.projectStatement(statement))
	}
	for _, session := range reply.Sessions {
		projected.Sessions = append(projected.Sessions, p.projectSession(session))
	}
	return projected
}

func (p replyProjection) projectStatement(s StatementStatistics) StatementStatistics {
	kept := StatementStatistics{
		Role: p.projectRole(s.Role, "userid"), ErrorCount: keepIfUsed(p, s.ErrorCount, "errors"), RetryCount: keepIfUsed(p, s.RetryCount, "retries"),
		Executions: keepIfUsed(p, s.Executions, "calls", "rows", "total_exec_time", "min_exec_time", "max_exec_time", "mean_exec_time", "stddev_exec_time"),
	}
	if p.isVisible(s.Role) {
		kept.QueryID, kept.Text = keepIfUsed(p, s.QueryID, "queryid"), keepIfUsed(p, s.Text, "query")
	}
	return kept
}

func (p replyProjection) projectSession(s SessionActivity) SessionActivity {
	kept := SessionActivity{
		ProcessID: keepIfUsed(p, s.ProcessID, "pid"), User: p.projectRole(s.User, "usename", "usesysid"), ApplicationName: keepIfUsed(p, s.ApplicationName, "application_name"),
	}
	if !p.isVisible(s.User) {
		return kept
	}
	kept.ClientAddress, kept.ClientPort = keepIfUsed(p, s.ClientAddress, "client_addr"), keepIfUsed(p, s.ClientPort, "client_port")
	if kept.ClientAddress == "" && s.ClientAddress != "" {
		kept.ClientAddress = keepIfUsed(p, "0.0.0.0", "client_port") // a session without an address has no port
	}
	kept.State, kept.Text, kept.QueryID = keepIfUsed(p, s.State, "state", "wait_event_type", "wait_event"), keepIfUsed(p, s.Text, "query"), keepIfUsed(p, s.QueryID, "query_id")
	kept.BackendStart, kept.TransactionStart = keepIfUsed(p, s.BackendStart, "backend_start"), keepIfUsed(p, s.TransactionStart, "xact_start")
	kept.QueryStart, kept.StateChange = keepIfUsed(p, s.QueryStart, "query_start"), keepIfUsed(p, s.StateChange, "state_change")
	return kept
}
