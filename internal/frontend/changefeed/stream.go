package changefeed

import (
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/domicile-db/domicile/internal/base/background"
	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/changelog"
	"github.com/domicile-db/domicile/internal/frontend/cataloghistory"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// maxQueuedCount bounds the Fragments that the connection has not taken.
const maxQueuedCount = 16

// Options is the arguments of START_REPLICATION.
type Options struct {
	SlotName         string
	StartLSN         value.LSN
	PublicationNames []string
	IsBinary         bool
	// Principal is an encoded principal.Principal. The stream ends before the first change that follows the loss of its privilege.
	Principal string
}

// Fragment is a part of a Stream's output.
type Fragment struct {
	// Messages has whole CopyData messages, or none.
	Messages []byte
	// All transactions that commit below NextLSN are in this Fragment or an earlier one.
	NextLSN value.LSN
}

// Stream sends the changes of one slot to one client. It reads at most two pages ahead of that client.
type Stream struct {
	// Output is closed when the Stream fails, and Close then returns the error. It is nil for a TableSync.
	Output  chan Fragment
	service *Service
	name    string
	buckets placement.BucketSet
	// openEra is the era in which the client was authorized.
	openEra txn.Era
	// notify follows each change of Output.
	notify func()
	// freeBuffers has the Messages that the connection has written.
	freeBuffers chan []byte
	progress    progress
	cancel      context.CancelFunc
	group       *errgroup.Group
}

// OpenStream acquires a slot. The caller must call Close. notify is called after each change of Stream.Output, and must not block.
func (s *Service) OpenStream(ctx context.Context, options Options, notify func()) (*Stream, error) {
	listing, err := s.listSlots(ctx)
	if err != nil {
		return nil, err
	}
	if err := listing.catalog.AuthorizeReplication(options.Principal); err != nil {
		return nil, err
	}
	state, err := listing.findUsableSlot(options.SlotName)
	if err != nil {
		return nil, err
	} else if s.isActive(&state) {
		return nil, newActiveError(state.Name)
	}
	publications, err := resolvePublications(listing.catalog, options.PublicationNames)
	if err != nil {
		return nil, err
	}
	switch slice := publications[0].Publication.Slice; {
	case state.SynchronizesTable && slice.Count > 1:
		return nil, newSyncRefusal("from a publication with a slice")
	case state.HasStarted() && state.Slice != slice:
		return nil, sqlerr.New(sqlerr.InvalidParameterValue, `replication slot "%s" has started with slice %v, and publication "%s" has slice %v`,
			state.Name, state.Slice, publications[0].Name, slice)
	case !state.HasStarted() && slices.ContainsFunc(publications, func(o *catalog.Object) bool { return o.Publication.CopiesData }):
		state.Restart.UncopiedFrom = txn.NewKey(s.Home, 0)
	}
	state.Slice, state.Owner, state.LeaseExpiry = publications[0].Publication.Slice, rand.Uint64(), s.Gateway.ReadClock().Add(leaseDuration)
	if listing.catalog.ClusterVersion >= 5 {
		// Other publications may have a table whose truncation the slot has not waited for.
		state.Restart.AwaitsOtherSlots = state.Restart.AwaitsOtherSlots || state.Restart.NextRelationID != 0 && !slices.Equal(state.PublicationNames, options.PublicationNames)
		state.PublicationNames = options.PublicationNames
	}
	if err := s.storeState(&listing, &state); err != nil {
		return nil, err
	}
	d := s.newDecoder(&listing, state, options, publications)
	stream := d.stream
	stream.Output, stream.freeBuffers, stream.notify = make(chan Fragment, maxQueuedCount), make(chan []byte, maxQueuedCount), notify
	ctx, stream.cancel = context.WithCancel(ctx)
	stream.group, ctx = errgroup.WithContext(ctx)
	stream.group.Go(background.Guard(func() error { return stream.progress.saveRepeatedly(ctx) }))
	stream.group.Go(background.Guard(func() error { return stream.produceOutput(ctx, &listing, d) }))
	go func() {
		_ = stream.group.Wait() // Close returns the error
		close(stream.Output)
		notify()
	}()
	return stream, nil
}

// newDecoder returns one that starts at the restart point of state, with a Stream that has no Output.
func (s *Service) newDecoder(listing *slotListing, state catalog.SlotState, options Options, publications []*catalog.Object) *decoder {
	stream := &Stream{
		service: s, name: state.Name, buckets: listBuckets(state.Slice), openEra: listing.seal.Era,
		progress: progress{service: s, options: options, state: state, respondedAt: time.Now()},
	}
	return &decoder{
		encoder: encoder{regionNames: s.RegionNames, homeNames: append(slices.Clip(s.RegionNames), txn.WorldName), isBinary: options.IsBinary},
		stream:  stream, publications: publications, startLSN: max(options.StartLSN, state.ConfirmedLSN), endPosition: txn.Position{Era: math.MaxUint32},
		point: state.Restart, position: state.Restart.Position, steps: slices.Clone(state.Steps), deferrals: state.WorldDeferrals,
	}
}

// resolvePublications returns at least one object. All have the same slice.
func resolvePublications(current *catalog.Catalog, names []string) (objects []*catalog.Object, _ error) {
	if len(names) == 0 {
		return nil, sqlerr.New(sqlerr.InvalidParameterValue, "publication_names parameter missing")
	}
	for _, name := range names {
		object := current.FindObject(catalog.PublicationObject, "", name)
		if object == nil {
			return nil, sqlerr.New(sqlerr.UndefinedObject, `publication "%s" does not exist`, name)
		}
		if objects = append(objects, object); object.Publication.Slice != objects[0].Publication.Slice {
			return nil, sqlerr.New(sqlerr.InvalidParameterValue, `publications "%s" and "%s" have different slices`, names[0], name)
		}
	}
	return objects, nil
}

func listBuckets(slice catalog.Slice) (buckets placement.BucketSet) {
	for bucket := slice.Index; bucket < txn.BucketCount; bucket += slice.Count {
		buckets.Add(txn.Bucket(bucket))
	}
	return buckets
}

func (s *Stream) isSliced() bool { return s.buckets != placement.GetAllBuckets() }

func (s *Stream) produceOutput(ctx context.Context, listing *slotListing, d *decoder) error {
	err := d.startReading(ctx, listing)
	for err == nil {
		var endsTransaction bool
		if endsTransaction, err = d.decodeNextPage(ctx); err == nil && endsTransaction {
			err = d.planStep(ctx)
		}
	}
	return err
}

func (d *decoder) startReading(ctx context.Context, listing *slotListing) (err error) {
	service := d.stream.service
	if d.history, err = cataloghistory.Open(ctx, service.Changes, listing.global, listing.seal.Era, d.position.Era); err != nil {
		return err
	}
	if err := d.loadRelations(ctx); err != nil {
		return err
	}
	d.homeSource = d.openSource(service.Home, changelog.Cursor{Position: d.position})
	return d.awaitOtherSlots(ctx)
}

func (d *decoder) decodeNextPage(ctx context.Context) (endsTransaction bool, _ error) {
	page, err := d.readPage(ctx)
	if err == nil {
		err = d.decodePage(ctx, &page)
	}
	if err == nil {
		d.sendFragment(ctx)
	}
	return page.Through.Key == nil, err
}

// sendFragment waits while Output is full, and returns the buffer for the next Messages.
func (s *Stream) sendFragment(ctx context.Context, fragment Fragment) (buffer []byte) {
	// After one Fragment has been dropped, no later one may be sent.
	if ctx.Err() != nil || s.Output == nil {
		return fragment.Messages[:0]
	}
	select {
	case s.Output <- fragment:
		s.notify()
	case <-ctx.Done():
	}
	select {
	case buffer = <-s.freeBuffers:
	default:
	}
	return buffer
}

// ReleaseFragment follows the write of fragment to the client, and takes its Messages.
func (s *Stream) ReleaseFragment(fragment Fragment) {
	s.service.sentBytes.Add(int64(len(fragment.Messages)))
	select {
	case s.freeBuffers <- fragment.Messages[:0]:
	default:
	}
}

// ConfirmLSN handles a status update, which says that the client has stored the transactions that commit below flushedLSN.
func (s *Stream) ConfirmLSN(flushedLSN value.LSN) { s.progress.confirmLSN(flushedLSN) }

// NoteClientRead says that the client has made room in a full socket buffer. Any other write succeeds for a hung client too.
func (s *Stream) NoteClientRead() { s.progress.confirmLSN(0) }

// HasClientTimedOut reports whether the client has neither sent a status update nor read for clientTimeout.
func (s *Stream) HasClientTimedOut() bool { return s.progress.hasTimedOut() }

// BuildKeepalive returns a CopyData message that may follow a Fragment with nextLSN.
func (s *Stream) BuildKeepalive(nextLSN value.LSN) []byte {
	var e encoder
	e.appendKeepalive(nextLSN, s.service.Gateway.ReadClock())
	return e.buffer
}

// Close stores the progress and releases the slot. It returns the error that has ended the Stream, if any.
func (s *Stream) Close(ctx context.Context) error {
	s.cancel()
	err := s.group.Wait()
	s.progress.state.IsLost = errors.Is(err, changelog.ErrNotRetained)
	if saveErr := s.progress.saveState(ctx, false); errors.Is(err, context.Canceled) {
		return saveErr
	}
	return s.convertError(err)
}

// convertError describes the errors of the change log.
func (s *Stream) convertError(err error) error {
	switch {
	case errors.Is(err, changelog.ErrNotRetained):
		return newLostError(s.name, notRetainedDetail)
	case errors.Is(err, changelog.ErrUnavailable):
		return sqlerr.New(sqlerr.HomeUnavailable, `no reachable node of home "%s" has the next changes of the slot`, s.service.RegionNames[s.service.Home])
	}
	return err
}
