package ddl

import (
	"strconv"
	"strings"
	"unicode/utf8"
)

// maxNameLength is PostgreSQL's limit on an identifier, in bytes.
const maxNameLength = 63

// chooseName returns PostgreSQL's name for an unnamed constraint or index: table_columns_label, with
// the lowest number after label that makes it unused.
func chooseName(table string, columns []string, label string, isUsed func(string) bool) string {
	name := buildName(table, strings.Join(columns, "_"), label)
	for number := 1; isUsed(name); number++ {
		name = buildName(table, strings.Join(columns, "_"), label+strconv.Itoa(number))
	}
	return name
}

// buildName joins the parts, and shortens the longer of table and columns until they fit.
func buildName(table, columns, label string) string {
	available := maxNameLength - len(label) - 1
	if columns != "" {
		available--
	}
	tableLength, columnsLength := len(table), len(columns)
	for tableLength+columnsLength > available {
		if tableLength > columnsLength {
			tableLength--
		} else {
			columnsLength--
		}
	}
	name := truncateName(table, tableLength)
	if columns != "" {
		name += "_" + truncateName(columns, columnsLength)
	}
	return name + "_" + label
}

// truncateName returns the whole characters in the first length bytes of name.
func truncateName(name string, length int) string {
	for length > 0 && length < len(name) && !utf8.RuneStart(name[length]) {
		length--
	}
	return name[:length]
}
