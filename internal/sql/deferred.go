package sql

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/domicile-db/domicile/internal/base/kv"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql/builtin"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/parser"
	"github.com/domicile-db/domicile/internal/sql/plan"
	"github.com/domicile-db/domicile/internal/sql/plpgsql"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// A deferred call is one row in the home of the gateway that received it. That home has one queue for
// each region, which holds the calls that await that region; a call starts in the queue for the home
// itself. Every step (run, move, fail) deletes the row that it started from in the same transaction,
// and fails if it is gone, so any number of nodes may attempt a step and exactly one succeeds.

const (
	// FailedCallRetention is how long domicile.deferred_calls lists a failure.
	FailedCallRetention    = 30 * 24 * time.Hour
	maxFailureMessageBytes = 1024
	queueEntryConstraint   = "domicile.deferred_calls"
)

// NewCallQueueSpan returns the queue of the calls that were deferred in home and await the home awaited.
// Its order is that of their transactions' start times.
func NewCallQueueSpan(home, awaited txn.Home) txn.Span {
	return txn.NewPrefixSpan(txn.NewKey(home, firstCallQueueRelation+txn.RelationID(awaited)))
}

// DeferredCall is a decoded queue entry.
type DeferredCall struct {
	// Role and TimeZone are those of the deferring transaction. TimeZone is "" for UTC.
	Role, TimeZone string

	// queuedAt and nonce are the key within a relation.
	queuedAt     txn.Time
	nonce        int64
	schema, name string
	// arguments are NULL or text, in a form that means the same in every time zone.
	arguments []value.Value
	// failedAt is 0 unless the call has failed.
	failedAt                txn.Time
	errorCode, errorMessage string
}

func (call *DeferredCall) buildKey(relation txn.Key) txn.Key {
	return slices.Clone(relation).AppendInt(int64(call.queuedAt)).AppendInt(call.nonce)
}

// ComputeID returns a number that identifies call in every queue.
func (call *DeferredCall) ComputeID() int64 {
	return (call.nonce ^ int64(call.queuedAt)) & math.MaxInt64
}

// encode starts with the expiry, which matters only in the relation of failed calls.
func (call *DeferredCall) encode() row.Row {
	encoded := row.Row{}.AppendInt(int64(call.failedAt.Add(FailedCallRetention))).AppendInt(int64(call.failedAt)).AppendInt(int64(call.queuedAt)).AppendInt(call.nonce)
	for _, text := range call.listTextFields() {
		encoded = encoded.AppendString(*text)
	}
	for _, argument := range call.arguments {
		encoded = argument.AppendField(encoded)
	}
	return encoded
}

func (call *DeferredCall) listTextFields() []*string {
	return []*string{&call.schema, &call.name, &call.Role, &call.TimeZone, &call.errorCode, &call.errorMessage}
}

// DecodeDeferredCall decodes a row of a queue.
func DecodeDeferredCall(stored row.Row) *DeferredCall {
	var field row.Field
	decodeInt := func() int64 {
		stored = stored.DecodeNext(&field)
		return field.Int
	}
	decodeInt()
	call := &DeferredCall{failedAt: txn.Time(decodeInt()), queuedAt: txn.Time(decodeInt()), nonce: decodeInt()}
	for _, text := range call.listTextFields() {
		stored = stored.DecodeNext(&field)
		*text = string(field.Bytes)
	}
	for len(stored) > 0 {
		stored = stored.DecodeNext(&field)
		call.arguments = append(call.arguments, value.ConvertField(value.NewType(value.Text), &field))
	}
	return call
}

// AwaitsPublication reports whether call, which home has queued, may belong to the staged change of c.
func (call *DeferredCall) AwaitsPublication(c *catalog.Catalog, home txn.Home) bool {
	return c.MayStageTransaction(home, call.queuedAt)
}

