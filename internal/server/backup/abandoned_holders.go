package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"

	"github.com/domicile-db/domicile/internal/base/clusterversion"
	"github.com/domicile-db/domicile/internal/base/holder"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/server/backup/archive"
	"github.com/domicile-db/domicile/internal/server/backup/repository"
	"github.com/domicile-db/domicile/internal/server/backup/rowcipher"
	"github.com/domicile-db/domicile/internal/sql/catalog"
)

// An erasure finds the holders of a continuous backup's changes in the cluster's holder rows. A restore or a recovery can abandon
// a part of those changes, and their holder rows with it. The key store must list those holders before the cluster records an erasure.

// registerAbandonedHolders registers the holders that the continuous backups of earlier epochs have gained after kept, and
// ends their chains. The cluster has every commit through that seal, and the catalog c.
func (a *Agent) registerAbandonedHolders(ctx context.Context, r *repository.Repository, c *catalog.Catalog, kept txn.Seal, ignoresUnreadable bool) error {
	for _, entry := range r.ListBackups() {
		// An erasure of version 4 cannot spare a holder in such a backup.
		if !entry.IsContinuous || entry.Phase != repository.Complete || r.IsInCurrentEpoch(entry) || clusterversion.GetActive() < 5 {
			continue
		}
		targets := newTargetBatch(entry.ID, func(targets []holder.Target) error { return r.RegisterTargets(entry, targets) })
		converter := newHolderRowConverter(c, entry.Tables)
		var registrationErr error
		readErr := a.useBackup(&Request{Name: entry.Name, ID: entry.ID}, func(b *archive.Backup) error {
			chain := b.OpenChain(a.region, entry.Stamp.Position.GetSeal())
			recordedNumber, _ := r.ReadChainEnd(entry, a.region) // the registration meets the same error
			if err := endChain(chain, recordedNumber, findLedgerEndReason(r, entry.ID)); err != nil {
				return err
			}
			addTargets := func(added []holder.Target) error {
				registrationErr = targets.addTargets(added)
				return registrationErr
			}
			hasSchemaChange := false
			if err := visitChangesAfter(ctx, chain, kept, func(change archive.Row) error {
				hasSchemaChange = hasSchemaChange || isGlobal(change.Key.GetHome()) && change.Key.GetRelation() == catalog.RelationID && change.Position.Era > kept.Era
				return addTargets(converter.listTargets(change))
			}); err != nil || !hasSchemaChange {
				return err
			}
			return visitUndatedHolders(ctx, b, chain, c, kept, addTargets)
		})
		if err := cmp.Or(registrationErr, context.Cause(ctx), targets.flushTargets()); err != nil {
			return err
		}
		// No restore returns the values of a backup that is absent or damaged.
		if readErr != nil && !ignoresUnreadable && !archive.IsDamage(readErr) && !errors.Is(readErr, archive.ErrNoBackup) && !errors.Is(readErr, archive.ErrEmpty) {
			return fmt.Errorf("cannot read the holders of backup %q: %w", entry.Name, readErr)
		}
	}
	return nil
}

// visitUndatedHolders visits the holders of the changes after kept that may be older than their subject table, and so have no holder
// row. Those are the rows that chain has written before then. If live lacks that generation, the cluster has recorded no reuse of
// its keys, so they are all owners of values too. Either may be a subject that the cluster has.
func visitUndatedHolders(ctx context.Context, b *archive.Backup, chain archive.Chain, live *catalog.Catalog, kept txn.Seal, visit func([]holder.Target) error) error {
	last, err := readLastIntactIncrement(chain)
	if err != nil {
		return err
	}
	c, err := loadChainCatalog(ctx, b, chain, last)
	if err != nil || len(c.generationStarts) == 0 {
		return err
	}
	abandonedSources := map[holder.Table]catalog.HolderSource{}
	for _, start := range c.generationStarts {
		if source, _ := live.FindHolderSource(start.source.Table); source != start.source && start.era > kept.Era {
			abandonedSources[holder.Table(start.source.Table)] = start.source
		}
	}
	return visitChangesAfter(ctx, chain, kept, func(change archive.Row) error {
		var targets []holder.Target
		if kept.Covers(change.Position) {
			return nil
		} else if start := c.generationStarts[change.Key.GetRelation()]; change.Position.Era < start.era && len(change.Row) > 0 {
			targets = append(targets, newZeroTarget(start.source, holder.Subject{Table: holder.Table(start.source.Table), Key: string(change.Key.PartitionValue())}))
		}
		if len(abandonedSources) > 0 && len(change.Encrypted.Ciphertext) > 0 {
			binding, err := rowcipher.DecodeChangeBinding(change.Encrypted.Binding)
			if err != nil {
				return err
			}
			for _, subject := range binding.Subjects {
				if source, isAbandoned := abandonedSources[subject.Table]; isAbandoned {
					targets = append(targets, newZeroTarget(source, subject))
				}
			}
		}
		return visit(targets)
	})
}

