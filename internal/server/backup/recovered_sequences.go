package backup

import (
	"cmp"
	"context"
	"errors"
	"slices"
)

// 'domicile recover' can lose reservations of sequence values that a backup has as keys. Each node that takes part advances
// the sequences past the newest backup, and its gateway reserves no values until then.

// IsAdvancingSequences implements gateway.Config.IsAdvancingSequences.
func (a *Agent) IsAdvancingSequences() bool { return a.recovery.isAdvancingSequences.Load() }

func (a *Agent) skipBackedUpValues(ctx context.Context, listing Response) error {
	if listing.DirectoryError != "" && len(listing.Registered) > len(listing.ReadOnly) {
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
	for _, b := range own {
		if b.End != nil && b.End.Time > newest.Seal.Time {
			j.request.Newer[b.Name] = b.ID
		}
	}
	if err := a.findSequenceBounds(ctx, j); err != nil {
		return err
	}
	return a.advanceSequences(j.sequenceBounds)
}
