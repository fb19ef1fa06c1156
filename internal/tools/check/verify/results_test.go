package verify

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/tools/check/history"
)

func TestErrorsThatNeedACause(t *testing.T) {
	h := &history.History{ErrorPermits: []history.ErrorPermit{{Code: "57P01", Node: "eu-a-1", Start: 10, End: 20}}}
	for name, test := range map[string]struct {
		operation  history.Operation
		isExpected bool
	}{
		"during the fault":            {history.Operation{Code: "57P01", Node: "eu-a-1", Start: 5, End: 15}, true},
		"before the fault":            {history.Operation{Code: "57P01", Node: "eu-a-1", Start: 5, End: 9}, false},
		"after the fault":             {history.Operation{Code: "57P01", Node: "eu-a-1", Start: 21, End: 22}, false},
		"another node":                {history.Operation{Code: "57P01", Node: "eu-b-1", Start: 5, End: 15}, false},
		"another code":                {history.Operation{Code: "57P03", Node: "eu-a-1", Start: 5, End: 15}, false},
		"a personal read":             {history.Operation{Code: "40003", Detail: "id", Kind: history.KindReadSecrets}, false},
		"a personal read that writes": {history.Operation{Code: "40003", Detail: "id", Kind: history.KindReadSecrets, HasWrite: true}, true},
	} {
		require.Equal(t, test.isExpected, isExpectedError(h, &test.operation), name)
	}
}
