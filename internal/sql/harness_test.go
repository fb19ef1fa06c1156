package sql

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/clusterversion"
	"github.com/domicile-db/domicile/internal/base/kv/kvtest"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/parser"
	"github.com/domicile-db/domicile/internal/sql/pgcatalog"
	"github.com/domicile-db/domicile/internal/sql/principal"
	"github.com/domicile-db/domicile/internal/sql/value"
)

var testRegions = []string{"eu", "us", "br"}

// testNow is 2026-01-01 00:00:00 UTC.
const testNow txn.Time = 1_767_225_600_000_000

// canary marks the personal values of tests. It must appear in nothing that leaves a gateway.
const canary = "canary"

// testDatabase is a gateway and a replica, each with its own Engine, over one in-memory store.
type testDatabase struct {
	t                testing.TB
	gateway, replica *Engine
	store            *kvtest.Store
	home             txn.Home
	serial           uint64
	role             string
	// isInternal makes statements the gateway's own.
	isInternal bool
	// settings holds the results of Environment.GetSetting.
	settings map[string]string
	// readCommittedRow is Environment.ReadCommittedRow.
	readCommittedRow func(txn.Key) (row.Row, txn.Position, error)
}

func newTestDatabase(t testing.TB) *testDatabase { return newTestDatabaseAt(t, clusterversion.Max) }

func newTestDatabaseAt(t testing.TB, version clusterversion.Version) *testDatabase {
	d := &testDatabase{
		t: t, gateway: NewEngine(testRegions), replica: NewEngine(testRegions), store: kvtest.NewStore(0),
		role: principal.Principal{User: "tester", IsUnregistered: true}.Encode(),
	}
	d.raiseClusterVersion(version)
	return d
}

func (d *testDatabase) raiseClusterVersion(version clusterversion.Version) {
	require.NoError(d.t, d.loadCatalog().RaiseClusterVersion(d.store, version))
}

func (d *testDatabase) loadCatalog() *catalog.Catalog {
	c, err := d.gateway.LoadCatalog(d.store)
	require.NoError(d.t, err)
	return c
}

func (d *testDatabase) cloneStore(home txn.Home) *kvtest.Store {
	clone := d.store.Clone()
	clone.Begin(home)
	clone.IsRecording = true
	return clone
}

// dryRun is a transaction after its reconnaissance.
type dryRun struct {
	*Transaction
	store   *kvtest.Store
	calls   []*Call
	results []*Result
	// err ended the run. isSubmittable is false if it came before the failing statement ran.
	err           error
	isSubmittable bool
	// encodedResults, if set, is what a replay that commits must return.
	encodedResults []byte
}

// startTransaction dry-runs script as one transaction. Each statement gets the same arguments.
func (d *testDatabase) startTransaction(script string, mode RunMode, arguments ...string) *dryRun {
	run := d.runStatements(script, mode, arguments...)
	if mode != ReadOnly {
		d.finishDryRun(run, mode)
	}
	if last := len(run.calls) - 1; run.err == nil && last >= 0 {
		if run.err = run.CheckDeferredKeys(run.store, run.calls[last]); run.err != nil {
			run.results = run.results[:last]
		}
	}
	return run
}

// finishDryRun repeats run until it has no shared argument that must be personal.
func (d *testDatabase) finishDryRun(run *dryRun, mode RunMode) {
	for run.isSubmittable {
		isChanged, err := run.ConcealRepeatedValues(run.calls)
		if err != nil {
			run.results, run.err, run.isSubmittable = nil, err, false
		}
		if !isChanged {
			return
		}
		run.Restart()
		run.store, run.results, run.err = d.cloneStore(d.home), nil, nil
		for c := d.loadCatalog(); run.err == nil && len(run.results) < len(run.calls); c = run.GetCatalog() {
			run.runCall(c, run.calls[len(run.results)], mode)
		}
	}
}

