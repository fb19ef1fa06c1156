package sim

import (
	"fmt"
	"slices"
	"strings"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/log/commit"
)

// checkRefusal allows only the obstacles that the disaster has caused, and only before any change. No log has
// then been resumed, so every acknowledged result must agree with the batches that were ever committed.
func (d *disasterRun) checkRefusal() {
	if d.result.ChangingCommandCount > 0 {
		d.check(fmt.Errorf("after %d commands with changes, the command refuses: %q", d.result.ChangingCommandCount, d.result.Obstacles))
		return
	}
	lostGlobalBatches, err := d.observeLongestLogs()
	if d.check(err); err != nil {
		return
	}
	for _, obstacle := range d.result.Obstacles {
		// Even one damaged region can have executed batches that no mirror had fetched.
		isExpected := d.keepsExecutors && strings.Contains(obstacle, "has executed batches")
		if len(lostGlobalBatches) > 0 && (d.damagedRegions.Count() > 1 || d.options.RegionCount == 1) {
			isExpected = isExpected || strings.Contains(obstacle, "a change of the view") && slices.ContainsFunc(lostGlobalBatches, d.hasProposal) ||
				strings.Contains(obstacle, "after a lost global transaction") && d.hasWriteSetOfLostEra(obstacle)
		}
		if !isExpected {
			d.check(fmt.Errorf("with %d lost eras after era %d, the command refuses: %s", len(lostGlobalBatches), d.lastSurvivingEra, obstacle))
		}
	}
	serial, err := d.executeSerially()
	for i := 0; i < len(d.attempts) && err == nil; i++ {
		err = checkAttempt(serial, d.attempts[i])
	}
	d.check(err)
}

// observeLongestLogs gives the observer the longest archived chain of each log, and returns the batches of the lost eras.
func (d *disasterRun) observeLongestLogs() (lostGlobalBatches []txn.Batch, _ error) {
	d.archiveNewBatches()
	for _, stream := range slices.Backward(d.topology.ListStreams()) {
		var longest archiveCursor
		for replica, cursor := range d.archive.cursors {
			if replica.stream == stream && cursor.sequence > longest.sequence {
				longest = cursor
			}
		}
		batches, err := d.archive.decodeChain(longest)
		for i := 0; i < len(batches) && err == nil; i++ {
			if err = d.observer.observeBatch(stream, &batches[i]); stream == txn.GlobalStream && batches[i].Seal.Era > d.lastSurvivingEra {
				lostGlobalBatches = append(lostGlobalBatches, batches[i])
			}
		}
		if err != nil {
			return nil, fmt.Errorf("stream %v: %w", stream, err)
		}
	}
	return lostGlobalBatches, nil
}

func (d *disasterRun) hasProposal(batch txn.Batch) bool {
	return slices.ContainsFunc(batch.Entries, func(entry txn.Entry) bool {
		record, err := txn.DecodeRecord(entry.Record)
		d.check(err)
		return commit.IsProposal(&record.Header)
	})
}

// hasWriteSetOfLostEra reports whether the log that obstacle names has a write set above lastSurvivingEra.
func (d *disasterRun) hasWriteSetOfLostEra(obstacle string) bool {
	return slices.ContainsFunc(d.observer.listRecords(), func(logged *loggedRecord) bool {
		resolved, err := d.observer.findResolvedRecord(logged)
		d.check(err)
		isNamed := func(home txn.Home) bool {
			return strings.HasPrefix(obstacle, "The log of "+d.topology.GetHomeName(home)+" ")
		}
		return resolved != nil && logged.position.Era > d.lastSurvivingEra && slices.ContainsFunc(slices.Collect(logged.homes.All()), isNamed)
	})
}