// resolveRoutine returns the routine of call in c, and the arguments converted to its input types. They
// are parsed from their text, so a string literal can stand for any type, as in a direct call.
func (call *DeferredCall) resolveRoutine(c *catalog.Catalog, env *builtin.Environment) (*catalog.Routine, []value.Value, error) {
	routine := c.FindRoutine(call.schema, call.name)
	if routine == nil {
		return nil, nil, sqlerr.New(sqlerr.UndefinedFunction, `routine "%s" does not exist`, formatRoutineName(call.schema, call.name))
	}
	inputs := routine.ListInputs()
	if slices.ContainsFunc(inputs, func(input catalog.Parameter) bool { return input.Type.IsPersonal }) {
		return nil, nil, sqlerr.New(sqlerr.InsufficientPrivilege, `routine "%s" has a personal parameter and cannot be deferred`, call.name).
			WithHint("Store the value in a row of its home, and pass the key of that row.")
	}
	if len(inputs) != len(call.arguments) {
		return nil, nil, sqlerr.New(sqlerr.UndefinedFunction, `routine "%s" takes %d arguments, but the deferred call has %d`,
			call.name, len(inputs), len(call.arguments))
	}
	arguments := make([]value.Value, len(inputs))
	for i, argument := range call.arguments {
		if argument.IsNull() {
			continue
		}
		var err error
		if typ, text := inputs[i].Type, argument.FormatText(env.TimeZone); typ.Kind.HasEnum() && c.ClusterVersion >= 5 {
			arguments[i], err = value.NewText(text), checkLabels(c, typ, text)
		} else {
			arguments[i], err = env.ParseText(typ, text, env.TimeZone)
		}
		if err != nil {
			return nil, nil, err
		}
	}
	return routine, arguments, nil
}

// checkLabels fails unless text is a value of typ, an enum or its array.
func checkLabels(c *catalog.Catalog, typ value.Type, text string) error {
	labels, err := value.ParseText(value.NewType(typ.Kind-value.Enum+value.Text), text, nil)
	if err == nil {
		_, err = c.FindEnum(typ).ConvertLabels(labels)
	}
	return err
}

func formatRoutineName(schema, name string) string {
	if schema == "" || schema == catalog.PublicSchema {
		return name
	}
	return schema + "." + name
}

func quoteIdentifier(name string) string { return `"` + strings.ReplaceAll(name, `"`, `""`) + `"` }

// NewInvocation returns the statement that calls the routine as c defines it, and the types of its
// parameters. The statement returns none of the results of a function.
func (call *DeferredCall) NewInvocation(c *catalog.Catalog) (invocation InternalCall, parameterOIDs []uint32, err error) {
	routine, arguments, err := call.resolveRoutine(c, &builtin.Environment{})
	if err != nil {
		return InternalCall{}, nil, err
	}
	var placeholders []string
	for _, parameter := range routine.Parameters {
		if parameter.Mode.IsInput() {
			parameterOIDs = append(parameterOIDs, parameter.Type.OID())
			placeholders = append(placeholders, fmt.Sprintf("$%d", len(parameterOIDs)))
		} else if routine.IsProcedure {
			placeholders = append(placeholders, "NULL")
		}
	}
	text := "SELECT count(*) FROM "
	if routine.IsProcedure {
		text = "CALL "
	}
	text += quoteIdentifier(routine.Schema) + "." + quoteIdentifier(routine.Name) + "(" + strings.Join(placeholders, ", ") + ")"
	return InternalCall{text, arguments}, parameterOIDs, nil
}

// NewDequeue returns the call that deletes the queue entry at key. It precedes the invocation.
func NewDequeue(key txn.Key) InternalCall {
	return InternalCall{"CALL domicile.dequeue_call($1)", []value.Value{value.NewBytea(key)}}
}

// NewRequeue returns the call that moves the entry at key to the queue for the home awaited.
func NewRequeue(key txn.Key, awaited txn.Home) InternalCall {
	return InternalCall{"CALL domicile.requeue_call($1, $2)", []value.Value{value.NewBytea(key), value.NewInt(int64(awaited))}}
}

// NewFailureReport returns the call that turns the entry at key into a failed call.
func NewFailureReport(key txn.Key, failure *sqlerr.Error) InternalCall {
	message := strings.ToValidUTF8(failure.Message[:min(len(failure.Message), maxFailureMessageBytes)], "")
	return InternalCall{"CALL domicile.fail_call($1, $2, $3)", []value.Value{value.NewBytea(key), value.NewText(string(failure.Code)), value.NewText(message)}}
}

// IsEntryGone reports whether err says that another transaction has taken the queue entry.
func IsEntryGone(err error) bool { return violatesConstraint(err, queueEntryConstraint) }

func defineQueueStep(name string, run plpgsql.SystemFunc, parameters ...catalog.Parameter) plpgsql.SystemRoutine {
	return plpgsql.SystemRoutine{
		Definition: defineSystemRoutine(name, value.Void, slices.Insert(parameters, 0, defineInput("key", value.Bytea))...),
		Effects:    plan.Effects{WritesHomed: true}, Run: run, IsInternal: true,
	}
}

