package changefeed

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/changelog"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// The slots of the first region also have the changes of home world, merged by position. That home stalls while the region is cut
// off, which must not hold back the region's own changes. So the stream then stores a catalog.WorldDeferral, which another gateway repeats.
const (
	worldStallTimeout = 2 * time.Second
	// deferralDuration is how far a deferral reaches beyond the time at which it is stored or extended.
	deferralDuration = 5 * time.Second
)

// SendsWorld reports whether the slots of region have the changes of home world, from cluster version 5 on.
func SendsWorld(region txn.Home) bool { return region == catalog.WorldSlotRegion }

func (s *Service) getWorld() txn.Home { return s.Gateway.Topology.GetWorld() }

// readsWorld reports whether a slot reads world under definitions. That depends on all publications, since every slot must assign the
// same LSNs, and on those that the slot applies before their creation.
func (s *Service) readsWorld(definitions *catalog.Catalog, applied []*catalog.Object) bool {
	return SendsWorld(s.Home) && definitions.ClusterVersion >= 5 && slices.ContainsFunc(definitions.ListTables(), func(t *catalog.Table) bool {
		return t.MayHaveRowsIn(s.getWorld()) && (definitions.IsPublished(t.ID) || slices.ContainsFunc(applied, func(object *catalog.Object) bool {
			return definitions.FindObject(object.Kind, "", object.Name) == nil && object.Publication.HasTable(t)
		}))
	})
}

// listHomes returns the homes of a slot in key order.
func (s *Service) listHomes(point *catalog.RestartPoint) []txn.Home {
	if point.HasWorld {
		return []txn.Home{s.Home, s.getWorld()}
	}
	return []txn.Home{s.Home}
}

func (d *decoder) listHomes() []txn.Home { return d.stream.service.listHomes(&d.point) }

// homeSource has the changes of one home in (taken, through].
type homeSource struct {
	reader         *changelog.Reader
	changes        []changelog.Change
	taken, through changelog.Cursor
}

func (d *decoder) openSource(home txn.Home, after changelog.Cursor) *homeSource {
	reader := d.stream.service.Changes.OpenReader(changelog.Request{Home: home, After: after, Buckets: d.stream.buckets})
	return &homeSource{reader: reader, taken: after, through: after}
}

// fillBuffer returns once through is above taken.
func (s *homeSource) fillBuffer(ctx context.Context) error {
	if s.taken.Less(s.through) {
		return nil
	}
	page, err := s.reader.Next(ctx)
	if err == nil {
		s.changes, s.through = page.Changes, page.Through
	}
	return err
}

// isStalled is fillBuffer with worldStallTimeout. The next fillBuffer reports any other error.
func (s *homeSource) isStalled(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, worldStallTimeout)
	defer cancel()
	return errors.Is(s.fillBuffer(ctx), context.DeadlineExceeded)
}

// takePage merges the next changes of sources, up to limit.
func (d *decoder) takePage(ctx context.Context, limit txn.Position, sources ...*homeSource) (changelog.Page, error) {
	through := changelog.Cursor{Position: limit}
	for _, s := range sources {
		if err := s.fillBuffer(ctx); err != nil {
			return changelog.Page{}, err
		} else if s.through.Less(through) {
			through = s.through
		}
	}
	lists := make([][]changelog.Change, len(sources))
	for i, s := range sources {
		lists[i], s.changes = changelog.SplitChanges(s.changes, through)
		s.taken = through
	}
	return changelog.Page{Through: through, Changes: changelog.MergeChanges(lists)}, nil
}

