package workload

import (
	"context"
	"slices"
)

const (
	// InvariantEntries holds if a ledger has the entries of each acknowledged payment once, all or none of those of a
	// payment with an unknown outcome, and no others.
	InvariantEntries = "entries_exactly_once"

	accountsPerEntryScan = 20
)

// ledgerEntry is a row of a ledger's entries.
type ledgerEntry struct {
	counterChange
	number int64
}

// checkEntries compares the first region's copy of this run's entries with its requests.
func (l *ledgerRun) checkEntries(ctx context.Context, token string) (name string, violations findings, err error) {
	sql := l.variant.expandTemplate("SELECT request_id, account_id, cents, number FROM {{.Prefix}}_entries " +
		"WHERE home = $1 AND account_id >= $2 AND account_id < $3 AND request_id >= $4")
	entriesByRequest := map[int64][]ledgerEntry{}
	var tasks []sessionTask
	for _, home := range l.data {
		// The ranges double, since the accounts with the lowest IDs have the most entries.
		for firstID := int64(feeAccountID); firstID <= l.Size; firstID = 2*firstID + accountsPerEntryScan {
			tasks = append(tasks, func(ctx context.Context, s *session) error {
				rows, err := s.query(ctx, sql, home.name, firstID, 2*firstID+accountsPerEntryScan, l.firstRequestID)
				l.mutex.Lock()
				defer l.mutex.Unlock()
				for _, row := range rows {
					change := counterChange{counterKey{l.balances, home.index, row.getInt(1)}, row.getInt(2)}
					entriesByRequest[row.getInt(0)] = append(entriesByRequest[row.getInt(0)], ledgerEntry{change, row.getInt(3)})
				}
				return err
			})
		}
	}
	if err := runTasks(ctx, l.target, 0, scanSessionsPerRegion, token, tasks); err != nil {
		return "", violations, err
	}
	for index, request := range l.requests {
		id := l.firstRequestID + int64(index)
		if entries := entriesByRequest[id]; !request.allowsEntries(entries) {
			violations.add("request %d has %d entries that do not match its %d legs (acknowledged number %d, unknown outcome %t)",
				id, len(entries), len(request.changes), request.payerNumber, request.isUnknown)
		}
		delete(entriesByRequest, id)
	}
	for id, entries := range entriesByRequest {
		violations.add("request %d has %d entries, but was never sent", id, len(entries))
	}
	return InvariantEntries, violations, nil
}

func (r *ledgerRequest) allowsEntries(entries []ledgerEntry) bool {
	if r.payerNumber == 0 && (!r.isUnknown || len(entries) == 0) {
		return len(entries) == 0
	}
	entries = slices.Clone(entries)
	for leg, change := range r.changes {
		index := slices.IndexFunc(entries, func(entry ledgerEntry) bool {
			return entry.counterChange == change && (leg > 0 || r.payerNumber == 0 || entry.number == r.payerNumber)
		})
		if index < 0 {
			return false
		}
		entries = slices.Delete(entries, index, index+1)
	}
	return len(entries) == 0
}
