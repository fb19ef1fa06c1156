package workload

import (
	"math/rand/v2"
	"slices"
)

// LedgerGenerator provides the statements and payments of a ledger workload to the simulation, which has no connections.
type LedgerGenerator struct {
	SchemaSQL, PaySQL string
	// LoadSQL creates the accounts 0 to $2 of home $1.
	LoadSQL string
	// BalanceChangeSQL returns the ID of each account of home $1, and its balance minus the opening balance.
	BalanceChangeSQL string
	// Equalities holds, by invariant, two queries that must return the same value for each account of home $1. A missing row counts as 0.
	Equalities map[string][2]string

	run *ledgerRun
}

// LedgerPayment is one call of LedgerGenerator.PaySQL, which returns a positive number if it has applied Changes.
type LedgerPayment struct {
	RequestID int64
	Arguments []any
	// Changes starts with that of the payer.
	Changes []BalanceChange
}

// BalanceChange is one entry of a LedgerPayment.
type BalanceChange struct {
	RegionIndex      int
	AccountID, Cents int64
}

// NewLedgerGenerator returns a generator over equally busy regions. selected must name a ledger workload and have a positive Size.
func NewLedgerGenerator(selected ScenarioOptions, regionNames []string, crossBorderPercent float64, random *rand.Rand) *LedgerGenerator {
	s, weights := scenarios[selected.Name], slices.Repeat([]float64{1}, len(regionNames))
	homes := &selector{Rand: random, regions: newDistribution(weights)}
	for index, name := range regionNames {
		foreignWeights := slices.Clone(weights)
		foreignWeights[index] = 0
		homes.data = append(homes.data, homeDataset{index: index, name: name})
		homes.foreignRegions = append(homes.foreignRegions, newDistribution(foreignWeights))
	}
	g := &LedgerGenerator{
		SchemaSQL: s.schema, PaySQL: s.ledger.expandTemplate(ledgerPayTemplateSQL),
		LoadSQL: s.ledger.expandTemplate(`INSERT INTO {{.Prefix}}_accounts SELECT $1, i, {{.OpeningCents}}, 0 FROM generate_series(0, $2::bigint) i
			{{if eq .Numbering "counter"}}; INSERT INTO {{.Prefix}}_counters SELECT $1, i, 0 FROM generate_series(0, $2::bigint) i{{end}}`),
		BalanceChangeSQL: s.ledger.expandTemplate(ledgerBalanceChangeTemplateSQL), Equalities: map[string][2]string{},
		run: &ledgerRun{
			scenarioRun: &scenarioRun{selector: homes, options: RunOptions{CrossBorderPercent: crossBorderPercent}},
			variant:     *s.ledger, accounts: newZipfDistribution(int(selected.Size), selected.ZipfExponent),
		},
	}
	for _, e := range s.equalities {
		g.Equalities[e.name] = [2]string{e.leftSQL, e.rightSQL}
	}
	return g
}

// GeneratePayment returns the next call, which may repeat an earlier request.
func (g *LedgerGenerator) GeneratePayment() LedgerPayment {
	request, requestID, arguments := g.run.selectRequest()
	payment := LedgerPayment{RequestID: requestID, Arguments: arguments}
	for _, change := range request.changes {
		payment.Changes = append(payment.Changes, BalanceChange{change.key.home, change.key.id, change.amount})
	}
	return payment
}
