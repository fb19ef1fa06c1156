package stagebench

import (
	"fmt"
	"time"

	"github.com/domicile-db/domicile/internal/base/kv"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/base/workspace"
	"github.com/domicile-db/domicile/internal/exec/shard"
	"github.com/domicile-db/domicile/internal/sql"
	"github.com/domicile-db/domicile/internal/sql/parser"
	"github.com/domicile-db/domicile/internal/sql/principal"
	"github.com/domicile-db/domicile/internal/sql/value"
	"github.com/domicile-db/domicile/internal/storage/personal"
	"github.com/domicile-db/domicile/internal/tools/workload"
)

// These equal the constants of the gateway and the submitter.
const (
	recordLifetime                     = 3 * time.Second
	positionMargin                     = 5 * time.Millisecond
	exchangedInputLimit txn.InputLimit = 27
)

var clientRole = principal.Principal{User: "domicile", IsUnregistered: true}.Encode()

// submission is what a gateway sends to a log.
type submission struct {
	Record, Section []byte
	Resolution      txn.Resolution
}

// attempt is one submission of a call.
type attempt struct {
	submission
	call   workload.Call
	record txn.Record
	// homeResolutions replaces Resolution in a cross-border attempt.
	homeResolutions map[txn.Home]txn.Resolution
	// result is that of the dry run.
	result []byte
	sentAt txn.Time
	// answeredAt is 0 until the attempt has executed.
	answeredAt  txn.Time
	isCommitted bool
}

// dryRunner turns calls into submissions, with the steps of a gateway. It is not goroutine-safe.
type dryRunner struct {
	database *referenceDatabase
	prepared map[string]*sql.Prepared
}

func convertArguments(arguments []any) []value.Value {
	values := make([]value.Value, len(arguments))
	for i, argument := range arguments {
		switch typed := argument.(type) {
		case int64:
			values[i] = value.NewInt(typed)
		case float64:
			values[i] = value.NewFloat(typed)
		case bool:
			values[i] = value.NewBool(typed)
		default:
			values[i] = value.NewText(argument.(string))
		}
	}
	return values
}

// encodeResult returns the argument of workload.Call.Finish.
func encodeResult(result *sql.Result) []byte {
	if len(result.Rows) == 0 || result.Rows[0][0].IsNull() {
		return nil
	}
	return result.Rows[0][0].AppendBinary(nil, result.Columns[0].Type)
}

func (r *dryRunner) beginTransaction(home txn.Home, id txn.ID, now txn.Time) *sql.Transaction {
	return r.database.engine.NewTransaction(sql.Environment{Now: now, Seed: id.Serial, Role: clientRole, Home: home, ReferenceOwner: id})
}

// buildGlobalRecord takes a call with any number of statements.
func (r *dryRunner) buildGlobalRecord(call workload.Call, id txn.ID, now txn.Time) (*txn.Record, error) {
	statements, err := parser.Parse(call.SQL)
	if err != nil {
		return nil, err
	}
	t, current, recorder := r.beginTransaction(0, id, now), r.database.catalog, workspace.NewRecorder(gatewaySource{r.database, 0}, 0, id)
	calls := make([]*sql.Call, len(statements))
	for i, statement := range statements {
		prepared, err := r.database.engine.Prepare(current, statement, nil)
		if err == nil {
			calls[i], err = t.Bind(prepared, convertArguments(call.Arguments))
		}
		if err == nil {
			_, err = t.Run(current, recorder, calls[i], sql.Reconnaissance)
		}
		if err != nil {
			return nil, err
		}
		current = t.GetCatalog()
	}
	header := txn.Header{ID: id, Expiry: now.Add(recordLifetime), Homes: txn.NewHomeSet(txn.Global)}
	return &txn.Record{Header: header, ReferenceOwner: id, Program: t.EncodeProgram(calls)}, nil
}

func (r *dryRunner) bindCall(t *sql.Transaction, call workload.Call) (*sql.Call, error) {
	if r.prepared[call.SQL] == nil {
		statements, err := parser.Parse(call.SQL)
		if err != nil {
			return nil, err
		}
		if r.prepared[call.SQL], err = r.database.engine.Prepare(r.database.catalog, statements[0], nil); err != nil {
			return nil, err
		}
	}
	return t.Bind(r.prepared[call.SQL], convertArguments(call.Arguments))
}

