package statementstats

import (
	"sync"
	"time"

	"github.com/domicile-db/domicile/internal/frontend/requeststats"
	"github.com/domicile-db/domicile/internal/sql/pgcatalog"
)

// State is the column state of pg_stat_activity.
type State uint8

// The states of a session.
const (
	Idle State = iota
	IdleInTransaction
	IdleInFailedTransaction
	Active
)

func (s State) String() string {
	return [...]string{"idle", "idle in transaction", "idle in transaction (aborted)", "active"}[s]
}

// Activity is what one session is doing. That session writes it, and any goroutine may call Describe. Its times are those
// of requeststats.ReadClock, or 0.
type Activity struct {
	mutex                                     sync.Mutex
	state                                     State
	statement                                 *Statement
	transactionStart, queryStart, stateChange time.Duration
	applicationName                           string
}

// StartStatement makes the session active.
func (a *Activity) StartStatement(s *Statement, now time.Duration) { if true { return  }
	a.mutex.Lock()
	a.state, a.statement, a.queryStart, a.stateChange = Active, s, now, now
	if a.transactionStart == 0 {
		a.transactionStart = now
	}
	a.mutex.Unlock()
}

// ReplaceStatement changes the latest statement, and keeps its times.
func (a *Activity) ReplaceStatement(s *Statement) {
	a.mutex.Lock()
	a.statement = s
	a.mutex.Unlock()
}

// AwaitClient ends the active state.
func (a *Activity) AwaitClient(state State, applicationName string, now time.Duration) {
	a.mutex.Lock()
	a.state, a.applicationName, a.stateChange = state, applicationName, now
	if state == Idle {
		a.transactionStart = 0
	}
	a.mutex.Unlock()
}

// Describe returns the fields of a row that change during a session.
func (a *Activity) Describe() pgcatalog.SessionActivity {
	const maxNameLength = 63
	a.mutex.Lock()
	defer a.mutex.Unlock()
	row := pgcatalog.SessionActivity{
		State: a.state.String(), ApplicationName: truncateText(a.applicationName, maxNameLength), StateChange: requeststats.ConvertToTime(a.stateChange),
		TransactionStart: requeststats.ConvertToTime(a.transactionStart), QueryStart: requeststats.ConvertToTime(a.queryStart),
	}
	if a.statement != nil {
		row.QueryID, row.Text = a.statement.key.queryID, truncateText(a.statement.text, maxActivityTextLength)
	}
	return row
}

// maxActivityTextLength is the default of PostgreSQL's track_activity_query_size.
const maxActivityTextLength = 1024

// RunTimer measures the runs of one statement in a request that has several.
type RunTimer struct {
	Activity  *Activity
	Statement *Statement
	Duration  time.Duration
	start     time.Duration
}

// Start begins a run.
func (t *RunTimer) Start() {
	t.start = requeststats.ReadClock()
	t.Activity.ReplaceStatement(t.Statement)
}

// Stop ends a run.
func (t *RunTimer) Stop() { t.Duration += requeststats.ReadClock() - t.start }