var deferralRoutines = []plpgsql.SystemRoutine{
	{
		Definition: defineSystemRoutine("defer", value.Void, defineInput("routine", value.Text)),
		Effects:    plan.Effects{WritesHomed: true}, Run: deferCall, Group: catalog.PublicGrantee, IsVariadic: true,
	},
	defineQueueStep("dequeue_call", dequeueCall),
	defineQueueStep("requeue_call", requeueCall, defineInput("awaited", value.Int8)),
	defineQueueStep("fail_call", failCall, defineInput("code", value.Text), defineInput("message", value.Text)),
}

func deferCall(c *eval.Context, arguments []value.Value) (value.Value, error) {
	if arguments[0].IsNull() {
		return value.Null, sqlerr.New(sqlerr.NullValueNotAllowed, "routine must not be null")
	}
	// The key derives from the program alone, so reconnaissance guesses it and no counter is contended.
	call := DeferredCall{Role: c.Role, queuedAt: c.Now, nonce: int64(c.Random.Uint64()), arguments: arguments[1:]}
	if c.TimeZone != nil && c.TimeZone != time.UTC {
		call.TimeZone = c.TimeZone.String()
	}
	call.schema, call.name = parser.SplitQualifiedName(arguments[0].GetText())
	_, converted, err := call.resolveRoutine(c.Catalog, &c.Environment)
	if sqlerr.HasCode(err, sqlerr.UndefinedFunction) {
		failure := *sqlerr.Convert(err)
		failure.HasUncheckedArguments = true
		return value.Null, &failure
	} else if err != nil {
		return value.Null, err
	}
	call.arguments = converted
	for i, argument := range converted {
		if !argument.IsNull() {
			call.arguments[i] = value.NewText(argument.FormatText(nil))
		}
	}
	return value.Null, putSystemRow(c, call.buildKey(NewCallQueueSpan(c.Home, c.Home).Start), call.encode())
}

// refuseQueuedCalls implements eval.Context.RefuseQueuedCalls. Without a routine no call can succeed, so it then needs no other home.
func refuseQueuedCalls(c *eval.Context) error {
	if len(c.Catalog.ListRoutines()) == 0 {
		return nil
	}
	for home := range c.GetWorld() {
		for awaited := range c.GetWorld() + 1 {
			if err := c.Store.Scan(NewCallQueueSpan(home, awaited), 0, func(txn.Key, row.Row) (bool, error) {
				return false, sqlerr.New(sqlerr.ObjectNotInPrerequisiteState, `home "%s" has queued deferred calls, which a dump would lose`, c.GetHomeName(home)).
					WithHint("Stop the writers and repeat the dump, or take a backup. To dump without those calls, pass --no-blobs.")
			}); err != nil {
				return err
			}
		}
	}
	return nil
}

func takeEntry(c *eval.Context, key txn.Key) (*DeferredCall, error) {
	stored, err := c.Store.Get(key, kv.ForWrite)
	if err != nil {
		return nil, err
	}
	if stored == nil {
		failure := sqlerr.New(sqlerr.ObjectNotInPrerequisiteState, "the deferred call has left its queue")
		failure.Constraint = queueEntryConstraint
		return nil, failure
	}
	return DecodeDeferredCall(stored), putSystemRow(c, key, nil)
}

func dequeueCall(c *eval.Context, arguments []value.Value) (value.Value, error) {
	c.IsDeferredCall = true
	_, err := takeEntry(c, arguments[0].GetBytes())
	return value.Null, err
}

func requeueCall(c *eval.Context, arguments []value.Value) (value.Value, error) {
	call, err := takeEntry(c, arguments[0].GetBytes())
	if err != nil {
		return value.Null, err
	}
	return value.Null, putSystemRow(c, call.buildKey(NewCallQueueSpan(c.Home, txn.Home(arguments[1].GetInt())).Start), call.encode())
}

func failCall(c *eval.Context, arguments []value.Value) (value.Value, error) {
	call, err := takeEntry(c, arguments[0].GetBytes())
	if err != nil {
		return value.Null, err
	}
	call.failedAt, call.errorCode, call.errorMessage = c.Now, arguments[1].GetText(), arguments[2].GetText()
	return value.Null, putSystemRow(c, call.buildKey(txn.NewKey(c.Home, failedCallRelation)), call.encode())
}
