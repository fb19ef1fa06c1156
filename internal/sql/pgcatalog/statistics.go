package pgcatalog

import (
	"maps"
	"time"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// hiddenText replaces the statements of the roles whose statistics the reader may not see.
const hiddenText = "<insufficient privilege>"

// statementsView is also in schema public, where PostgreSQL's extension creates it.
const statementsView = "pg_stat_statements"

// defineStatisticsViews returns the views whose rows come from the gateways. They omit PostgreSQL's columns for plans, blocks, WAL and JIT.
func defineStatisticsViews() []*Relation {
	statements := defineView(CatalogSchema, statementsView, nil, `userid:oid=null dbid:oid toplevel:bool=true queryid:int8=null query:text calls:int8
		total_exec_time,min_exec_time,max_exec_time,mean_exec_time,stddev_exec_time:float8 rows,retries,errors:int8`)
	activity := defineView(CatalogSchema, "pg_stat_activity", nil, `datid:oid datname:name pid:int4 leader_pid:int4=null usesysid:oid=null usename:name
		application_name:text client_addr:inet client_hostname:text client_port:int4=null backend_start,xact_start,query_start,state_change:timestamptz
		wait_event_type,wait_event,state:text backend_xid,backend_xmin,query_id:int8=null query,backend_type:text`)
	statements.fetchColumns, activity.fetchColumns = fetchStatementRows, fetchActivityRows
	return []*Relation{statements, activity}
}

// IsFromGateways reports whether the rows of r are statistics, and not a function of the catalog.
func (r *Relation) IsFromGateways() bool { return r.fetchRows != nil || r.fetchColumns != nil }

// fetchStatistics returns the region's reply, and a function that reports whether the reader may see the details of a role.
func fetchStatistics(c *eval.Context, action StatisticsAction, usedColumns []string) (reply StatisticsReply, isVisible func(role string) bool, err error) {
	reader, err := c.Catalog.ResolvePrincipal(c.Role)
	if err != nil {
		return reply, nil, err
	}
	seesAll := c.Catalog.HasPrivilegesOf(reader, catalog.ReadAllStatsRole)
	isVisible = func(role string) bool { return seesAll || c.Catalog.HasPrivilegesOf(reader, role) }
	reply, err = askRegion(c, StatisticsRequest{Action: action}, replyProjection{usedColumns, reader.Name, isVisible})
	return reply, isVisible, err
}

// findRoleOID returns the field for NULL if the role was dropped, or is a user that a node without authentication has admitted.
func (s *snapshot) findRoleOID(name string) any {
	oid, exists := s.roleOIDs[name]
	return selectIf(exists, oid)
}

func convertToMilliseconds[T time.Duration | float64](nanoseconds T) value.Value {
	return value.NewFloat(float64(nanoseconds) / float64(time.Millisecond))
}

func fetchStatementRows(c *eval.Context, s *snapshot, usedColumns []string) (rows []fields, err error) {
	reply, isVisible, err := fetchStatistics(c, ListStatements, usedColumns)
	for _, statement := range reply.Statements {
		mean, deviation := statement.computeMoments()
		row := fields{
			"userid": s.findRoleOID(statement.Role), "dbid": databaseOID, "query": hiddenText, "calls": statement.CallCount, "rows": statement.RowCount,
			"total_exec_time": convertToMilliseconds(statement.TotalTime), "min_exec_time": convertToMilliseconds(statement.MinTime),
			"max_exec_time": convertToMilliseconds(statement.MaxTime), "mean_exec_time": convertToMilliseconds(mean),
			"stddev_exec_time": convertToMilliseconds(deviation), "retries": statement.RetryCount, "errors": statement.ErrorCount,
		}
		if rows = append(rows, row); isVisible(statement.Role) {
			row["queryid"], row["query"] = statement.QueryID, value.NewText(statement.Text)
		}
	}
	return rows, err
}

func convertToTimestamp(microseconds int64) any {
	return selectIf(microseconds != 0, time.UnixMicro(microseconds).UTC().Format(time.RFC3339Nano))
}

func fetchActivityRows(c *eval.Context, s *snapshot, usedColumns []string) (rows []fields, err error) {
	reply, isVisible, err := fetchStatistics(c, ListSessions, usedColumns)
	for _, session := range reply.Sessions {
		row := fields{
			"datid": databaseOID, "datname": databaseName, "pid": session.ProcessID, "usesysid": s.findRoleOID(session.User), "usename": value.NewText(session.User),
			"application_name": value.NewText(session.ApplicationName), "query": hiddenText,
		}
		if rows = append(rows, row); !isVisible(session.User) {
			continue
		}
		isIdle, hasAddress := session.State != "active", session.ClientAddress != ""
		maps.Copy(row, fields{
			"client_addr": selectIf(hasAddress, session.ClientAddress), "client_port": selectIf(hasAddress, session.ClientPort),
			"backend_start": convertToTimestamp(session.BackendStart), "xact_start": convertToTimestamp(session.TransactionStart),
			"query_start": convertToTimestamp(session.QueryStart), "state_change": convertToTimestamp(session.StateChange),
			"wait_event_type": selectIf(isIdle, "Client"), "wait_event": selectIf(isIdle, "ClientRead"), "state": session.State,
			"query_id": selectIf(session.QueryID != 0, session.QueryID), "query": value.NewText(session.Text), "backend_type": "client backend",
		})
	}
	return rows, err
}

// ResetStatementStatistics implements pg_stat_statements_reset, whose optional arguments are a role's OID, a database's OID and a query ID.
func ResetStatementStatistics(c *eval.Context, _ string, arguments []value.Value) (value.Value, error) {
	s, err := loadSnapshot(c)
	if err != nil {
		return value.Null, err
	}
	var filters [3]int64
	for i, argument := range arguments {
		filters[i] = argument.GetInt()
	}
	request := StatisticsRequest{Action: ResetStatements, QueryID: filters[2]}
	if role, isRole := s.objects[uint32(filters[0])].(*catalog.Role); isRole {
		request.Role = role.Name
	}
	if (filters[0] == 0 || request.Role != "") && (filters[1] == 0 || filters[1] == databaseOID) {
		_, err = askRegion(c, request, replyProjection{})
	}
	return value.NewVoid(), err
}

// SignalBackend implements pg_cancel_backend and pg_terminate_backend.
func SignalBackend(c *eval.Context, name string, arguments []value.Value) (value.Value, error) {
	processID, timeout := arguments[0].GetInt(), int64(0)
	if len(arguments) == 2 {
		timeout = arguments[1].GetInt()
	}
	if timeout < 0 {
		return value.Null, sqlerr.New(sqlerr.NumericValueOutOfRange, `"timeout" must not be negative`)
	}
	session, err := findSession(c, processID)
	if err != nil {
		return value.Null, err
	} else if session == nil {
		c.AddNotice(sqlerr.New(sqlerr.Warning, "PID %d is not a session of this region", processID))
		return value.NewBool(false), nil
	}
	request := StatisticsRequest{Action: CancelSession, ProcessID: session.ProcessID}
	if name == "pg_terminate_backend" {
		request.Action = TerminateSession
	}
	if err = authorizeSignal(c, session.User); err == nil {
		_, err = askRegion(c, request, replyProjection{})
	}
	if err != nil || timeout == 0 {
		return value.NewBool(true), err
	}
	return awaitTermination(c, processID, timeout)
}

// findSession returns nil if no session has processID.
func findSession(c *eval.Context, processID int64) (*SessionActivity, error) {
	if processID <= 0 {
		return nil, nil
	}
	projection := replyProjection{usedColumns: []string{"pid", "usename"}, isVisible: func(string) bool { return false }}
	reply, err := askRegion(c, StatisticsRequest{Action: ListSessions, ProcessID: uint32(processID)}, projection)
	if err != nil || len(reply.Sessions) == 0 {
		return nil, err
	}
	return &reply.Sessions[0], nil
}

func authorizeSignal(c *eval.Context, user string) error {
	if _, err := catalog.ReadVersion(c.Store); err != nil {
		return err
	}
	caller, err := c.Catalog.ResolvePrincipal(c.Role)
	// A user without a role is a superuser.
	switch target := c.Catalog.FindRole(user); {
	case err != nil || caller.IsSuperuser:
		return err
	case target == nil || target.IsSuperuser:
		return sqlerr.New(sqlerr.InsufficientPrivilege, "must be a superuser to signal the session of a superuser")
	case !c.Catalog.HasPrivilegesOf(caller, user) && !c.Catalog.HasPrivilegesOf(caller, catalog.SignalBackendRole):
		return sqlerr.New(sqlerr.InsufficientPrivilege, "must be a member of the role whose session is signaled, or of %s", catalog.SignalBackendRole)
	}
	return nil
}

func awaitTermination(c *eval.Context, processID, timeoutMilliseconds int64) (value.Value, error) {
	const pollMilliseconds = 100
	for remaining := timeoutMilliseconds; ; remaining -= pollMilliseconds {
		if session, err := findSession(c, processID); session == nil {
			return value.NewBool(true), err
		} else if remaining <= 0 {
			c.AddNotice(sqlerr.New(sqlerr.Warning, "backend with PID %d did not terminate within %d milliseconds", processID, timeoutMilliseconds))
			return value.NewBool(false), nil
		}
		seconds := value.NewFloat(float64(min(remaining, pollMilliseconds)) / 1000)
		if _, err := c.CallGateway(eval.GatewayCall{Function: "pg_sleep", Arguments: []value.Value{seconds}}); err != nil {
			return value.Null, err
		}
	}
}
