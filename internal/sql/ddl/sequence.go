package ddl

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"
	pg_query "github.com/pganalyze/pg_query_go/v6"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/sql/builtin"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/parser"
	"github.com/domicile-db/domicile/internal/sql/value"
)

var maxSequenceValues = map[value.Kind]int64{value.Int2: math.MaxInt16, value.Int4: math.MaxInt32, value.Int8: math.MaxInt64}

func (e *execution) createSequence(statement *pg_query.CreateSeqStmt) error {
	schema, err := e.resolveSchema(statement.Sequence.Schemaname)
	if err = cmp.Or(err, refuseClauses(clause{statement.Sequence.Relpersistence == "t", "a temporary sequence"})); err != nil {
		return err
	}
	if e.Catalog.HasRelation(schema, statement.Sequence.Relname) {
		return e.reportDuplicate(statement.Sequence.Relname, statement.IfNotExists)
	}
	sequence := &catalog.Sequence{Schema: schema, Name: statement.Sequence.Relname, Kind: value.Int8}
	if err := e.checkStandaloneOptions(sequence, statement.Options); err != nil {
		return err
	}
	return e.putSequence(sequence, statement.Options)
}

func (e *execution) alterSequence(statement *pg_query.AlterSeqStmt) error {
	sequence, err := e.Catalog.ResolveSequence(statement.Sequence.Schemaname, statement.Sequence.Relname)
	if err != nil {
		return e.reportMissing(statement.MissingOk, sqlerr.Convert(err))
	}
	if err := e.checkStandaloneOptions(sequence, statement.Options); err != nil {
		return err
	}
	return e.putSequence(new(*sequence), statement.Options)
}

// putSequence applies options to s, which the caller owns and which is new if it has no ID.
func (e *execution) putSequence(s *catalog.Sequence, nodes []*pg_query.Node) error {
	previous, isNew := *s, s.ID == 0
	options := map[string]*pg_query.Node{}
	for _, node := range nodes {
		if _, isRepeated := options[node.GetDefElem().Defname]; isRepeated {
			return sqlerr.New(sqlerr.SyntaxError, "conflicting or redundant options")
		}
		options[node.GetDefElem().Defname] = node.GetDefElem().Arg
	}
	err := cmp.Or(refuseClauses(clause{options["cycle"].GetBoolean().GetBoolval(), "CYCLE"}), e.applyOwner(s, options["owned_by"]), applySequenceType(s, options["as"]))
	// An absent option keeps the value of an existing sequence, and one without an argument resets it.
	apply := func(name string, target *int64, initial int64) {
		switch argument, isGiven := options[name]; {
		case argument.GetFloat() != nil:
			parsed, parseErr := value.ParseText(value.NewType(value.Int8), argument.GetFloat().Fval, nil)
			*target, err = parsed.GetInt(), cmp.Or(err, parseErr)
		case argument != nil:
			*target = int64(argument.GetInteger().GetIval())
		case isGiven || isNew:
			*target = initial
		}
	}
	if cacheSize := int64(1); !e.ctx.IsBeforeVersion4 {
		if apply("cache", &cacheSize, 1); cacheSize < 1 && err == nil {
			err = sqlerr.New(sqlerr.InvalidParameterValue, "CACHE (%d) must be greater than zero", cacheSize)
		}
	}
	apply("increment", &s.Increment, 1)
	low, high, start := int64(1), maxSequenceValues[s.Kind], &s.Min
	if s.Increment < 0 {
		low, high, start = -high-1, -1, &s.Max
	}
	apply("minvalue", &s.Min, low)
	apply("maxvalue", &s.Max, high)
	apply("start", &s.Start, *start)
	apply("restart", &s.First, s.Start)
	if _, restarts := options["restart"]; restarts || isNew || e.ctx.Catalog.FindSequence(s.Schema, s.Name) == nil && !e.ctx.IsBeforeVersion4 {
		// A sequence that the statement has created has drawn no value.
		e.restartSequence(s, s.First)
	} else if s.Increment != previous.Increment {
		err = cmp.Or(err, error(sqlerr.NewUnsupported("changing the increment of a sequence without RESTART")))
	}
	if isNew {
		s.ID = e.change.AllocateID()
	}
	e.change.PutSequence(s)
	return cmp.Or(err, checkSequence(s))
}

