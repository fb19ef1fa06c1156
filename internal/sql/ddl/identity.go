package ddl

import (
	"slices"
	"strings"

	pg_query "github.com/pganalyze/pg_query_go/v6"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/parser"
	"github.com/domicile-db/domicile/internal/sql/value"
)

var serialKinds = map[string]value.Kind{
	"smallserial": value.Int2, "serial2": value.Int2, "serial": value.Int4, "serial4": value.Int4, "bigserial": value.Int8, "serial8": value.Int8,
}

// queuedSequence is the sequence of a serial or identity column, until its table has an ID.
type queuedSequence struct {
	*catalog.Sequence
	options []*pg_query.Node
}

// applyColumnType sets the type of column. A serial type also gives it a sequence.
func (b *tableBuilder) applyColumnType(column *catalog.Column, typeName *pg_query.TypeName) (err error) {
	kind, isSerial := serialKinds[strings.Join(getStrings(typeName.Names), ".")]
	if !isSerial || len(typeName.ArrayBounds) > 0 {
		column.Type, err = b.resolveType(typeName)
		return err
	}
	column.Type = value.NewType(kind)
	return b.queueSequence(column, nil)
}

// queueSequence makes column draw from a new sequence.
func (b *tableBuilder) queueSequence(column *catalog.Column, options []*pg_query.Node) error {
	t := b.table
	if !column.Type.Kind.IsInteger() || column.Type.IsPersonal {
		return sqlerr.New(sqlerr.InvalidParameterValue, "identity column type must be smallint, integer, or bigint")
	}
	if column.Default != "" {
		return sqlerr.New(sqlerr.SyntaxError, `both default and identity specified for column "%s" of table "%s"`, column.Name, t.Name)
	}
	isUsed := func(name string) bool {
		return b.Catalog.HasRelation(t.Schema, name) || slices.ContainsFunc(b.sequences, func(other queuedSequence) bool { return other.Name == name })
	}
	sequence := &catalog.Sequence{Schema: t.Schema, Name: chooseName(t.Name, []string{column.Name}, "seq", isUsed), Kind: column.Type.Kind, OwnerField: column.Field}
	if err := b.checkIdentityOptions(options); err != nil {
		return err
	}
	for _, option := range options {
		if names := getStrings(option.GetDefElem().GetArg().GetList().GetItems()); option.GetDefElem().Defname == "sequence_name" {
			if sequence.Name = names[len(names)-1]; isUsed(sequence.Name) {
				return b.reportDuplicate(sequence.Name, false)
			}
		}
	}
	b.sequences = append(b.sequences, queuedSequence{sequence, options})
	column.Default, column.IsNotNull = formatDraw(sequence), true
	return nil
}

// addSequences creates the queued sequences.
func (b *tableBuilder) addSequences() error {
	for _, queued := range b.sequences {
		queued.OwnerTable = b.table.ID
		if err := b.putSequence(queued.Sequence, queued.options); err != nil {
			return err
		}
	}
	// Saving an empty change would release the ID of a new table.
	if len(b.sequences) > 0 {
		if err := b.saveChange(); err != nil {
			return err
		}
	}
	return b.checkDefaultSequences()
}

func (b *tableBuilder) checkDefaultSequences() error {
	for i := range b.table.Columns {
		for _, name := range listDefaultSequences(&b.table.Columns[i]) {
			if _, err := b.Catalog.ResolveSequence(parser.SplitQualifiedName(name)); err != nil {
				return err
			}
		}
	}
	return nil
}

// removeSequence drops a sequence that b.table no longer uses. It first saves b.table, and then reloads it.
func (b *tableBuilder) removeSequence(sequence *catalog.Sequence, cascades bool) error {
	b.change.PutTable(b.table)
	err := b.saveChange()
	if err == nil {
		err = b.dropSequence(b.Catalog.FindSequence(sequence.Schema, sequence.Name), cascades)
		b.table = b.Catalog.GetTable(b.table.ID).Clone()
	}
	return err
}

func (b *tableBuilder) addIdentity(command columnCommand) error {
	column, definition := command.column, command.Def.GetConstraint()
	if !column.IsNotNull && !column.IsValidatingNotNull || column.Default != "" {
		return sqlerr.New(sqlerr.ObjectNotInPrerequisiteState,
			`column "%s" of relation "%s" must be NOT NULL and have no default before identity can be added`, column.Name, b.table.Name)
	}
	column.Identity = catalog.Identity(definition.GeneratedWhen)
	if err := b.queueSequence(column, definition.Options); err != nil {
		return err
	}
	return b.addSequences()
}

// findIdentitySequence returns the sequence of an identity column, or PostgreSQL's error for another.
func (b *tableBuilder) findIdentitySequence(command columnCommand) (*catalog.Sequence, *sqlerr.Error) {
	if sequence := b.Catalog.FindOwnedSequence(b.table, command.ordinal); sequence != nil && command.column.Identity != "" {
		return sequence, nil
	}
	return nil, sqlerr.New(sqlerr.ObjectNotInPrerequisiteState, `column "%s" of relation "%s" is not an identity column`, command.Name, b.table.Name)
}

func (b *tableBuilder) setIdentity(command columnCommand) error {
	sequence, err := b.findIdentitySequence(command)
	if err != nil {
		return err
	}
	options := command.Def.GetList().GetItems()
	for _, option := range options {
		if option.GetDefElem().Defname == "generated" {
			command.column.Identity = catalog.Identity(option.GetDefElem().Arg.GetInteger().GetIval())
		}
	}
	if b.ignoresIdentityOptions(command.column, sequence) {
		return nil
	}
	return b.putSequence(new(*sequence), options)
}

// ignoresIdentityOptions is true after ADD COLUMN ... AS IDENTITY in the same statement. So is PostgreSQL's behavior, in which such a column
// owns its sequence only after the statement. Program version 3 also ignored them for a new column's ADD GENERATED.
func (b *tableBuilder) ignoresIdentityOptions(column *catalog.Column, sequence *catalog.Sequence) bool {
	if !b.ctx.IsBeforeVersion4 {
		return slices.Contains(b.declaredSequences, sequence.ID)
	}
	earlierColumns := b.ctx.Catalog.FindTable(b.table.Schema, b.table.Name).Columns
	return !b.ctx.IsBeforeVersion3 && !slices.ContainsFunc(earlierColumns, func(earlier catalog.Column) bool { return earlier.Field == column.Field })
}

func (b *tableBuilder) dropIdentity(command columnCommand) error {
	sequence, err := b.findIdentitySequence(command)
	if err != nil {
		return b.reportMissing(command.MissingOk, err)
	}
	command.column.Identity, command.column.Default = "", ""
	return b.removeSequence(sequence, false)
}