func (run *dryRun) runCall(c *catalog.Catalog, call *Call, mode RunMode) {
	result, err := run.Run(c, run.store, call, mode)
	if err == nil {
		run.results = append(run.results, result)
	}
	// A gateway submits neither a failed global transaction nor a residency violation.
	run.err, run.isSubmittable = err, err == nil || !call.Prepared.WritesGlobal && !sqlerr.HasCode(err, sqlerr.InsufficientPrivilege)
}

func (d *testDatabase) runStatements(script string, mode RunMode, arguments ...string) *dryRun {
	d.serial++
	run := &dryRun{store: d.cloneStore(d.home), Transaction: d.gateway.NewTransaction(Environment{
		RunAtGateway: d.answerSessionCall, ReadCommittedRow: d.readCommittedRow, GetSetting: func(name string) string { return d.settings[name] },
		Now: testNow, Seed: d.serial, Role: d.role, Home: d.home, ReferenceOwner: txn.ID{Origin: 1, Serial: d.serial},
	})}
	var statements []*parser.Statement
	statements, run.err = parser.Parse(script)
	for c := d.loadCatalog(); run.err == nil && len(run.calls) < len(statements); c = run.GetCatalog() {
		var call *Call
		if call, run.err = d.bindStatement(run.Transaction, c, statements[len(run.calls)], arguments); run.err != nil {
			run.isSubmittable = false
			break
		}
		run.calls = append(run.calls, call)
		run.runCall(c, call, mode)
	}
	return run
}

func (d *testDatabase) bindStatement(t *Transaction, c *catalog.Catalog, s *parser.Statement, texts []string) (*Call, error) {
	if d.isInternal {
		internal := *s
		internal.IsInternal, s = true, &internal
	}
	prepared, err := d.gateway.Prepare(c, s, nil)
	if err != nil {
		return nil, err
	}
	arguments := make([]value.Value, len(prepared.ParameterTypes))
	for i, parameterType := range prepared.ParameterTypes {
		arguments[i], err = value.ParseText(parameterType.GetArgumentType(), texts[i], nil)
		require.NoError(d.t, err)
	}
	return t.Bind(prepared, arguments)
}

// replayRun replays run on a store that resolves no reference, and commits if the replay does.
func (d *testDatabase) replayRun(run *dryRun) (*kvtest.Store, []*Result, error) {
	program := run.EncodeProgram(run.calls)
	c, err := d.replica.LoadCatalog(d.store)
	require.NoError(d.t, err)
	store, silentStore := d.cloneStore(kvtest.NoGateway), d.cloneStore(kvtest.NoGateway)
	encoded, commit, err := d.replica.Replay(c, store, program, true)
	if err != nil {
		return store, nil, err
	}
	noResults, silentCommit, err := d.replica.Replay(c, silentStore, program, false)
	require.NoError(d.t, err)
	require.Nil(d.t, noResults)
	require.True(d.t, commit == silentCommit && store.HasEqualRows(silentStore), "encodeResults changed the outcome")

	require.NoError(d.t, checkCanary("program", program))
	require.NoError(d.t, checkCanary("results", encoded))
	for key, stored := range store.All() {
		require.NoError(d.t, checkCanary("row", slices.Concat([]byte(key), stored)))
	}
	results, err := run.DecodeResults(run.calls, encoded)
	require.Equal(d.t, commit, err == nil)
	if commit && run.encodedResults != nil {
		require.Equal(d.t, encoded, run.encodedResults)
	}
	if commit {
		d.store = store.Clone()
		d.store.CopyValues(run.store)
		d.store.Begin(d.home)
	}
	return store, results, err
}

// answerSessionCall is answerGatewayCall with d.settings.
func (d *testDatabase) answerSessionCall(call *eval.GatewayCall) (value.Value, error) {
	if call.Function == "current_setting" && d.settings != nil {
		return value.NewText(d.settings[call.Arguments[0].GetText()]), nil
	}
	return answerGatewayCall(call)
}

// answerGatewayCall is a gateway without sessions or statistics.
func answerGatewayCall(call *eval.GatewayCall) (value.Value, error) {
	switch call.Function {
	case pgcatalog.StatisticsFunction:
		return value.NewText("{}"), nil
	case eval.MeasurementFunction:
		return call.Measurement, nil
	}
	return value.Null, sqlerr.NewUnsupported("%s outside a session", call.Function)
}

