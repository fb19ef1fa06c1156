package builtin

import (
	"math"
	"math/big"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// These results differ from PostgreSQL's on purpose.
func TestLimitsAndUnsupportedFeatures(t *testing.T) {
	for expression, expected := range map[string]sqlerr.Code{
		"repeat('ab', 40000000)":                               sqlerr.ProgramLimitExceeded,
		"lpad('', 2147483647)":                                 sqlerr.ProgramLimitExceeded,
		"repeat('a', 67108864) || 'b'":                         sqlerr.ProgramLimitExceeded,
		"concat_ws(repeat('a', 40000000), 1, 2, 3)":            sqlerr.ProgramLimitExceeded,
		"replace(repeat('a', 10000), 'a', repeat('b', 10000))": sqlerr.ProgramLimitExceeded,
		"(repeat('[', 1002) || repeat(']', 1002))::jsonb":      sqlerr.ProgramLimitExceeded,
		"repeat('a', 1000000) ~ '(a{200}){4}b'":                sqlerr.ProgramLimitExceeded,
		"'a' ~ repeat('a', 5000)":                              sqlerr.ProgramLimitExceeded,
		`'aa' ~ '(a)\1'`:                                       sqlerr.FeatureNotSupported,
		"'a' ~ '(?=a)'":                                        sqlerr.FeatureNotSupported,
		"'now'::timestamptz":                                   sqlerr.FeatureNotSupported,
		"'January 8, 1999'::date":                              sqlerr.FeatureNotSupported,
		"to_char(1, 'RN')":                                     sqlerr.FeatureNotSupported,
		"substring('a', 'a', 'a')":                             sqlerr.FeatureNotSupported,
		"'{}'::jsonb @@ '$.a > 1'":                             sqlerr.FeatureNotSupported,
		"'10:00'::timetz":                                      sqlerr.FeatureNotSupported,
		"'{{1}}'::int[]":                                       sqlerr.FeatureNotSupported,
		"jsonb_build_array((repeat('[', 1001) || repeat(']', 1001))::jsonb)": sqlerr.ProgramLimitExceeded,
	} {
		_, err := evaluateSQL(&Environment{}, expression)
		assert.True(t, sqlerr.HasCode(err, expected), "%s: %v", expression, err)
	}
}

func TestEnvironmentDeterminesResults(t *testing.T) {
	evaluateAll := func(seed uint64) []string {
		env := newTestEnvironment(t)
		env.Now, env.Role = 1_700_000_000_000_001, "alice"
		env.SetSeed(seed)
		var results []string
		for call := range strings.FieldsSeq(`now() "current_date"() "localtimestamp"() "current_user"() random() random() gen_random_uuid()`) {
			result, err := evaluateSQL(env, call)
			require.NoError(t, err)
			results = append(results, result.FormatText(env.TimeZone))
		}
		return results
	}
	results := evaluateAll(1)
	assert.Equal(t, []string{"2023-11-14 17:13:20.000001-05", "2023-11-14", "2023-11-14 17:13:20.000001", "alice"}, results[:4])
	assert.Regexp(t, `^0\.\d+$`, results[4])
	assert.NotEqual(t, results[4], results[5])
	assert.Regexp(t, `^.{8}-.{4}-4.{3}-[89ab].{3}-.{12}$`, results[6])
	assert.Equal(t, results, evaluateAll(1))
	assert.NotEqual(t, results, evaluateAll(2))
}

func TestCastContexts(t *testing.T) {
	varchar, err := value.LookupType([]string{"varchar"}, []int32{2})
	require.NoError(t, err)
	text, integer, boolean := value.NewType(value.Text), value.NewType(value.Int4), value.NewType(value.Bool)
	for _, c := range []struct {
		operand  typedValue
		target   value.Type
		context  CastContext
		expected string
	}{
		{typedValue{value.NewText("abc"), text}, varchar, Assignment, "error: 22001"},
		{typedValue{value.NewText("ab  "), text}, varchar, Assignment, "varchar: ab"},
		{typedValue{value.NewText("12"), text}, integer, Assignment, "error: 42804"},
		{typedValue{value.NewText("12"), text}, integer, Procedural, "int4: 12"},
		{typedValue{value.NewInt(12), integer}, text, Implicit, "error: 42804"},
		{typedValue{value.NewInt(12), integer}, text, Assignment, "text: 12"},
		{typedValue{value.NewInt(12), integer}, boolean, Procedural, "error: 22P02"},
		{typedValue{value.NewInt(12), integer}, boolean, Explicit, "bool: t"},
		{typedValue{value.NewBool(true), boolean}, text, Procedural, "text: true"},
	} {
		env := &Environment{}
		result, err := evaluator{env: env}.convert(c.operand, c.target, c.context)
		assert.Equal(t, c.expected, describeResult(env, result, err), "%v to %s in context %d", c.operand.Value, c.target, c.context)
	}
}

func resolveBigintOperator(t require.TestingT, name string) BinaryFunc {
	f, err := ResolveOperator(name, value.NewType(value.Int8), value.NewType(value.Int8))
	require.NoError(t, err)
	return f.Binary
}

func TestBigintArithmeticMatchesBigInt(t *testing.T) {
	operands := rapid.OneOf(rapid.Int64(), rapid.SampledFrom([]int64{math.MinInt64, math.MaxInt64, -1, 0, 1 << 32, -1 << 31}))
	for name, apply := range map[string]func(z, x, y *big.Int) *big.Int{"+": (*big.Int).Add, "-": (*big.Int).Sub, "*": (*big.Int).Mul} {
		operator := resolveBigintOperator(t, name)
		rapid.Check(t, func(t *rapid.T) {
			a, b := operands.Draw(t, "a"), operands.Draw(t, "b")
			actual, err := operator(nil, value.NewInt(a), value.NewInt(b))
			if expected := apply(new(big.Int), big.NewInt(a), big.NewInt(b)); expected.IsInt64() {
				require.Equal(t, value.NewInt(expected.Int64()), actual)
			} else {
				require.True(t, sqlerr.HasCode(err, sqlerr.NumericValueOutOfRange))
			}
		})
	}
}

func BenchmarkOperator(b *testing.B) {
	for _, c := range [][3]string{
		{"bigint addition", "+", "12345::int8"}, {"bigint comparison", "<", "12345::int8"}, {"text equality", "=", "'requested'::text"},
		{"numeric addition", "+", "123.45"}, {"numeric division", "/", "123.45"}, {"float power", "^", "1.5::float8"},
	} {
		operand, err := evaluateSQL(&Environment{}, c[2])
		require.NoError(b, err)
		f, err := ResolveOperator(c[1], operand.resultType, operand.resultType)
		require.NoError(b, err)
		b.Run(c[0], func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				if _, err := f.Binary(nil, operand.Value, operand.Value); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
