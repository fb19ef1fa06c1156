package pgwire

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
)

func TestEmptyErrorMessageHasItsField(t *testing.T) {
	var o output
	err := &sqlerr.Error{Code: "P0001"}
	o.appendErrorFields(newErrorResponse("ERROR", err), err)
	require.Equal(t, "E\x00\x00\x00\x1cSERROR\x00VERROR\x00CP0001\x00M\x00\x00", string(o.buffer))
}