func checkCanary(name string, data []byte) error {
	if bytes.Contains(bytes.ToLower(data), []byte(canary)) {
		return fmt.Errorf("the %s holds a personal value: %q", name, data)
	}
	return nil
}

// checkFootprint returns an error if an access in actual, outside the Global home, is not in declared.
func checkFootprint(declared, actual []kvtest.Access) error {
	for _, access := range actual {
		isCovered := slices.ContainsFunc(declared, func(other kvtest.Access) bool {
			return (other.Mode == access.Mode || other.Mode == txn.Write) &&
				bytes.Equal(other.Span.Start, access.Span.Start) && bytes.Equal(other.Span.End, access.Span.End)
		})
		if !isCovered && access.Span.Start.GetHome() != txn.Global {
			return fmt.Errorf("access %v is outside the footprint", access)
		}
	}
	return nil
}

// executeScript runs script as one transaction, as a gateway does, and returns its formatted outcome.
// A script that writes is dry-run and replayed, and both must agree.
func (d *testDatabase) executeScript(script string, arguments ...string) string {
	run := d.startTransaction(script, ReadOnly, arguments...)
	if !sqlerr.HasCode(run.err, sqlerr.ReadOnlySQLTransaction) {
		return formatOutcome(run, run.results, run.err)
	}
	return d.sequenceScript(script, arguments...)
}

func (d *testDatabase) sequenceScript(script string, arguments ...string) string {
	run := d.startTransaction(script, ReconnaissanceAllBranches, arguments...)
	run.encodedResults = run.EncodeResults(run.calls, run.results)
	expected := formatOutcome(run, run.results, run.err)
	if run.isSubmittable {
		store, results, err := d.replayRun(run)
		require.Equal(d.t, expected, formatOutcome(run, results, err), "replay of %s", script)
		require.True(d.t, err != nil || store.HasEqualRows(run.store), "rows after the replay of %s", script)
		require.NoError(d.t, checkFootprint(run.store.Accesses, store.Accesses), script)
	}
	return expected
}

// mustExecute is executeScript for a script that must succeed.
func (d *testDatabase) mustExecute(script string, arguments ...string) string {
	outcome := d.executeScript(script, arguments...)
	require.NotContains(d.t, outcome, "ERROR", script)
	return outcome
}

func formatOutcome(run *dryRun, results []*Result, err error) string {
	var lines []string
	for _, result := range results {
		if revealErr := run.Reveal(result, run.store.Resolve); revealErr != nil {
			err = revealErr
			break
		}
		lines = append(lines, formatResult(result)...)
	}
	if err != nil {
		for _, notice := range sqlerr.Convert(err).Notices {
			lines = append(lines, formatReport("NOTICE", notice))
		}
		lines = append(lines, formatReport("ERROR", sqlerr.Convert(err)))
	}
	return strings.Join(lines, "\n")
}

func formatResult(result *Result) []string {
	var lines, header []string
	for _, notice := range result.Notices {
		lines = append(lines, formatReport("NOTICE", notice))
	}
	for _, column := range result.Columns {
		header = append(header, column.Name+":"+column.Type.Kind.GetName())
	}
	if header != nil {
		lines = append(lines, strings.Join(header, " | "))
	}
	for _, row := range result.Rows {
		var cells []string
		for _, v := range row {
			cells = append(cells, v.String())
		}
		lines = append(lines, "> "+strings.Join(cells, " | "))
	}
	return append(lines, result.Tag)
}

func formatReport(severity string, report *sqlerr.Error) string {
	text := fmt.Sprintf("%s %s: %s", severity, report.Code, report.Message)
	if report.Detail != "" {
		text += "\nDETAIL: " + report.Detail
	}
	if report.Hint != "" {
		text += "\nHINT: " + report.Hint
	}
	return text
}

// convertToVersion1 returns program as a gateway of that version would have encoded it.
func convertToVersion1(program []byte) []byte { return append([]byte{1}, program[2:]...) }
