package eval_test

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql/eval"
)

func TestKeySetMatchesBitSetAcrossRollbacks(t *testing.T) {
	type state struct {
		set      eval.KeySet
		expected uint16
	}
	random, current, savepoints := rand.New(rand.NewPCG(1, 2)), state{}, []state{{}}
	for range 20_000 {
		number := random.IntN(16)
		switch key := (txn.Key{byte(number)}); random.IntN(8) {
		case 0:
			savepoints = append(savepoints, current)
		case 1:
			index := random.IntN(len(savepoints))
			current, savepoints = savepoints[index], savepoints[:index+1]
		case 2, 3, 4:
			current.set.Add(key)
			current.expected |= 1 << number
		default:
			require.Equal(t, current.expected&(1<<number) != 0, current.set.Contains(key))
		}
	}
}
