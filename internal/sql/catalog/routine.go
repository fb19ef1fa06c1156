package catalog

import (
	"strings"

	"github.com/domicile-db/domicile/internal/sql/value"
)

// ParameterMode is the direction of a routine's parameter.
type ParameterMode uint8

// Parameter modes. TableColumn is a column of RETURNS TABLE, and behaves as Out.
const (
	In ParameterMode = iota
	Out
	InOut
	TableColumn
)

// IsInput reports whether a function's caller supplies the parameter.
func (m ParameterMode) IsInput() bool { return m == In || m == InOut }

// IsOutput reports whether the parameter is a column of the result.
func (m ParameterMode) IsOutput() bool { return m != In }

// Parameter is a parameter of a routine. Its type has no modifier, as in PostgreSQL.
type Parameter struct {
	// Name is "" for an unnamed parameter.
	Name string
	Mode ParameterMode
	Type value.Type
}

// Routine languages.
const (
	LanguagePLpgSQL = "plpgsql"
	LanguageSQL     = "sql"
)

// Routine defines a function or a procedure. A schema has at most one routine of each name.
type Routine struct {
	Schema      string
	Name        string
	Version     Version `json:"-"`
	IsProcedure bool
	Parameters  []Parameter
	// ReturnType is Void for a procedure without output parameters, the parameter's type for a
	// function with exactly one, and Record for all other routines that have some.
	ReturnType value.Type
	ReturnsSet bool
	IsStrict   bool
	Language   string
	// IsTrigger means RETURNS trigger. ReturnType is then Void.
	IsTrigger bool `json:",omitzero"`
	// IsSecurityDefiner makes the body run as AdminRole.
	IsSecurityDefiner bool `json:",omitzero"`
	// RequiresExactTypes makes RETURN QUERY refuse a column of another type. Routines of earlier releases lack it, and convert.
	RequiresExactTypes bool `json:",omitzero"`
	// Body is the text between the quotes of AS, and Source is the whole CREATE statement.
	Body    string
	Source  string
	Comment string `json:",omitzero"`
	// Grants is nil until a GRANT or REVOKE changes it. Read it with GetGrants.
	Grants Grants `json:",omitzero"`
}

// FormatReplacement returns Source as a CREATE OR REPLACE statement.
func (r *Routine) FormatReplacement() string {
	_, rest, _ := strings.Cut(r.Source, " ")
	if !strings.HasPrefix(strings.ToUpper(rest), "OR REPLACE ") {
		rest = "OR REPLACE " + rest
	}
	return "CREATE " + rest
}

// ListInputs returns the IN and INOUT parameters.
func (r *Routine) ListInputs() []Parameter { return r.filterParameters(ParameterMode.IsInput) }

// ListOutputs returns the OUT, INOUT and TABLE parameters.
func (r *Routine) ListOutputs() []Parameter { return r.filterParameters(ParameterMode.IsOutput) }

func (r *Routine) filterParameters(matches func(ParameterMode) bool) []Parameter {
	var parameters []Parameter
	for _, parameter := range r.Parameters {
		if matches(parameter.Mode) {
			parameters = append(parameters, parameter)
		}
	}
	return parameters
}
