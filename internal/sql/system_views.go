package sql

import (
	"fmt"
	"strings"

	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/plpgsql"
	"github.com/domicile-db/domicile/internal/sql/principal"
	"github.com/domicile-db/domicile/internal/sql/value"
)

func defineColumn(name string, kind value.Kind) catalog.Parameter {
	return catalog.Parameter{Name: name, Mode: catalog.TableColumn, Type: value.NewType(kind)}
}

var deferredCallsView = plpgsql.SystemRoutine{
	Definition: defineSystemRoutine("deferred_calls", value.Record,
		defineColumn("id", value.Text), defineColumn("routine", value.Text), defineColumn("arguments", value.Text),
		defineColumn("state", value.Text), defineColumn("awaited_home", value.Text), defineColumn("queued_at", value.Timestamptz),
		defineColumn("failed_at", value.Timestamptz), defineColumn("error_code", value.Text), defineColumn("error_message", value.Text)),
	ScanView: scanDeferredCalls, Group: catalog.PublicGrantee,
}

// scanDeferredCalls lists the calls of the gateway's home only, so that it works during a cut. Only a
// superuser sees the calls of other roles.
func scanDeferredCalls(c *eval.Context, emit func(...value.Value) error) error {
	role, err := c.Catalog.ResolvePrincipal(c.Role)
	if err != nil {
		return err
	}
	scan := func(span txn.Span, awaitedHome value.Value) error {
		return c.Store.Scan(span, 0, func(_ txn.Key, stored row.Row) (bool, error) {
			call := DecodeDeferredCall(stored)
			caller := principal.Decode(call.Role)
			isOtherLogin := !c.IsBeforeVersion3 && caller.Role == "" && caller.UserID != "" && caller.UserID != role.ID
			if !role.IsSuperuser && (caller.GetCurrentUser() != role.Name || isOtherLogin || caller.HasRoleID && caller.RoleID != role.ID) {
				return true, nil
			}
			state, failedAt, code, message := "pending", value.Null, value.Null, value.Null
			if call.failedAt != 0 {
				state, failedAt = "failed", value.NewTimestamptzFromTime(call.failedAt)
				code, message = value.NewText(call.errorCode), value.NewText(call.errorMessage)
			}
			return true, emit(value.NewText(fmt.Sprintf("%016x%016x", int64(call.queuedAt), uint64(call.nonce))),
				value.NewText(formatRoutineName(call.schema, call.name)), value.NewText(formatArguments(call.arguments)),
				value.NewText(state), awaitedHome, value.NewTimestamptzFromTime(call.queuedAt), failedAt, code, message)
		})
	}
	for home := range c.GetWorld() + 1 {
		if err := scan(NewCallQueueSpan(c.Home, home), value.NewText(c.GetHomeName(home))); err != nil {
			return err
		}
	}
	return scan(txn.NewPrefixSpan(txn.NewKey(c.Home, failedCallRelation)), value.Null)
}

// formatArguments returns SQL literals that repeat the call.
func formatArguments(arguments []value.Value) string {
	literals := make([]string, len(arguments))
	for i, argument := range arguments {
		if literals[i] = "NULL"; !argument.IsNull() {
			literals[i] = "'" + strings.ReplaceAll(argument.GetText(), "'", "''") + "'"
		}
	}
	return strings.Join(literals, ", ")
}

var disclosuresView = plpgsql.SystemRoutine{
	Definition: defineSystemRoutine("disclosures", value.Record,
		defineColumn("routine", value.Text), defineColumn("discloses", value.Bool), defineColumn("branches", value.Bool)),
	ScanView: scanDisclosures, Group: catalog.PublicGrantee,
}

func scanDisclosures(c *eval.Context, emit func(...value.Value) error) error {
	// This read makes the snapshot cover the catalog.
	if _, err := catalog.ReadVersion(c.Store); err != nil {
		return err
	}
	for _, routine := range c.Catalog.ListRoutines() {
		// A routine that does not compile cannot run, and so discloses nothing.
		effects, err := plpgsql.InferEffects(c.Catalog, systemRoutines, routine, c.ProgramVersion)
		discloses := effects.Discloses || !c.IsVersion1 && effects.MayCompareWithShared()
		branches := effects.Branches || !c.IsBeforeVersion3 && effects.TestsPersonal
		if err == nil && (discloses || branches) {
			name := value.NewText(formatRoutineName(routine.Schema, routine.Name))
			if err := emit(name, value.NewBool(discloses), value.NewBool(branches)); err != nil {
				return err
			}
		}
	}
	return nil
}
