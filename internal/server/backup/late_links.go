package backup

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/domicile-db/domicile/internal/base/holder"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/server/backup/archive"
	"github.com/domicile-db/domicile/internal/sql/catalog"
)

// A subject key may be declared after a backup, whose rows are then not bound to their new owners. Until reencryption.go has
// added them, each erasure that follows such a late link stays pending on that backup.

// lateLinkCache holds the lateLinks of the cluster's own backups, by ID.
type lateLinkCache struct {
	mutex   sync.Mutex
	backups map[string]lateLinks
	// notes has a key of a backup's ID and a name for each note that its chain is known to have.
	notes sync.Map
	// capturer belongs to runRewrites.
	capturer *declarationCapturer
}

// lateLinks compares the links of one backup with those of the cluster. Its slices and maps are never modified.
type lateLinks struct {
	backupCatalog *catalog.Catalog
	backupTime    txn.Time
	// added is archive.Manifest.AddedLinks of a generation whose predecessors are known to be destroyed.
	added []catalog.Declaration
	// lastIncrement is the last intact one of a continuous backup of an earlier epoch, or nil until markAbandonedOwners has read it.
	lastIncrement *archive.Increment

	// The remaining fields are valid for the cluster's catalog with liveVersion.
	liveVersion catalog.Version
	// missing includes added.
	missing []catalog.MissingLink
	// isAwaited holds the tables whose erasures follow a link of missing that added lacks.
	isAwaited map[catalog.TableIdentity]bool
}

func (l *lateLinks) compareCatalogs(live *catalog.Catalog) {
	l.liveVersion, l.missing = live.Version, live.ListMissingLinks(l.backupCatalog, live.IsDescendantOf(l.backupCatalog, l.backupTime))
	l.isAwaited = map[catalog.TableIdentity]bool{}
	links := slices.Concat(live.ListFollowedLinks(), l.backupCatalog.ListFollowedLinks())
	for _, link := range l.missing {
		if !slices.Contains(l.added, link.GetDeclaration()) {
			markAncestors(l.isAwaited, links, link.Parent)
		}
	}
}

// markAncestors adds identity to isMarked, with the tables that links lead to from it.
func markAncestors(isMarked map[catalog.TableIdentity]bool, links []catalog.FollowedLink, identity catalog.TableIdentity) {
	if isMarked[identity] {
		return
	}
	isMarked[identity] = true
	for _, link := range links {
		if link.Child == identity {
			markAncestors(isMarked, links, link.Parent)
		}
	}
}

// updateLinks returns the entry of the backup id after update, for the cluster's catalog live. It returns false if update
// leaves the entry without a backupCatalog.
func (c *lateLinkCache) updateLinks(id string, live *catalog.Catalog, update func(*lateLinks)) (lateLinks, bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	links := c.backups[id]
	if update(&links); links.backupCatalog == nil {
		return links, false
	}
	if links.isAwaited == nil || links.liveVersion != live.Version {
		links.compareCatalogs(live)
	}
	if c.backups == nil {
		c.backups = map[string]lateLinks{}
	}
	c.backups[id] = links
	return links, true
}

func (c *lateLinkCache) retainBackups(own []registration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	maps.DeleteFunc(c.backups, func(id string, _ lateLinks) bool {
		return !slices.ContainsFunc(own, func(entry registration) bool { return entry.id == id })
	})
}

// lacksDeclaration reports whether a backup precedes declared, and has not been rewritten for it.
func (c *lateLinkCache) lacksDeclaration(declared catalog.Declaration) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, links := range c.backups {
		if !hasDeclaration(links.backupCatalog, declared) && !slices.Contains(links.added, declared) {
			return true
		}
	}
	return false
}

// loadLateLinks reads the backup's catalog only once.
func (a *Agent) loadLateLinks(name, id string, live *catalog.Catalog) (lateLinks, error) {
	links, isCached := a.lateLinks.updateLinks(id, live, func(*lateLinks) {})
	if isCached {
		return links, nil
	}
	err := a.useBackup(&Request{Name: name, ID: id}, func(b *archive.Backup) error {
		c, seal, err := loadCatalog(b)
		if err == nil {
			links, _ = a.lateLinks.updateLinks(id, live, func(links *lateLinks) { links.backupCatalog, links.backupTime = c, seal.Time })
		}
		return err
	})
	return links, err
}

// listBackupsLackingLinks returns the names of the backups in which request may not reach all rows of its subject yet.
func (a *Agent) listBackupsLackingLinks(view repositoryView, request holder.Request) (names []string) {
	for _, entry := range view.own {
		b := view.FindBackup(entry.id)
		if b.IsRemoved() {
			continue
		}
		links, err := a.loadLateLinks(entry.name, entry.id, view.catalog)
		if err == nil && b.IsContinuous {
			isAwaited := map[catalog.TableIdentity]bool{}
			var unbound []catalog.Declaration
			unbound, err = a.listUnboundLinks(entry, links.backupCatalog, view.catalog)
			if markLateOwners(isAwaited, view.catalog, unbound); err == nil && !view.IsInCurrentEpoch(b) {
				err = a.markAbandonedOwners(isAwaited, view, entry)
			}
			maps.Copy(isAwaited, links.isAwaited)
			links.isAwaited = isAwaited
		}
		isLacking := len(links.isAwaited) > 0 && slices.ContainsFunc(view.ListRelatedSubjects(request, view.ListBackups()), func(subject holder.Subject) bool {
			return links.isAwaited[catalog.TableIdentity(subject.Table)]
		})
		if err != nil {
			// The backup has no catalog yet, or is not mounted. The history lacks the links of other clusters and earlier releases.
			isLacking = entry.isInherited() || b.IsConverted() || errors.Is(err, errFlagsUnknown) ||
				slices.ContainsFunc(view.catalog.GetHistory(), func(event catalog.HistoryEvent) bool { return event.Kind == catalog.LinkAdded })
		}
		if isLacking {
			names = append(names, entry.name)
		}
	}
	return names
}

const maxLateLinkTimeout = 2 * time.Second

// computeLateLinkTimeout returns a timeout for awaitLateLinks that leaves half of the time of ctx to the check that follows it.
func computeLateLinkTimeout(ctx context.Context) time.Duration {
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		return min(maxLateLinkTimeout, time.Until(deadline)/2)
	}
	return maxLateLinkTimeout
}

// awaitLateLinks delays the commit of requests until the backups have their links. Only then can a question about
// their owners be asked before the commit, which also clears the live values that a re-encryption without a capture needs.
func (a *Agent) awaitLateLinks(view repositoryView, requests []holder.Request, timeout time.Duration) {
	isLacking := func(request holder.Request) bool { return a.listBackupsLackingLinks(view, request) != nil }
	for startedAt := time.Now(); view.recordsErasures() && slices.ContainsFunc(requests, isLacking) && time.Since(startedAt) < timeout; {
		time.Sleep(pollInterval)
	}
}

// addLateLinks gives b, which is complete, the links of the cluster. It passes any rewrite to runRewrite.
func (a *Agent) addLateLinks(view repositoryView, b *archive.Backup, runRewrite func(func(context.Context) error) error) error {
	links, err := a.loadLateLinks(b.Name, b.ID, view.catalog)
	if err != nil {
		return err
	}
	manifest, err := reencryptBackup(b, view.Repository, a.region, links, a.lateLinks.capturer, runRewrite)
	if err != nil {
		return err
	}
	a.lateLinks.updateLinks(b.ID, view.catalog, func(links *lateLinks) { links.added, links.isAwaited = manifest.AddedLinks, nil })
	return nil
}
