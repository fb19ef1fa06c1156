package builtin

import (
	_ "embed" // for missingFunctionNames
	"slices"
	"strconv"
	"strings"
)

// missingFunctionNames lists the other functions of PostgreSQL 15 that users may call, and that are not
// implemented. "name/3" is only the form with three arguments. Unlike unsupportedNames, the list
// does not apply to programs of version 1.
//
//go:embed missing_functions.txt
var missingFunctionNames string

var sortedMissingFunctions = slices.Sorted(strings.FieldsSeq(missingFunctionNames))

// IsMissingFunction reports whether a call is of a function of PostgreSQL that is not implemented.
func IsMissingFunction(name string, argumentCount int) bool {
	_, isListed := slices.BinarySearch(sortedMissingFunctions, name)
	_, isFormListed := slices.BinarySearch(sortedMissingFunctions, name+"/"+strconv.Itoa(argumentCount))
	return isListed || isFormListed || IsUnsupported(name)
}

// supportFunctionNames is like missingFunctionNames, for the functions that implement PostgreSQL's operators, types, aggregates
// and indexes. It does not apply to programs before version 4.
//
//go:embed missing_support_functions.txt
var supportFunctionNames string

var sortedSupportFunctions = slices.Sorted(strings.FieldsSeq(supportFunctionNames))

// IsSupportFunction reports whether name is in supportFunctionNames or in missingExtensionFunctions.
func IsSupportFunction(name string) bool {
	_, isListed := slices.BinarySearch(sortedSupportFunctions, name)
	return isListed || slices.Contains(missingExtensionFunctions, name)
}

// IsMissingOperator is IsMissingFunction for a binary operator.
func IsMissingOperator(name string) bool {
	return slices.Contains([]string{"~<~", "~<=~", "~>=~", "~>~"}, name)
}
