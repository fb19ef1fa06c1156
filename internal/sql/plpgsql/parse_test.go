package plpgsql

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/sql/catalog"
)

// The behavior of compiled routines is tested through the facade, in ../testdata.

const everyStatementBody = `<<top>> DECLARE a CONSTANT int NOT NULL := 1; b a%TYPE; c ALIAS FOR b; r record; BEGIN
	top.b := 1; SELECT 1 AS x INTO STRICT r; PERFORM r.x; GET DIAGNOSTICS b = ROW_COUNT;
	IF a = 1 THEN NULL; ELSIF a = 2 THEN RETURN; ELSE CALL p(); END IF;
	CASE a WHEN 1, 2 THEN ASSERT true, 'm'; END CASE;
	<<l>> FOR i IN REVERSE 3..1 BY 2 LOOP CONTINUE l WHEN i = 1; END LOOP l;
	FOR r IN SELECT 1 LOOP EXIT; END LOOP; WHILE false LOOP RAISE SQLSTATE '22012'; END LOOP;
	RAISE NOTICE '%', a USING HINT = 'h';
END top`

func compileBlockText(body string) error {
	system := []SystemRoutine{{Definition: &catalog.Routine{Name: "p", IsProcedure: true}}}
	_, err := Link(catalog.NewEmpty(), system, func(l *Linker) error {
		_, err := l.CompileBlock(body)
		return err
	})
	return err
}

// Removing any one word must give either a valid body or a SQL error, never a panic or a hang.
func TestDamagedBodies(t *testing.T) {
	require.NoError(t, compileBlockText(everyStatementBody))
	words := strings.Fields(everyStatementBody)
	for i := range words[:len(words)-1] {
		prefix := strings.Join(words[:i], " ")
		require.True(t, sqlerr.HasCode(compileBlockText(prefix), sqlerr.SyntaxError), prefix)
		body := prefix + " " + strings.Join(words[i+1:], " ")
		if err := compileBlockText(body); err != nil {
			require.NotEqual(t, sqlerr.InternalError, sqlerr.Convert(err).Code, body)
		}
	}
}

func TestStatementNestingIsBounded(t *testing.T) {
	nest := func(depth int) string { return strings.Repeat("BEGIN ", depth) + strings.Repeat("END; ", depth) }
	require.NoError(t, compileBlockText(nest(maxStatementDepth)))
	require.True(t, sqlerr.HasCode(compileBlockText(nest(100_000)), sqlerr.ProgramLimitExceeded))
}
