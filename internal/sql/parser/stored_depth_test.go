package parser

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
)

func TestTextThatEarlierReleasesStoredStillParses(t *testing.T) {
	for _, operand := range []string{"select 1 end, 2 case union ", "select 1, 2 as as union "} {
		text := strings.Repeat(operand, 9900) + "select 1, 2"
		_, err := ParseTree(text)
		require.NoError(t, err)
		_, err = Parse(text)
		require.True(t, sqlerr.HasCode(err, sqlerr.ProgramLimitExceeded), err)
		_, err = ParseTree(strings.Repeat(operand, 60_000) + text)
		require.True(t, sqlerr.HasCode(err, sqlerr.ProgramLimitExceeded), err)
	}
}
