package backup

import (
	"context"
	"errors"
	"fmt"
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
		id, isRegistered := listing.Registered[b.Name]
		return b.IsDeleted || b.WriterID != listing.WriterID && (!isRegistered || b.ID != "" && b.ID != id)
	})
	var newest Summary
	for _, b := range own {
		if b.Error == "" && b.Seal.Time > newest.Seal.Time {
			newest = b
		}
	}
	j := &job{request: &Request{Newer: map[string]string{}}}
	for _, b := range own {
		// The position of an unreadable backup may be unknown.
		if b.IsContinuous || b.ID == "" || b.ID == newest.ID || b.Error != "" && b.CreatedAt.After(newest.CreatedAt) {
			j.request.Newer[b.Name] = b.ID
		}
	}
	if len(j.request.Newer) == 0 {
		return nil
	}
	target, err := a.readClusterSequences()
	if err != nil {
		return err
	} else if err := a.readNewerBackups(ctx, j, boundReader{target: target, restoredTime: newest.Seal.Time - 1, isRecovery: true}); err != nil {
		return err
	}
	for _, unreadable := range j.unreadableBackups {
		if !unreadable.IsDamaged && listing.Registered[unreadable.Name] != "" {
			return fmt.Errorf("backup %q: %s", unreadable.Name, unreadable.Error)
		}
	}
	for _, unreadable := range j.unreadableBackups {
		a.Logger.Warn("cannot read all of a backup, so sequences may repeat its keys", "backup", unreadable.Name, "error", unreadable.Error)
	}
	for _, name := range j.exhaustedSequences {
		a.Logger.Warn("a backup has used all values of a sequence; restart it or raise its limit", "sequence", name)
	}
	return a.advanceSequences(j.sequenceBounds)
}
