package floatmath

import (
	"crypto/sha256"
	"fmt"
	"math"
	"math/big"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/sql/value/bigmath"
)

func newExact(x float64) *big.Float { return big.NewFloat(x).SetPrec(400) }

// sumTaylorSeries returns cos(x) for a firstDegree of 0, and sin(x) for 1. |x| is below 64.
func sumTaylorSeries(x *big.Float, firstDegree int) *big.Float {
	sum, term := newExact(0), newExact(1)
	for degree := range 300 {
		if degree%2 == firstDegree {
			sum.Add(sum, term)
			term.Neg(term)
		}
		term.Quo(term.Mul(term, x), newExact(float64(degree+1)))
	}
	return sum
}

// drawArgument returns a number whose magnitude is below 2 to the power maxExponent.
func drawArgument(random *rand.PCG, exponentCount, maxExponent int) float64 {
	return math.Ldexp(float64(int64(random.Uint64())>>10), maxExponent-53-int(random.Uint64()%uint64(exponentCount)))
}

func TestResultsAreCorrectlyRounded(t *testing.T) {
	round := func(x *big.Float) float64 {
		rounded, _ := x.Float64()
		return rounded
	}
	sine, cosine := func(x *big.Float) *big.Float { return sumTaylorSeries(x, 1) }, func(x *big.Float) *big.Float { return sumTaylorSeries(x, 0) }
	tangent := func(x *big.Float) *big.Float { return newExact(0).Quo(sine(x), cosine(x)) }
	// The inverse is correctly rounded if x lies between the images of the midpoints to its neighbors.
	requireInverse := func(x, inverse float64, apply func(*big.Float) *big.Float) {
		compareAt := func(direction float64) int {
			sum := newExact(0).Add(newExact(inverse), newExact(math.Nextafter(inverse, direction)))
			return apply(sum.Quo(sum, newExact(2))).Cmp(newExact(x))
		}
		require.Equal(t, -1, compareAt(-9)*compareAt(9), x)
	}
	random := rand.NewPCG(1, 2)
	for range 300 {
		x, fraction := drawArgument(random, 12, 6), drawArgument(random, 3, 0)
		exact := newExact(x)
		logarithm := newExact(0).Quo(bigmath.Ln(newExact(math.Abs(x))), bigmath.Ln(newExact(10)))
		require.Equal(t, [...]float64{round(sine(exact)), round(cosine(exact)), round(tangent(exact)), round(logarithm)}, [...]float64{Sin(x), Cos(x), Tan(x), Log10(math.Abs(x))}, x)
		requireInverse(x, Atan(x), tangent)
		requireInverse(fraction, Asin(fraction), sine)
		requireInverse(fraction, Acos(fraction), cosine)
	}
}

// The results are part of the program format. With GOAMD64=v3, or on arm64, this also shows that no operation is fused.
func TestResultsNeverChange(t *testing.T) {
	random, digest := rand.NewPCG(3, 4), sha256.New()
	for i := range 20_000 {
		x, fraction := drawArgument(random, 40, 8), drawArgument(random, 8, 0)
		if i%20 == 0 {
			x = drawArgument(random, 2060, 1023)
		}
		fmt.Fprintf(digest, "%x", []float64{Sin(x), Cos(x), Tan(x), Atan2(x, fraction), Asin(fraction), Acos(fraction), Log10(math.Abs(x))})
	}
	require.Equal(t, "568433ce3ec318a94e4574e33732c514", fmt.Sprintf("%.16x", digest.Sum(nil)))
}

func BenchmarkFunctions(b *testing.B) {
	for name, apply := range map[string]func(float64) float64{"sin": Sin, "acos": Acos, "log10": Log10} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				apply(0.9)
			}
		})
	}
}
