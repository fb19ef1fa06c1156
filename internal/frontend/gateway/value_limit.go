package gateway

import (
	"bytes"
	"errors"
	"slices"

	"github.com/domicile-db/domicile/internal/base/clusterversion"
	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/executor"
	"github.com/domicile-db/domicile/internal/frontend/valuesearch"
	"github.com/domicile-db/domicile/internal/sql"
)

// A home stores a personal value once for each row that holds it, so a short record can make it write any amount. A replay
// cannot limit that, since other regions do not know the sizes. A node of the home does, before its log gets the record.

const (
	// maxHeldValueBytes bounds the personal values of the rows that one transaction writes in one home.
	maxHeldValueBytes = 64 << 20
	// A write of at most maxUnmeasuredRowCount rows with stored values is not measured in this region's home, unless it
	// stores one of them more than maxUnmeasuredHolderCount times, or its reads leave their sizes in doubt.
	maxUnmeasuredRowCount, maxUnmeasuredHolderCount = 4, 2
	// maxForeignValueCount bounds the values that another home must find before the position of a record.
	maxForeignValueCount = 200_000
)

func newValueLimitError() error {
	return sqlerr.New(sqlerr.ProgramLimitExceeded, "the rows that the transaction writes hold more than %d MiB of personal values", maxHeldValueBytes>>20).
		WithHint("Divide the rows among several transactions.")
}

// limitHeldValues returns 54000 if the values that latest writes exceed the limit in this region's home. It adds the values of other homes to
// request.Copies, so that those measure them, and keeps the replay from storing a value that was not measured in many rows.
func (w *writeCoordinator) limitHeldValues(t *transaction, request *executor.Submission, latest *guess) error {
	held := latest.recorder.GetHeldValues()
	if t.restoredValues != nil || sql.IsPassStep(t.getHintKey()) {
		return nil // these choose their rows by size, and must accept a single row of any size
	}
	if held.NewBytes > maxHeldValueBytes {
		return newValueLimitError()
	}
	if clusterversion.GetActive() >= 5 && !t.isGlobal {
		request.Record.HasHolderLimits, request.Record.HolderLimits = true, latest.recorder.ListHolderLimits()
	}
	hasFewRows := held.RowCount <= maxUnmeasuredRowCount &&
		!slices.ContainsFunc(held.Stored, func(c txn.ValueCopy) bool { return c.HolderCount > maxUnmeasuredHolderCount })
	// The write of one row cannot be divided, and a row has no size limit.
	if hasFewRows && held.RowCount <= 1 {
		return nil
	}
	localCount, measuredHomes := 0, findHomesWithSeveralHolders(held.Stored)
	for _, stored := range held.Stored {
		if stored.Key.GetHome() == w.gateway.region {
			localCount++
		} else if !hasFewRows || measuredHomes.Contains(stored.Key.GetHome()) {
			request.Copies = append(request.Copies, stored)
		}
	}
	if len(held.Stored)-localCount > maxForeignValueCount {
		return sqlerr.New(sqlerr.ProgramLimitExceeded, "the rows that the transaction writes in other homes hold more than %d personal values", maxForeignValueCount).
			WithHint("Run it at a gateway of their home, or divide the rows among several transactions.")
	}
	if hasFewRows && latest.rows.areValuesWithin((maxHeldValueBytes-held.NewBytes)/maxUnmeasuredHolderCount) {
		return nil
	}
	local := slices.DeleteFunc(slices.Clone(held.Stored), func(c txn.ValueCopy) bool { return c.Key.GetHome() != w.gateway.region })
	_, err := (&source{session: w.session}).newValueFinder().LoadValues(&request.Record.Footprint, local, maxHeldValueBytes-held.NewBytes, &valuesearch.Frontier{})
	if errors.Is(err, valuesearch.ErrTooLarge) {
		return newValueLimitError()
	}
	return err
}

// findHomesWithSeveralHolders returns the homes in which stored is more than the values of one row.
func findHomesWithSeveralHolders(stored []txn.ValueCopy) (homes txn.HomeSet) {
	lastKeys := map[txn.Home]txn.Key{}
	for _, c := range stored {
		home := c.Key.GetHome()
		if lastKey := lastKeys[home]; c.HolderCount > 1 || lastKey != nil && !bytes.Equal(lastKey, c.Key) {
			homes = homes.With(home)
		}
		lastKeys[home] = c.Key
	}
	return homes
}
