package coordinator

import (
	"context"
	"fmt"
	"time"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/server/backup"
)

// findBoundary returns the first change of found, in the global order, that is later than until or that not all homes have
// reached. It returns nil if there is none.
func (s clientSet) findBoundary(ctx context.Context, found *Backup, until txn.Time) (first *backup.Boundary, _ error) {
	responses, err := s.runCommand(ctx, backup.FindBoundary, backup.Request{Name: found.Name, ID: found.ID, Seal: found.End.Seal, Until: until})
	for _, response := range responses {
		first = backup.SelectFirstBoundary(first, response.Boundary)
	}
	return first, err
}

// setNewestTime sets found.NewestTime. A later era may start before the end of a home that is cut off, which then holds that time back.
func (s clientSet) setNewestTime(ctx context.Context, found *Backup) error {
	if found.NewestTime = found.Seal.Time; found.End == nil || found.Error != "" {
		return nil
	}
	first, err := s.findBoundary(ctx, found, txn.NoDeadline)
	// Each damaged file lowers the end.
	for err == nil && first != nil && first.Damage != "" {
		found.End = found.End.Merge(backup.ArchiveEnd{Seal: first.Seal, Time: first.Time - 1, Damage: first.Damage})
		first, err = s.findBoundary(ctx, found, txn.NoDeadline)
	}
	if found.NewestTime = found.End.Time; first != nil {
		found.NewestTime = max(found.Seal.Time, min(found.NewestTime, first.Time-1))
	}
	return err
}

// selectRestoreSeal returns the end of the longest prefix of the global order that has no change after until. If until is nil,
// it returns the newest position that all homes have reached.
func (s clientSet) selectRestoreSeal(ctx context.Context, found *Backup, until *time.Time) (txn.Seal, error) {
	if err := s.setNewestTime(ctx, found); err != nil {
		return txn.Seal{}, err
	}
	switch {
	case found.End == nil && until != nil:
		return txn.Seal{}, fmt.Errorf("backup %q is not continuous, and has only the time %s; omit --until", found.Name, backup.FormatTime(found.Seal.Time))
	case found.End == nil:
		return found.Seal, nil
	case until == nil && found.End.Damage != "":
		return txn.Seal{}, fmt.Errorf("backup %q is damaged, so choose a time with --until: it is %s", found.Name, found.DescribeRange())
	case until == nil:
		return found.End.Seal, nil
	}
	limit := txn.ConvertTime(*until)
	if limit < found.Seal.Time || limit > found.NewestTime {
		return txn.Seal{}, fmt.Errorf("backup %q does not have the time %s: it is %s", found.Name, backup.FormatTime(limit), found.DescribeRange())
	}
	first, err := s.findBoundary(ctx, found, limit)
	if first == nil {
		return found.End.Seal, err
	}
	return txn.MaxSeal(found.Seal, txn.MinSeal(first.Seal, found.End.Seal)), err
}

// DescribeRange returns the times to which b, a complete continuous backup, can be restored.
func (b *Backup) DescribeRange() string {
	description := fmt.Sprintf("restorable from %s to %s", backup.FormatTime(b.Seal.Time), backup.FormatTime(b.NewestTime))
	if loss := b.End.Loss; loss.ChangeCount > 0 {
		description += fmt.Sprintf(", lacks the personal values of %d changes from %s to %s", loss.ChangeCount, backup.FormatTime(loss.FirstTime), backup.FormatTime(loss.LastTime))
	}
	if b.End.Damage != "" {
		description += ", and its later changes are unreadable: " + b.End.Damage
	} else if b.End.Reason != "" {
		description += ", and has ended: " + b.End.Reason
	}
	return description
}
