package verify

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/tools/check/history"
)

func TestRefusalsNeedAnOutage(t *testing.T) {
	h := &history.History{Outages: []history.Outage{
		{ImpairedZones: map[string]string{"eu-a": "eu"}, IsolatedRegions: []string{"br"}, Start: 10, End: 30},
		{ImpairedZones: map[string]string{"eu-b": "eu"}, Start: 20, End: 30},
	}}
	const euMessage, brMessage = `home "eu" is unreachable`, `home "br" is unreachable`
	for name, test := range map[string]struct {
		operation   history.Operation
		isExplained bool
	}{
		"a timeout during a fault":  {history.Operation{Start: 15}, true},
		"a timeout afterwards":      {history.Operation{Start: 31}, false},
		"an impaired gateway":       {history.Operation{Start: 15, Node: "eu-a-1", Region: "eu", Message: euMessage}, true},
		"a home with two zones":     {history.Operation{Start: 15, Node: "eu-c-1", Region: "eu", Message: euMessage}, false},
		"a home with one zone":      {history.Operation{Start: 25, Node: "us-c-1", Region: "us", Message: euMessage}, true},
		"across a cut":              {history.Operation{Start: 15, Node: "us-c-1", Region: "us", Message: brMessage}, true},
		"the own home within a cut": {history.Operation{Start: 15, Node: "br-c-1", Region: "br", Message: brMessage}, false},
	} {
		test.operation.Code, test.operation.End = "55R01", test.operation.Start
		h.Operations = []*history.Operation{&test.operation}
		report := Report{}
		report.CheckRefusals(h)
		require.Equal(t, test.isExplained, report.ListViolated() == nil, name)
	}
}
