package workload

import (
	"context"
	_ "embed" // Provides go:embed.
)

//go:embed wallets.sql
var walletsSQL string

const (
	walletsPerUnit     = 1000
	openingWalletCents = 1_000_000_000_000
	maxWalletTransfer  = 10_000
	hotWalletID        = 1
)

var (
	debitStatement   = &statement{"debit", "SELECT debit_wallet($1, $2, $3, $4, $5)"}
	rewriteStatement = &statement{"transfer", "SELECT rewrite_wallets($1, $2, $3, $4, $5)"}
	walletBalances   = &trackedCounter{name: "balance", sql: "SELECT id, balance FROM wallets WHERE home = $1", isConserved: true}
)

func newWalletScenario(fillTraffic func(*scenarioRun), defaultZipfExponent *float64) *scenario {
	return &scenario{schema: walletsSQL, unitName: "wallets", defaultSize: 50 * walletsPerUnit, unitSize: walletsPerUnit,
		defaultZipfExponent: defaultZipfExponent, loadUnit: loadWallets, fillTraffic: fillTraffic, counters: []*trackedCounter{walletBalances}}
}

func loadWallets(ctx context.Context, s *session, home string, unit int64) error {
	var rows [][]any
	for i := range int64(walletsPerUnit) {
		rows = append(rows, []any{home, unit*walletsPerUnit + i + 1, int64(openingWalletCents)})
	}
	return insertRows(ctx, s, "wallets", rows)
}

// newWalletTransfer pays from a wallet of home to another one, whose ID selectID draws.
func (r *scenarioRun) newWalletTransfer(s *statement, home homeDataset, fromID int64, selectID func() int64) *operation {
	counterpart, toID := r.selectCounterpart(home, r.getCrossBorderFraction()), selectID()
	for toID == fromID {
		toID = selectID()
	}
	cents := r.selectBetween(1, maxWalletTransfer)
	changes := []counterChange{{counterKey{walletBalances, home.index, fromID}, -cents}, {counterKey{walletBalances, counterpart.index, toID}, cents}}
	return r.newWrite(s, home, counterpart, changes, home.name, fromID, counterpart.name, toID, cents)
}

// fillHotAccountTraffic sends every debit to one wallet of the first region, through that region's gateways.
func fillHotAccountTraffic(r *scenarioRun) {
	r.addWriteRate(0, r.options.Rate, debitStatement)
	r.traffic.sources = []operationSource{{rate: r.options.Rate, generate: func() *operation {
		return r.newWalletTransfer(debitStatement, r.data[0], hotWalletID, func() int64 { return r.selectBetween(1, r.Size) })
	}}}
}

// fillTransferTraffic draws both wallets of a transfer from the same Zipf distribution.
func fillTransferTraffic(r *scenarioRun) {
	for home, share := range r.target.computeShares() {
		r.addWriteRate(home, r.options.Rate*share, rewriteStatement)
	}
	r.traffic.isLocalBehindCrossBorder = r.ZipfExponent > 0 && r.getCrossBorderFraction() > 0
	wallets := newZipfDistribution(int(r.Size), r.ZipfExponent)
	selectID := func() int64 { return int64(wallets.selectIndex(r.Float64()) + 1) }
	r.traffic.sources = []operationSource{{rate: r.options.Rate, generate: func() *operation {
		return r.newWalletTransfer(rewriteStatement, r.selectHome(), selectID(), selectID)
	}}}
}
