package sql

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
)

const integerRefusal = "ERROR 42501: the statement would show other regions that a personal number is an integer"

func newNumbersDatabase(t *testing.T) *testDatabase {
	d := newTestDatabase(t)
	d.mustExecute(`CREATE TABLE p (id int PRIMARY KEY, i personal.int8, f personal.float8, n personal.numeric,
			s personal.text, j personal.jsonb, d personal.date, u personal.int8 UNIQUE);
		CREATE PROCEDURE set_f(v personal.float8) LANGUAGE sql AS 'UPDATE p SET f = v';
		INSERT INTO p VALUES (1, 7, 7, 7, 'canary', NULL, '2020-01-01', 7)`)
	return d
}

func TestProgramIsIndependentOfPersonalNumber(t *testing.T) {
	integers := []string{"5", " -5", "5000000000", "-5000000000"}
	numbers := append([]string{"1.5", "-1e3"}, integers...)
	quotedNumbers := append([]string{"'5'"}, numbers...)
	d := newNumbersDatabase(t)
	for template, literals := range map[string][]string{
		"INSERT INTO p (id, i, f, n, s) VALUES (2, #,#, #, #), (3, #, #, #, #)": quotedNumbers,
		"UPDATE p SET i= #, f = f * #, n = n + #":                               quotedNumbers,
		"UPDATE p SET f = coalesce(f, #) WHERE n IN (#, 1.25) OR f = #":         quotedNumbers,
		"UPDATE p SET i = i + #":                                                numbers,
		"UPDATE p SET i = # * i WHERE i <> #":                                   numbers,
		"UPDATE p SET s = NULL WHERE i = # OR i < # OR length(s) > # OR true":   numbers,
		"DELETE FROM p WHERE i IN (#, 1) OR i NOT IN (#, #) AND false":          numbers,
		"UPDATE p SET f = #::float8, n = #::numeric(20, 1), i = #::bigint":      numbers,
		"DELETE FROM p WHERE u IN (#, 1)":                                       numbers,
		"UPDATE p SET s = ARRAY[i, #]::text WHERE i <> ALL (ARRAY[#, #])":       numbers,
		"CALL set_f(#)": quotedNumbers,
		"UPDATE p SET j = jsonb_build_object('k', #), s = s || #":                                        numbers,
		"UPDATE p SET i = i / #, s = substr(s, 1, 2) WHERE i <> #":                                       quotedNumbers,
		"DELETE FROM p WHERE length(s) = # OR i IN (#, 1)":                                               quotedNumbers,
		"INSERT INTO p (id, i) SELECT 2, CASE WHEN true THEN # END":                                      numbers,
		"UPDATE p SET i = (i + #) / # - -(i * #), f = # / i, n = abs(i % #)":                             numbers,
		"UPDATE p SET i = coalesce(i, #), n = greatest(nullif(i, #), #)":                                 quotedNumbers,
		"UPDATE p SET s = left(s, length(s) - 1) || i / # RETURNING i + #, length(s) / #":                quotedNumbers,
		"UPDATE p SET i = (SELECT i / x FROM (VALUES (#)) v (x)) WHERE i / # BETWEEN # AND 1e30 OR true": numbers,
	} {
		var expected []byte
		for _, literal := range literals {
			d.serial = 100
			run := d.startTransaction(strings.ReplaceAll(template, "#", literal), Reconnaissance)
			require.NoError(t, run.err, "%s with %s", template, literal)
			program := run.EncodeProgram(run.calls)
			if expected == nil {
				expected = program
			}
			assert.Equal(t, string(expected), string(program), "%s with %s", template, literal)
		}
	}
}

func TestDescriptorIsIndependentOfDeclaredTypeOfPersonalParameter(t *testing.T) {
	const int2OID, int4OID, int8OID, numericOID = 21, 23, 20, 1700
	d := newNumbersDatabase(t)
	inferred, err := d.prepareText("UPDATE p SET i = $1")
	require.NoError(t, err)
	for _, oid := range []uint32{int2OID, int4OID, int8OID, numericOID} {
		declared, err := d.prepareText("UPDATE p SET i = $1", oid)
		require.NoError(t, err)
		require.Equal(t, oid, declared.ParameterTypes[0].OID())
		require.Equal(t, inferred.compiled.descriptor, declared.compiled.descriptor)
	}
}

