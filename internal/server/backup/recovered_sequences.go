package backup

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/domicile-db/domicile/internal/base/clock"
)

// 'domicile recover' can lose reservations of sequence values that a backup has as keys. Each node that takes part advances
// the sequences past the newest backup, and its gateway reserves no values until then.

// NoteRecovery must precede the resumption of the region's logs after a loss of commits.
func (a *Agent) NoteRecovery() {
	if a.Path != "" {
		a.pendingRecoveryCount.Add(1)
	}
}

// IsAdvancingSequences implements gateway.Config.IsAdvancingSequences.
func (a *Agent) IsAdvancingSequences() bool { return a.pendingRecoveryCount.Load() > 0 }

// repairSequences runs until ctx ends.
func (a *Agent) repairSequences(ctx context.Context) {
	for clock.WaitForTick(ctx, summaryRetryInterval) {
		count := a.pendingRecoveryCount.Load()
		if count == 0 || !a.Runner.IsCaughtUp() {
			continue
		}
		if _, err := callUnlessObsolete(ctx, nil, func() (struct{}, error) { return struct{}{}, a.skipBackedUpValues(ctx) }); err == nil {
			a.pendingRecoveryCount.Add(-count)
		}
	}
}

func (a *Agent) skipBackedUpValues(ctx context.Context) error {
	listing, err := a.listBackups()
	if err != nil {
		return err
	} else if listing.DirectoryError != "" && len(listing.Registered) > len(listing.ReadOnly) {
		return errors.New(listing.DirectoryError)
	}
	own := slices.DeleteFunc(listing.Backups, func(b Summary) bool {
		return b.Error != "" || b.WriterID != listing.WriterID && listing.Registered[b.Name] != b.ID
	})
	if len(own) == 0 {
		return nil
	}
	newest := slices.MaxFunc(own, func(first, second Summary) int { return cmp.Compare(first.Seal.Time, second.Seal.Time) })
	j := &job{request: &Request{Newer: map[string]string{newest.Name: newest.ID}}}
	if err := a.findSequenceBounds(ctx, j); err != nil {
		return err
	}
	return a.advanceSequences(j.sequenceBounds)
}
