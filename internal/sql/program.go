package sql

import (
	"bytes"
	"errors"
	"slices"
	"time"

	"github.com/domicile-db/domicile/internal/base/clusterversion"
	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/kv"
	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql/builtin"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/erasure/legacy"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// A program starts with its version, which from 4 on is the cluster version of its catalog. The rest is:
//
//	the reconnaissance's eval.Budget.GetStepExponent (not in version 1) | programHasUUIDKey
//	now, seed, the builtin.UUIDKey if it has one, home, time zone ("" for UTC), the encoded principal.Principal
//	the memo of personal computations
//	the number of calls, and for each:
//	    statement index << 3 | has time zone << 2 | has principal << 1 | has digest
//	    its descriptor, if the index is that of a statement not seen before
//	    the digest, if it has one (see partialDigestMarker and modificationMarker)
//	    the principal of this and later calls, if it has one
//	    the time zone of this and later calls, if it has one
//	    its statement_timestamp(), if it may read that
//	    one value for each parameter
//
// The version also selects the evaluator: see builtin.ProgramVersion.

// programHasUUIDKey is set only from version 5 on.
const programHasUUIDKey = 1 << 7

// The flags in the header of a call.
const (
	callHasDigest    = 1
	callHasPrincipal = 2
	callHasTimeZone  = 4
	callFlagCount    = 3
)

// EncodeProgram returns the public program of calls, with the memo of the dry run since Restart.
func (t *Transaction) EncodeProgram(calls []*Call) []byte {
	environment := &t.environment
	w := make(codec.Writer, 0, 256)
	version := clusterversion.First
	if len(calls) > 0 {
		version = calls[0].Prepared.compiled.dependencies.clusterVersion
	}
	w.PutByte(byte(version))
	var flags byte
	if version >= 5 && environment.UUIDKey != (builtin.UUIDKey{}) {
		flags = programHasUUIDKey
	}
	w.PutByte(t.attempt.budget.GetStepExponent() | flags)
	w.PutInt(int64(environment.Now))
	w.PutFixed64(environment.Seed)
	if flags != 0 {
		w = append(w, environment.UUIDKey[:]...)
	}
	w.PutByte(byte(environment.Home))
	role, zone := environment.Role, environment.TimeZone
	if len(calls) > 0 {
		role, zone = calls[0].role, calls[0].zone
	}
	encodeTimeZone(&w, zone)
	w.PutString(role)
	t.oracle.Encode(&w)

	w.PutCount(len(calls))
	indexes := map[string]uint64{}
	for _, call := range calls {
		source := call.Prepared.compiled.descriptor
		index, isSeen := indexes[string(source)]
		if !isSeen {
			if index = uint64(len(indexes)); len(calls) > 1 {
				indexes[string(source)] = index
			}
		}
		header := index << callFlagCount
		if call.hasDigest {
			header |= callHasDigest
		}
		if call.role != role {
			header |= callHasPrincipal
		}
		if call.zone != zone {
			header |= callHasTimeZone
		}
		w.PutUint(header)
		if !isSeen {
			w.PutBytes(source)
		}
		if call.hasDigest {
			if len(call.modifications.relations) > 0 {
				call.modifications.encodeDigest(&w)
			}
			call.encodeDigest(&w)
		}
		if call.role != role {
			role = call.role
			w.PutString(role)
		}
		if call.zone != zone {
			zone = call.zone
			encodeTimeZone(&w, zone)
		}
		if call.Prepared.ReadsStatementTime() {
			w.PutInt(int64(call.StatementTime))
		}
		if call.Prepared.compiled.effects.SkipsLockedRows {
			w.PutCount(len(call.RowLocks.SkippedRows))
			for _, row := range call.RowLocks.SkippedRows {
				row.Encode(&w)
			}
		}
		encodeRow(&w, call.arguments)
	}
	return w
}

// EstimateStepCount returns the steps of the reconnaissance of program, rounded up to a power of two, or 0 if unknown.
func EstimateStepCount(program []byte) int {
	const maxExponent = 30
	if len(program) < 2 || program[0] < 2 || program[0] > byte(clusterversion.Max) {
		return 0
	}
	return 1 << min(program[1]&^programHasUUIDKey, maxExponent) / 2
}

func encodeTimeZone(w *codec.Writer, zone *time.Location) {
	if zone == nil || zone == time.UTC {
		w.PutString("")
	} else {
		w.PutString(zone.String())
	}
}

// decodeTimeZone returns nil for UTC.
func decodeTimeZone(r *codec.Reader) (*time.Location, error) {
	if name := r.GetString(); name != "" {
		return value.LoadTimeZone(name)
	}
	return nil, nil
}

// Replay executes program on store. If encodeResults is set it returns the input of DecodeResults.
//
// A SQL error gives commit=false and is inside results. err is only a scheduling signal from store,
// or kv.ErrStaleGuess. DDL changes the catalog for the later statements of the program.
func (e *Engine) Replay(c *catalog.Catalog, store kv.Store, program []byte, encodeResults bool) (results []byte, commit bool, err error) {
	return e.ReplayWithInterrupt(c, store, program, encodeResults, nil)
}

// ReplayWithInterrupt is Replay for a gateway. interrupt is like Environment.Interrupt. Once it has returned an error, the
// outcome is not that of a replica.
func (e *Engine) ReplayWithInterrupt(c *catalog.Catalog, store kv.Store, program []byte, encodeResults bool, interrupt func() error) (results []byte, commit bool, err error) {
	x := e.acquireExecution(c, store, eval.Replay)
	defer e.releaseExecution(x)
	x.Interrupt = interrupt
	x.encodedResults.PutByte(resultsVersion)
	if err = e.replayCalls(x, program, encodeResults); err != nil {
		failure, isSQL := errors.AsType[*sqlerr.Error](err)
		if !isSQL {
			return nil, false, err
		}
		x.encodedResults.PutByte(entryError)
		failure.Encode(&x.encodedResults)
		codec.PutList(&x.encodedResults, failure.Notices, (*sqlerr.Error).Encode)
	} else if global, isGlobal := store.(kv.GlobalStore); isGlobal && !x.IsBeforeVersion3 && global.HasHomedWrites() {
		return nil, false, kv.ErrStaleGuess // the dry run took another branch
	}
	if encodeResults {
		results = insertGatewayCallCount(slices.Clone(x.encodedResults), x.GatewayCallCount)
	}
	return results, err == nil, nil
}

func (e *Engine) replayCalls(x *execution, program []byte, encodeResults bool) error {
	r := codec.NewReader(program)
	if err := x.decodeEnvironment(&r); err != nil {
		return err
	} else if !x.IsBeforeVersion4 && r.Err() == nil && x.ClusterVersion != x.Catalog.ClusterVersion {
		return kv.ErrStaleGuess // an upgrade was finalized after the dry run
	}
	switch x.ProgramVersion {
	case builtin.ProgramVersion1:
		e = e.version1
	case builtin.ProgramVersion2:
		e = e.version2
	case builtin.ProgramVersion3:
		e, x.NewRowObserver = e.version3, legacy.NewRowObserver
	}
	for remainingCount := r.GetCount(); remainingCount > 0; remainingCount-- {
		header := r.GetUint()
		s, err := e.decodeStatement(x, &r, header>>callFlagCount)
		if err != nil {
			return err
		}
		hasDigest, digest := header&callHasDigest != 0, expectedDigest{}
		if hasDigest {
			digest = x.decodeDigest(&r)
		}
		if header&callHasPrincipal != 0 {
			x.Role = r.GetString()
		}
		if header&callHasTimeZone != 0 {
			if x.TimeZone, err = decodeTimeZone(&r); err != nil {
				return err
			}
		}
		if x.StatementTime = 0; s.effects.ReadsStatementTime {
			x.StatementTime = txn.Time(r.GetInt())
		}
		if x.RowLocks.SkippedRows = nil; s.effects.SkipsLockedRows {
			for range r.GetCount() {
				x.RowLocks.SkippedRows = append(x.RowLocks.SkippedRows, txn.DecodeRowHash(&r))
			}
		}
		arguments := x.PushValues(len(s.parameterTypes))
		for i := range arguments {
			arguments[i] = x.Arena.Decode(&r)
		}
		if r.Err() != nil {
			break
		}
		sink := discardRows
		if hasDigest || encodeResults {
			sink = encodeRows
		}
		x.Slots, x.Modifications = arguments, nil
		if len(digest.modifications.relations) > 0 {
			x.Modifications = eval.NewModificationLog()
		}
		zone := x.TimeZone
		tagCount, err := x.runStatement(s, sink)
		x.TimeZone = zone // a change by set_config reaches the later calls through their headers
		if hasDigest {
			err = x.verifyDigest(digest, tagCount, err)
		}
		if err == nil && remainingCount == 1 && hasCommitWork(&x.Budget) {
			if err = x.runCommitWork(); err != nil && encodeResults && x.ClusterVersion >= 5 {
				x.encodeResult(tagCount, !hasDigest) // the error is that of the commit
			}
		}
		if err != nil {
			return err
		}
		if x.PopValues(arguments); encodeResults {
			x.encodeResult(tagCount, !hasDigest)
		}
	}
	if r.Finish() != nil {
		return newCorruptError("program")
	}
	// Other DDL has come between the dry run and this global record, which now needs a staged change.
	if x.Catalog != x.committedCatalog && !x.IsStaged && len(x.Catalog.ListPendingWork()) > 0 {
		return kv.ErrStaleGuess
	}
	return nil
}

func (x *execution) decodeEnvironment(r *codec.Reader) (err error) {
	hasUUIDKey := false
	switch version := clusterversion.Version(r.GetByte()); version {
	case 3:
		x.ProgramVersion = builtin.ProgramVersion3
		x.LimitReplay(r.GetByte())
	case 2:
		x.ProgramVersion = builtin.ProgramVersion2
		x.LimitReplay(r.GetByte())
	case 1:
		x.ProgramVersion = builtin.ProgramVersion1
	default:
		if version == 0 || version > clusterversion.Max {
			r.Fail()
		}
		exponent := r.GetByte()
		x.ClusterVersion, hasUUIDKey = version, exponent&programHasUUIDKey != 0
		x.LimitReplay(exponent &^ programHasUUIDKey)
	}
	x.Now = txn.Time(r.GetInt())
	x.SetSeed(r.GetFixed64())
	if hasUUIDKey {
		copy(x.UUIDKey[:], r.GetRaw(len(x.UUIDKey)))
	}
	x.Home = txn.Home(r.GetByte())
	x.TimeZone, err = decodeTimeZone(r)
	if role := r.GetBytes(); string(role) != x.previousRole {
		x.previousRole = string(role)
	}
	x.Role = x.previousRole
	x.Oracle = eval.DecodeOracle(r)
	return err
}

// decodeStatement returns the program's statement at index, compiled for the current catalog.
func (e *Engine) decodeStatement(x *execution, r *codec.Reader, index uint64) (*compiledStatement, error) {
	c, seenCount := x.Catalog, uint64(len(x.programStatements))
	if index < seenCount {
		if s := x.programStatements[index]; s.dependencies.areCurrent(c) {
			return s, nil
		}
		return nil, kv.ErrStaleGuess
	}
	if index > seenCount {
		return nil, newCorruptError("program")
	}
	s, err := e.findFingerprinted(c, r.GetBytes())
	if err == nil {
		x.programStatements = append(x.programStatements, s)
	}
	return s, err
}

// findFingerprinted returns the statement that a gateway compiled to source, or kv.ErrStaleGuess if its dependencies
// differ in c.
func (e *Engine) findFingerprinted(c *catalog.Catalog, source descriptor) (*compiledStatement, error) {
	if len(source) < fingerprintBytes {
		return nil, newCorruptError("program")
	}
	s, isCached := e.statements.GetBytes(source)
	if !isCached {
		// The gateway compiled this text, so a failure here means that the catalog has changed.
		var err error
		if s, err = e.compileForReplay(c, source.withFingerprint(0)); err != nil || !bytes.Equal(s.descriptor, source) {
			return nil, kv.ErrStaleGuess
		}
		e.cacheStatement(source, s)
	}
	if !s.dependencies.areCurrent(c) {
		return nil, kv.ErrStaleGuess
	}
	return s, nil
}

// verifyDigest returns 40001 unless the statement that just ran, and returned err, gave the result
// that the client saw. That is an error only for a call that was passed to ExpectFailure.
func (x *execution) verifyDigest(expected expectedDigest, tagCount int64, err error) error {
	if err == nil && x.matchesDigest(expected, tagCount) {
		return nil
	}
	if matchesFailureDigest(err, expected.digest) {
		return nil // ROLLBACK TO follows
	}
	if _, isSQL := errors.AsType[*sqlerr.Error](err); err != nil && !isSQL {
		return err
	}
	return sqlerr.New(sqlerr.SerializationFailure, "could not serialize access due to a concurrent update").
		WithDetail("A result that this transaction returned has changed.").WithHint("The transaction might succeed if retried.")
}

// ListForeignCopies returns the values that other homes must add to the record of EncodeProgram.
func (t *Transaction) ListForeignCopies() []txn.ValueCopy { return t.oracle.ListForeignCopies() }