// endChain appends an increment with reason, so that a writer which has checked the ledger before the new epoch cannot append its
// own. It leaves a chain with a damaged end as it is. recordedNumber is as for readChainEnd.
func endChain(chain archive.Chain, recordedNumber uint64, reason string) error {
	for {
		end, err := readChainEnd(chain, recordedNumber)
		if err != nil || end.Reason != "" {
			return err
		}
		last, err := chain.ReadLast()
		if err != nil || last.EndReason != "" {
			return err
		}
		next := chain.NewIncrement(last)
		next.EndReason = reason
		if err := next.Commit(); !errors.Is(err, fs.ErrExist) {
			return err
		}
	}
}

// visitChangesAfter visits at least the changes of chain that follow kept. It skips damaged increments.
func visitChangesAfter(ctx context.Context, chain archive.Chain, kept txn.Seal, visit func(archive.Row) error) error {
	number, err := chain.FindLastNumber()
	for ; number > 0 && err == nil; number-- {
		var changes []archive.Row
		increment, readErr := chain.ReadIncrement(number)
		// A change of a later era can have an earlier time.
		if readErr == nil && increment.MaxTime <= kept.Time && increment.Through.Position.Era <= kept.Era {
			return nil
		} else if readErr == nil {
			changes, readErr = chain.ReadChanges(increment)
		}
		if !archive.IsDamage(readErr) {
			err = cmp.Or(readErr, context.Cause(ctx))
		}
		for i := 0; i < len(changes) && err == nil; i++ {
			err = visit(changes[i])
		}
	}
	return err
}

// holderRowConverter holds targets without a key and an insertion, by the original ID of the table whose holder rows they use.
type holderRowConverter map[txn.RelationID][]holder.Target

// newHolderRowConverter covers tables, which are those of a backup. Each may have had its source in c, or been its own.
func newHolderRowConverter(c *catalog.Catalog, tables []catalog.BackupTable) holderRowConverter {
	converter, isAdded := holderRowConverter{}, map[holder.Target]bool{}
	for _, t := range tables {
		source, _ := c.FindHolderSource(t.TableIdentity)
		for _, identity := range []catalog.TableIdentity{t.TableIdentity, cmp.Or(source.Table, t.TableIdentity)} {
			if target := (holder.Target{Holder: holder.ID{Table: holder.Table(identity)}, Table: holder.Table(t.TableIdentity)}); !isAdded[target] {
				converter[identity.OriginalID], isAdded[target] = append(converter[identity.OriginalID], target), true
			}
		}
	}
	return converter
}

// listTargets returns those of the holder that change inserts, or deletes although it has no holder row, or nil.
func (h holderRowConverter) listTargets(change archive.Row) (targets []holder.Target) {
	if change.Key.GetRelation() != catalog.HolderRelation || len(change.Row) == 0 {
		return nil
	}
	originalID, generation := catalog.DecodeHolderKey(change.Key)
	if generation < 0 {
		generation, change.Row = -generation, nil
	}
	for _, target := range h[originalID] {
		source := catalog.HolderSource{Table: catalog.TableIdentity(target.Holder.Table), Generation: generation}
		target.Holder = source.DecodeHolder(change.Key.PartitionValue(), change.Row)
		targets = append(targets, target)
	}
	return targets
}
