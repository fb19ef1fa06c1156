package sql

import (
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql/plpgsql"
	"github.com/domicile-db/domicile/internal/sql/value"
)

var homedSwapRoutine = plpgsql.SystemRoutine{
	Definition: defineSystemRoutine("swap_homed_row", value.Bytea, keyParameters[0], keyParameters[1], defineInput("expected", value.Bytea)),
	Effects:    homedEffects, Run: swapGlobalRow, IsInternal: true,
}

// NewRowSwap is NewGlobalSwap for a system row of any home.
func NewRowSwap(key txn.Key, expected, stored row.Row) InternalCall {
	call := NewGlobalSwap(key, expected, stored)
	if key.GetHome() != txn.Global {
		call.Text = "SELECT domicile.swap_homed_row($1, $2, $3)"
	}
	return call
}