// readPage returns the next changes in the order of the stream. Their positions decrease only at the end of a deferral.
func (d *decoder) readPage(ctx context.Context) (changelog.Page, error) {
	service, own := d.stream.service, d.homeSource
	if !SendsWorld(service.Home) {
		return d.takePage(ctx, d.endPosition, own)
	} else if !d.point.HasWorld {
		// The next era may publish rows of world.
		d.worldSource = nil
		return d.takePage(ctx, txn.MinPosition(txn.Position{Era: own.taken.Position.Era + 1}, d.endPosition), own)
	}
	if d.worldSource == nil {
		d.worldSource = d.openSource(service.getWorld(), findWorldCursor(own.taken.Position, d.deferrals))
	}
	world := d.worldSource
	if len(d.deferrals) > 0 && !world.taken.Less(changelog.Cursor{Position: d.deferrals[0].Through}) {
		d.deferrals = d.deferrals[1:]
	}
	if len(d.deferrals) == 0 && own.taken.Key == nil && world.isStalled(ctx) {
		if err := d.deferWorld(ctx, own.taken.Position); err != nil {
			return changelog.Page{}, err
		}
	}
	if len(d.deferrals) == 0 {
		return d.takePage(ctx, d.endPosition, own, world)
	}
	deferral := d.deferrals[0]
	if own.taken.Less(changelog.Cursor{Position: deferral.After}) {
		return d.takePage(ctx, deferral.After, own, world)
	}
	isAtEnd := !own.taken.Less(changelog.Cursor{Position: deferral.Through})
	if isAtEnd && d.deferredThrough != deferral.Through && len(d.deferrals) == 1 && d.isWorldStillStalled(ctx, deferral) {
		if err := d.deferWorld(ctx, deferral.After); err != nil {
			return changelog.Page{}, err
		}
		deferral = d.deferrals[0]
	}
	if own.taken.Less(changelog.Cursor{Position: deferral.Through}) {
		return d.takePage(ctx, deferral.Through, own)
	}
	d.deferredThrough = deferral.Through
	return d.takePage(ctx, deferral.Through, world)
}

// isWorldStillStalled reports whether world has yet to pass the time at which deferral was stored.
func (d *decoder) isWorldStillStalled(ctx context.Context, deferral catalog.WorldDeferral) bool {
	service, storedAt := d.stream.service, txn.Seal{Era: deferral.Through.Era, Time: deferral.Through.Time.Add(-deferralDuration)}
	// A transaction in doubt stalls the change log, but not the frontier.
	return service.Gateway.Executor.GetFrontier(service.getWorld()).Less(storedAt) ||
		d.openSource(service.getWorld(), changelog.NewSealCursor(storedAt)).isStalled(ctx)
}

// deferWorld stores or extends the last deferral, which starts at after. It does nothing if the client may have later transactions
// in another order, or if the deferred changes would meet another catalog or another state of the initial copy, or a TableSync may have sent them.
func (d *decoder) deferWorld(ctx context.Context, after txn.Position) error {
	service := d.stream.service
	isCopying := d.point.UncopiedFrom != nil && len(d.listCopiedSpans(buildHomeSpan(service.getWorld()))) > 0
	// The commit LSN of any later or deferred transaction is above both. Some clients confirm the end of a transaction plus one.
	mayBeAhead := d.startLSN > max(d.point.LSN+1, value.ConvertToLSN(after.Time))
	if mayBeAhead || isCopying || len(d.deferrals) == 0 && len(d.stream.progress.advanceState().WorldDeferrals) >= maxStepCount {
		return nil
	}
	seal, err := d.fetchSealAbove(d.position)
	if err != nil {
		return err
	}
	// This listing is not older than seal.
	if listing, err := service.listSlots(ctx); err != nil || listing.catalog.Version != d.history.GetCatalog().Version || listing.hasSyncAbove(after) {
		return err
	}
	seal.Time = seal.Time.Add(deferralDuration)
	d.deferrals = []catalog.WorldDeferral{{After: after, Through: seal.GetLastPosition()}}
	return d.stream.progress.putDeferral(ctx, d.deferrals[0])
}

// putDeferral returns once deferral is stored, in place of any that has the same start.
func (p *progress) putDeferral(ctx context.Context, deferral catalog.WorldDeferral) error {
	p.mutex.Lock()
	others := slices.DeleteFunc(slices.Clone(p.state.WorldDeferrals), func(other catalog.WorldDeferral) bool { return other.After == deferral.After })
	p.state.WorldDeferrals = append(others, deferral)
	p.mutex.Unlock()
	return p.saveState(ctx, true)
}

func buildHomeSpan(home txn.Home) txn.Span {
	return txn.Span{Start: txn.NewKey(home, 0), End: txn.NewKey(home+1, 0)}
}

// findWorldCursor returns the changes of world that a stream has sent once it has those of its region through position.
func findWorldCursor(position txn.Position, deferrals []catalog.WorldDeferral) changelog.Cursor {
	if len(deferrals) > 0 && deferrals[0].After.Less(position) {
		position = deferrals[0].After
	}
	return changelog.Cursor{Position: position}
}