func applySequenceType(s *catalog.Sequence, node *pg_query.Node) error {
	if node == nil {
		return nil
	}
	named, err := value.LookupTypeName(node.GetTypeName())
	setSequenceKind(s, named.Kind)
	return err
}

// setSequenceKind also moves the bounds that were those of the previous kind.
func setSequenceKind(s *catalog.Sequence, kind value.Kind) {
	previous, next := maxSequenceValues[s.Kind], maxSequenceValues[kind]
	if s.Kind = kind; s.Max == previous {
		s.Max = next
	}
	if s.Min == -previous-1 {
		s.Min = -next - 1
	}
}

func (e *execution) applyOwner(s *catalog.Sequence, node *pg_query.Node) error {
	names := node.GetList().GetItems()
	if len(names) == 1 { // NONE
		s.OwnerTable, s.OwnerField = 0, 0
	}
	if len(names) <= 1 {
		return nil
	}
	schema, name, err := splitName(names[:len(names)-1])
	if err != nil {
		return err
	}
	t, err := e.Catalog.ResolveTable(schema, name)
	if err != nil {
		return err
	}
	ordinal, err := t.ResolveColumn(names[len(names)-1].GetString_().GetSval())
	if err == nil {
		s.OwnerTable, s.OwnerField = t.ID, t.Columns[ordinal].Field
	}
	return err
}

func checkSequence(s *catalog.Sequence) error {
	var problem string
	switch limit := maxSequenceValues[s.Kind]; {
	case limit == 0:
		problem = "sequence type must be smallint, integer, or bigint"
	case s.Increment == 0:
		problem = "INCREMENT must not be zero"
	case s.Max > limit || s.Min < -limit-1:
		problem = fmt.Sprintf("MINVALUE (%d) or MAXVALUE (%d) is out of range for sequence data type %s", s.Min, s.Max, s.Kind)
	case s.Min >= s.Max:
		problem = fmt.Sprintf("MINVALUE (%d) must be less than MAXVALUE (%d)", s.Min, s.Max)
	case min(s.Start, s.First) < s.Min || max(s.Start, s.First) > s.Max:
		problem = fmt.Sprintf("START (%d) and RESTART (%d) must lie between MINVALUE (%d) and MAXVALUE (%d)", s.Start, s.First, s.Min, s.Max)
	default:
		return nil
	}
	return sqlerr.New(sqlerr.InvalidParameterValue, "%s", problem)
}

// restartSequence gives s new counters, and ranges that start at first in the gateway's region.
func (e *execution) restartSequence(s *catalog.Sequence, first int64) {
	s.First, s.Home, s.RangeLength = first, e.ctx.Home, s.ChooseRangeLength(len(e.ctx.RegionNames))
	s.HomeOwnsEarlierValues = !e.ctx.IsBeforeVersion3
	s.CounterID = int64(xxhash.Sum64(fmt.Append(nil, e.ctx.Now, e.ctx.Home, e.Catalog.Version, s.Schema, s.Name)))
	if e.ctx.ClusterVersion >= 5 {
		s.RestartVersion = e.Catalog.Version + 1
	}
}

// listDefaultSequences returns the constant names of the sequences that a default draws from.
func listDefaultSequences(column *catalog.Column) []string {
	if !strings.Contains(strings.ToLower(column.Default), "val") {
		return nil
	}
	node, _ := parseExpression(column.Default) // it has been compiled before
	return listSequenceNames(node)
}

// listSequenceNames returns the constant names that node passes to nextval and the like.
func listSequenceNames(node *pg_query.Node) (names []string) {
	for _, argument := range parser.ListSequenceArguments(node) {
		names = append(names, argument.GetSval().Sval)
	}
	return names
}