// completeAttempt needs the call, the time, and the record's ID and Reported range of a. The database has executed all batches through frontier.
func (r *dryRunner) completeAttempt(a *attempt, frontier txn.Seal, mode sql.RunMode) error {
	home, record := txn.Home(a.call.Region), &a.record
	t := r.beginTransaction(home, record.ID, a.sentAt)
	bound, err := r.bindCall(t, a.call)
	if err != nil {
		return err
	}
	recorder := workspace.NewRecorder(gatewaySource{r.database, home}, home, record.ID)
	result, err := t.Run(r.database.catalog, recorder, bound, mode)
	if err != nil {
		return fmt.Errorf("%.60q: %w", a.call.SQL, err)
	}
	record.Footprint = recorder.GetAccesses().BuildFootprint()
	record.Homes, record.Buckets = record.Footprint.CollectHomes(), record.Footprint.CollectBuckets()
	isLocal := record.Homes == txn.NewHomeSet(home)
	if !isLocal && mode != sql.ReconnaissanceAllBranches {
		return r.completeAttempt(a, frontier, sql.ReconnaissanceAllBranches)
	}
	record.ReferenceOwner, record.PersonalHome, record.InputLimit = record.ID, home, exchangedInputLimit
	record.Program, record.Expiry, record.Position = t.EncodeProgram([]*sql.Call{bound}), a.sentAt.Add(recordLifetime), txn.Position{Era: frontier.Era, Time: frontier.Time}
	a.Section, record.PersonalSlots = personal.BuildSection(recorder.IterateStoredValues)
	if !isLocal {
		// No batch has an odd time, so no frontier covers a record that has yet to execute.
		seal := r.database.findSeal(a.sentAt.Add(a.getLongestDelay()+positionMargin) | 1)
		record.View, record.Position = txn.InitialView, txn.NewCrossBorderPosition(seal, record.ID)
	}
	switch speculation := r.speculate(record, frontier); {
	case speculation == nil:
	case isLocal:
		resolved := record.BuildResolved(&speculation.Writes, shard.SelectExecutingBucket(&record.Footprint))
		a.Resolution = txn.Resolution{Record: resolved.Encode(), ReadSet: speculation.ReadSet.Encode(), Inputs: speculation.Inputs}
	default:
		a.homeResolutions = speculation.BuildHomeResolutions(record)
	}
	a.Record, a.result = record.Encode(), encodeResult(result)
	return nil
}

// getLongestDelay returns the one-way delay from the gateway to the farthest home.
func (a *attempt) getLongestDelay() (longest time.Duration) {
	for home := range a.record.Homes.All() {
		longest = max(longest, getOneWayDelay(a.record.PersonalHome, home))
	}
	return longest
}

// speculate returns nil if record has no write set. It takes the rows of another home from the database too, but reports
// the frontier of a mirror. If a row has changed since that frontier, the leader finds a conflict whatever was read.
func (r *dryRunner) speculate(record *txn.Record, frontier txn.Seal) *workspace.Speculation {
	d := r.database
	buildProvenance := func(home txn.Home, version txn.Position) *workspace.Provenance {
		provenance := &workspace.Provenance{Frontier: frontier, Version: version}
		if home != record.PersonalHome {
			provenance.Frontier = d.findSeal(frontier.Time.Add(-getOneWayDelay(home, record.PersonalHome) - txn.LoadedAppendInterval))
		}
		return provenance
	}
	var observations workspace.Observations
	for _, access := range record.Footprint.Keys {
		stored := d.getRow(access.Key)
		observations.AddPointRead(access.Key, stored.Row, buildProvenance(access.Key.GetHome(), stored.position))
	}
	for _, access := range record.Footprint.Spans {
		observations.AddScanPage(access.Start.GetHome(), buildProvenance(access.Start.GetHome(), txn.Position{}))
		// After an error, Speculate returns nil.
		_ = observations.ObserveScan(d.Scan, access.Span, 0, func(txn.Key, row.Row) (bool, error) { return true, nil })
	}
	speculation := observations.Speculate(record, d.era, d.global, func(store kv.Store) ([]byte, bool, error) {
		return d.engine.Replay(d.catalog, store, record.Program, false)
	})
	if speculation != nil {
		speculation.ReadSet.GlobalDigest = d.global.GetDigest()
	}
	return speculation
}
