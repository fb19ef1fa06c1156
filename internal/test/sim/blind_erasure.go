package sim

import "github.com/domicile-db/domicile/internal/base/txn"

// generateBlindErasureLoad returns an erasure that also writes a random account, or else spreads a value over the rows of one.
func (s *simulation) generateBlindErasureLoad(region txn.Home) []operation {
	if s.random.IntN(3) == 0 {
		home := s.pickHome(region)
		return []operation{{Kind: eraseSubject, Key: s.pickAccount(home)}, {Kind: appendItem, Key: s.pickAccount(home)}}
	}
	account := s.pickAccount(region)
	operations := []operation{{Kind: storePersonal, Key: account}}
	for number := range s.random.Int64N(8) {
		operations = append(operations, operation{Kind: copyPersonal, Key: account, Amount: number})
	}
	return operations
}
