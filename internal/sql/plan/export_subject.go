package plan

import (
	"slices"
	"strings"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/sql/builtin"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/parser"
	"github.com/domicile-db/domicile/internal/sql/table"
	"github.com/domicile-db/domicile/internal/sql/value"
	"github.com/domicile-db/domicile/internal/sql/value/jsonb"
)

// jsonNodeBytes approximates the memory of a jsonb.Node without its text.
const jsonNodeBytes = 64

var exportSite = eval.NewSite("domicile.export_subject")

func (b *compiler) bindSubjectExport(args []*expr) *expr {
	if len(args) != 3 {
		abortUndefinedFunction("domicile", "export_subject", args)
	}
	b.addRequirement(readPersonalRequirement)
	id := b.resolveUnknown(args[2])
	return b.newCatalogCall("domicile.export_subject", []*expr{args[0], args[1], id}, &Routine{
		Parameters: []Column{{"subject_table", textType}, {"subject_home", textType}, {"subject_id", id.typ.GetBase()}},
		Result:     value.Type{Kind: value.JSONB, IsPersonal: true},
		Effects:    Effects{UsesPersonal: true},
		Call:       exportSubject,
	})
}

// exportSubject returns an object with an array of rows for each table. Like an aggregate of personal values, it has no replay.
func exportSubject(c *eval.Context, arguments []value.Value) (value.Value, error) {
	if c.Mode != eval.ReadOnly {
		return value.Null, sqlerr.NewUnsupported("domicile.export_subject in a transaction that writes")
	} else if arguments[0].IsNull() {
		return value.Null, sqlerr.New(sqlerr.NullValueNotAllowed, "the table of a data subject must not be null")
	} else if err := coverCatalog(c); err != nil {
		return value.Null, err
	}
	subject, err := c.Catalog.ResolveTable(parser.SplitQualifiedName(arguments[0].GetText()))
	if err != nil {
		return value.Null, err
	}
	var export subjectExport
	defer export.release(c)
	err = table.ScanSubject(c, subject, arguments[1], arguments[2], func(definition *catalog.Table, row []value.Value) error { return export.addRow(c, definition, row) })
	if err != nil {
		return value.Null, err
	}
	document, err := value.NewJSONB(jsonb.NewObject(export.tables))
	if err != nil {
		return value.Null, err
	}
	return c.Compute(exportSite, []value.Value{export.inputs.origin}, func() (eval.Outcome, error) { return newPersonalOutcome(document), nil })
}

// subjectExport collects the rows of a data subject.
type subjectExport struct {
	reservation
	inputs aggregateState
	tables []jsonb.Node
}

func (x *subjectExport) addRow(c *eval.Context, definition *catalog.Table, row []value.Value) error {
	if err := x.inputs.resolveInputs(c, row); err != nil {
		return err
	}
	members, err := builtin.ConvertToJSONNodes(&c.Environment, row)
	if err != nil {
		return eval.RedactError(err)
	}
	for ordinal := range members {
		members[ordinal].Key = definition.Columns[ordinal].Name
	}
	name := strings.TrimPrefix(definition.Schema+"."+definition.Name, catalog.PublicSchema+".")
	index := slices.IndexFunc(x.tables, func(rows jsonb.Node) bool { return rows.Key == name })
	if index < 0 {
		index, x.tables = len(x.tables), append(x.tables, jsonb.Node{Kind: jsonb.Array, Key: name})
	}
	x.tables[index].Children = append(x.tables[index].Children, jsonb.NewObject(members))
	return x.reserve(c, MeasureRow(row)+len(row)*jsonNodeBytes)
}