func TestUniqueLookupIsIndependentOfTypeOfPersonalNumber(t *testing.T) {
	d := newNumbersDatabase(t)
	var descriptors []descriptor
	for literal, expectedTag := range map[string]string{"7": "UPDATE 1", "7.0": "UPDATE 1", "7.4": "UPDATE 0", "8": "UPDATE 0", "1e30": "UPDATE 0"} {
		update := "UPDATE p SET s = NULL WHERE u = " + literal
		prepared, err := d.prepareText(update)
		require.NoError(t, err)
		descriptors = append(descriptors, prepared.compiled.descriptor)
		require.Equal(t, descriptors[0], prepared.compiled.descriptor)
		require.Contains(t, d.mustExecute("EXPLAIN "+update), "Index Lookup using p_u_key")
		require.Equal(t, expectedTag, d.sequenceScript(update))
	}
}

func TestPublicFormKeepsResults(t *testing.T) {
	d := newNumbersDatabase(t)
	require.Equal(t, "a:int8 | b:numeric | c:bool | e:int4 | g:date | h:text | k:jsonb\n"+
		`> 3 | 10.5 | t | 7 | 2020-01-02 | an5 | ["canary", 5]`+"\nSELECT 1",
		d.sequenceScript(`SELECT i / 2 a, i * 1.5 b, i > 6.5 c, length(s) + 1 e, d + 1 g, substring(s, 2, 2) || 5 h,
			jsonb_build_array(s, 5) k FROM p`))
	require.Contains(t, d.mustExecute("UPDATE p SET i = 2.5, f = 0.1, n = 1.50, s = 1e3 RETURNING i, f, n, s"), "> 3 | 0.1 | 1.50 | 1000\n")
	run := d.startTransaction("UPDATE p SET i = 1e30", Reconnaissance)
	require.True(t, sqlerr.HasCode(run.err, sqlerr.NumericValueOutOfRange), run.err)
}

func generateArithmetic(random *rand.Rand, depth int) string {
	if depth == 0 || random.IntN(4) == 0 {
		leaves := []string{"x", "x", "x::int", "x::numeric", "2", "(-3)", "2.0", "0.7", "1e1", "2000000000", "5000000000"}
		return leaves[random.IntN(len(leaves))]
	}
	formats := []string{
		"(%s + %s)", "(%s - %s)", "(%s * %s)", "(%s / %s)", "(%s / %s)", "(%s %% %s)", "coalesce(%s, %s)", "least(%s, -%s)", "nullif(abs(%s), %s)",
		"(round(%s) / %s)", "(%s::float8 * %s)", "CASE WHEN x > 3 THEN %s ELSE %s END", "(SELECT %s / y FROM (SELECT %s AS y) q)",
	}
	return fmt.Sprintf(formats[random.IntN(len(formats))], generateArithmetic(random, depth-1), generateArithmetic(random, depth-1))
}

func TestPersonalArithmeticEqualsSharedArithmetic(t *testing.T) {
	d, random := newNumbersDatabase(t), rand.New(rand.NewPCG(3, 4))
	for range 400 {
		query := "SELECT " + generateArithmetic(random, 3) + " AS v FROM (SELECT # AS x FROM p) source"
		expected, actual := d.executeScript(strings.Replace(query, "#", "id + 6::bigint", 1)), d.sequenceScript(strings.Replace(query, "#", "i", 1))
		if strings.HasPrefix(expected, "ERROR") {
			continue // a personal integer may be widened
		}
		if strings.HasPrefix(actual, integerRefusal) && strings.Contains(query, "round(") {
			// round of an integer is a float8, and that of a decimal a numeric, so the query is never logged.
			actual = d.executeScript(strings.Replace(query, "#", "i", 1))
		}
		require.Equal(t, expected, actual, query)
	}
}

func TestPersonalIntegerThatWouldChangeTheProgramIsRefused(t *testing.T) {
	d := newNumbersDatabase(t)
	for _, template := range []string{"UPDATE p SET f = power(i, #)", "UPDATE p SET f = sqrt(i + #)", "UPDATE p SET n = (ARRAY[i, #])[1] / i"} {
		decimal, integer := d.startTransaction(strings.ReplaceAll(template, "#", "2.5"), Reconnaissance), d.startTransaction(strings.ReplaceAll(template, "#", "2"), Reconnaissance)
		require.NoError(t, decimal.err, template)
		assert.Contains(t, formatOutcome(integer, nil, integer.err), integerRefusal, template)
		d.mustExecute(strings.ReplaceAll(template, "#", "2::bigint"))
	}
	require.Contains(t, d.mustExecute("UPDATE p SET s = ARRAY[i, 2]::text RETURNING s"), "> {7,2}\n")
	require.Contains(t, d.mustExecute("SELECT power(i, 2) FROM p"), "> 49\n")
	d.mustExecute("UPDATE p SET f = power(f, 2), n = round(power(n, 2), 1), d = d + 1")
}
