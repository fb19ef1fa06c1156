package pgwire

import (
	"slices"

	pg_query "github.com/pganalyze/pg_query_go/v6"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/sql"
)

// columnOptions is a set of the COPY options that name columns.
type columnOptions uint8

const (
	forceQuote columnOptions = 1 << iota
	forceNotNull
	forceNull
)

var columnOptionsByName = map[string]columnOptions{"force_quote": forceQuote, "force_not_null": forceNotNull, "force_null": forceNull}

func (f *copyFormat) hasColumnOption(index int, option columnOptions) bool {
	return index < len(f.columnOptions) && f.columnOptions[index]&option != 0
}

// bindColumns applies the options of node that depend on its direction and on its columns.
func (f *copyFormat) bindColumns(node *pg_query.CopyStmt, columns []sql.Column) error {
	if (f.matchesHeader || f.charmap != nil) && !node.IsFrom {
		return sqlerr.NewUnsupported("HEADER MATCH, or an ENCODING other than UTF-8, in COPY TO")
	}
	f.columnOptions = make([]columnOptions, len(columns))
	for _, each := range node.Options {
		name, argument := each.GetDefElem().GetDefname(), each.GetDefElem().GetArg()
		option := columnOptionsByName[name]
		switch {
		case option == 0:
			continue
		case (option == forceQuote) == node.IsFrom:
			return sqlerr.NewUnsupported("COPY option %q in this direction", name)
		case argument.GetAStar() == nil && argument.GetList() == nil:
			return sqlerr.New(sqlerr.InvalidParameterValue, "argument to option %q must be a list of column names", name)
		case option == forceQuote:
			f.quotedColumns = argument
		}
		for index := 0; index < len(columns) && argument.GetAStar() != nil; index++ {
			f.columnOptions[index] |= option
		}
		for _, item := range argument.GetList().GetItems() {
			index := findNamedColumn(columns, item)
			if index < 0 {
				return sqlerr.New(sqlerr.InvalidColumnReference, "column %q of option %q is not referenced by COPY", item.GetString_().GetSval(), name)
			}
			f.columnOptions[index] |= option
		}
	}
	return nil
}

func findNamedColumn(columns []sql.Column, name *pg_query.Node) int {
	return slices.IndexFunc(columns, func(column sql.Column) bool { return column.Name == name.GetString_().GetSval() })
}

// rebindForceQuote applies FORCE_QUOTE to the columns of the result, which DDL may have changed since bindColumns.
func (f *copyFormat) rebindForceQuote(columns []sql.Column) {
	if f.columnOptions = make([]columnOptions, len(columns)); f.quotedColumns.GetAStar() != nil {
		f.columnOptions = slices.Repeat([]columnOptions{forceQuote}, len(columns))
	}
	for _, name := range f.quotedColumns.GetList().GetItems() {
		if index := findNamedColumn(columns, name); index >= 0 {
			f.columnOptions[index] = forceQuote
		}
	}
}

// checkHeader implements HEADER MATCH. It does not quote fields, which are values if the header is missing.
func checkHeader(fields [][]byte, columns []sql.Column) error {
	if len(fields) != len(columns) {
		return sqlerr.New(sqlerr.BadCopyFileFormat, "header line has %d fields, expected %d", len(fields), len(columns))
	}
	for index, column := range columns {
		if string(fields[index]) != column.Name {
			return sqlerr.New(sqlerr.BadCopyFileFormat, "column name mismatch in header line field %d, expected %q", index+1, column.Name)
		}
	}
	return nil
}