// StoresDraws reports whether the default of column is nextval of sequence, which is of c, with nothing but casts.
func StoresDraws(c *catalog.Catalog, column *catalog.Column, sequence *catalog.Sequence) bool {
	if !drawsFromSequence(c, column, sequence) {
		return false
	}
	node, _ := parseExpression(column.Default) // it has been compiled before
	for node.GetTypeCast() != nil {
		node = node.GetTypeCast().Arg
	}
	names := node.GetFuncCall().GetFuncname()
	return len(names) > 0 && names[len(names)-1].GetString_().GetSval() == "nextval"
}

func drawsFromSequence(c *catalog.Catalog, column *catalog.Column, sequence *catalog.Sequence) bool {
	return slices.ContainsFunc(listDefaultSequences(column), func(name string) bool { return c.FindSequence(parser.SplitQualifiedName(name)) == sequence })
}

// editSequenceUsers calls edit with each column whose default draws from sequence, and saves its table.
func (e *execution) editSequenceUsers(sequence *catalog.Sequence, edit func(*catalog.Table, *catalog.Column) error) error {
	for _, current := range e.Catalog.ListTables() {
		t := current.Clone()
		for i := range t.Columns {
			if !drawsFromSequence(e.Catalog, &t.Columns[i], sequence) {
				continue
			}
			if err := edit(t, &t.Columns[i]); err != nil {
				return err
			}
			e.change.PutTable(t)
		}
	}
	return nil
}

func (e *execution) dropSequences(statement *pg_query.DropStmt) error {
	for _, object := range statement.Objects {
		schema, name, err := splitName(object.GetList().GetItems())
		if err != nil {
			return err
		}
		if sequence, missing := e.Catalog.ResolveSequence(schema, name); missing != nil {
			err = e.reportMissing(statement.MissingOk, sqlerr.Convert(missing))
		} else {
			err = e.dropSequence(sequence, isCascading(statement))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// dropSequence needs e.Catalog to be current, and saves its change.
func (e *execution) dropSequence(sequence *catalog.Sequence, cascades bool) error {
	e.change.DropSequence(sequence)
	err := e.editSequenceUsers(sequence, func(t *catalog.Table, column *catalog.Column) error {
		if !cascades || column.Identity != "" {
			return sqlerr.New(sqlerr.DependentObjectsStillExist, "cannot drop sequence %s because other objects depend on it", sequence.Name).
				WithDetail("default value for column %s of table %s depends on sequence %s", column.Name, t.Name, sequence.Name)
		}
		e.addNotice("drop cascades to default value for column %s of table %s", column.Name, t.Name)
		column.Default = ""
		return nil
	})
	if err != nil {
		return err
	}
	return e.saveChange()
}

// dropOrphanedSequences drops the sequences of the tables that e.Catalog no longer has.
func (e *execution) dropOrphanedSequences(cascades bool) error {
	for _, sequence := range e.Catalog.ListSequences() {
		if sequence.OwnerTable != 0 && e.Catalog.GetTable(sequence.OwnerTable) == nil {
			if err := e.dropSequence(sequence, cascades); err != nil {
				return err
			}
		}
	}
	return nil
}

func (e *execution) renameSequence(sequence *catalog.Sequence, newName string) error {
	renamed := *sequence
	renamed.Name = newName
	e.change.DropSequence(sequence)
	e.change.PutSequence(&renamed)
	return e.editSequenceUsers(sequence, func(_ *catalog.Table, column *catalog.Column) error {
		isPlain := column.Default == formatDraw(sequence) || column.Default == strings.Replace(formatDraw(sequence), "::regclass", "", 1)
		column.Default = formatDraw(&renamed)
		return refuseClauses(clause{!isPlain || column.FillExpression != "", `renaming a sequence that the default of column "` + column.Name + `" computes on`})
	})
}

// formatDraw returns the default of a serial column as PostgreSQL prints it.
func formatDraw(sequence *catalog.Sequence) string {
	name := parser.FormatName(sequence.Name)
	if sequence.Schema != catalog.PublicSchema {
		name = builtin.QuoteIdentifier(sequence.Schema) + "." + name
	}
	return "nextval(" + parser.QuoteString(name) + "::regclass)"
}
