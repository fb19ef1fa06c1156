package pgcatalog

import (
	"encoding/hex"
	"strings"

	"github.com/domicile-db/domicile/internal/sql/builtin"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/parser"
)

const (
	triggerCatalogOID = 2620
	triggerTypeOID    = 2279
	// The bits of pg_trigger.tgtype besides catalog.TriggerEvents.
	rowTriggerBit, beforeTriggerBit = 1, 2
)

type trigger struct {
	oid uint32
	*catalog.Trigger
	owner *class
}

func (s *snapshot) addTriggers(owner *class) {
	for i, definition := range owner.table.Triggers {
		added := &trigger{s.allocateOID("trigger", owner.oid, definition.Name), &owner.table.Triggers[i], owner}
		s.triggers, s.objects[added.oid] = append(s.triggers, added), added
		s.addDescription(description{triggerCatalogOID, added.oid, 0, definition.Comment})
	}
}

func listTriggerRows(s *snapshot) (rows []fields) {
	for _, t := range s.triggers {
		columnNumbers, arguments := []int{}, ""
		for _, name := range t.UpdateColumns {
			columnNumbers = append(columnNumbers, t.owner.getAttributeNumber(t.owner.table.FindColumn(name)))
		}
		for _, argument := range t.Arguments {
			arguments += argument + "\x00"
		}
		row := fields{
			"oid": t.oid, "tgrelid": t.owner.oid, "tgname": t.Name, "tgtype": int(t.Events) | rowTriggerBit | map[bool]int{true: beforeTriggerBit}[t.IsBefore],
			"tgenabled": map[bool]string{false: "O", true: "D"}[t.IsDisabled], "tgnargs": len(t.Arguments), "tgattr": columnNumbers,
			"tgargs": `\x` + hex.EncodeToString([]byte(arguments)), "tgqual": selectIf(t.Condition != "", t.Condition),
		}
		for _, r := range s.routines {
			if t.IsCalling(r.Routine) {
				row["tgfoid"] = r.oid
			}
		}
		rows = append(rows, row)
	}
	return rows
}

func describeTrigger(c *call, t *trigger) any {
	table := t.owner.table
	if c.getArgument(1).GetBool() {
		return FormatTrigger(t.Trigger, formatName(table.Schema, table.Name), formatName(t.FunctionSchema, t.FunctionName))
	}
	return FormatTrigger(t.Trigger, formatQualifiedName(table.Schema, table.Name), c.formatName(t.FunctionSchema, t.FunctionName))
}

// FormatTrigger returns the statement that creates t. tableName and functionName are quoted.
func FormatTrigger(t *catalog.Trigger, tableName, functionName string) string {
	var events []string
	for _, event := range [...]catalog.TriggerEvents{catalog.InsertEvent, catalog.DeleteEvent, catalog.UpdateEvent} {
		if t.Events&event != 0 {
			events = append(events, catalog.TriggerEventNames[event])
		}
	}
	text := "CREATE TRIGGER " + builtin.QuoteIdentifier(t.Name) + map[bool]string{false: " AFTER ", true: " BEFORE "}[t.IsBefore] + strings.Join(events, " OR ")
	if len(t.UpdateColumns) > 0 {
		text += " OF " + joinQuoted(t.UpdateColumns, builtin.QuoteIdentifier)
	}
	if text += " ON " + tableName + " FOR EACH ROW"; t.Condition != "" {
		text += " WHEN (" + t.Condition + ")"
	}
	return text + " EXECUTE FUNCTION " + functionName + "(" + joinQuoted(t.Arguments, parser.QuoteString) + ")"
}

func joinQuoted(texts []string, quote func(string) string) string {
	quoted := make([]string, len(texts))
	for i, text := range texts {
		quoted[i] = quote(text)
	}
	return strings.Join(quoted, ", ")
}
