package changefeed

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/changelog"
	"github.com/domicile-db/domicile/internal/frontend/cataloghistory"
	"github.com/domicile-db/domicile/internal/sql/catalog"
)

const (
	// A Stream stores its progress every saveInterval, which keeps other connections out for leaseDuration.
	saveInterval, leaseDuration = time.Second, 5 * time.Second
	// clientTimeout is PostgreSQL's default wal_sender_timeout.
	clientTimeout        = time.Minute
	maxRestartPointCount = 1 << 14
)

// Options is the arguments of START_REPLICATION.
type Options struct {
	SlotName         string
	StartLSN         catalog.LSN
	PublicationNames []string
	IsBinary         bool
}

// Stream sends the changes of one slot to one client. It reads at most two pages ahead of that client.
type Stream struct {
	// Output has whole CopyData messages. It is closed when the Stream fails, and Close then returns the error.
	Output  chan []byte
	service *Service
	cancel  context.CancelFunc
	group   *errgroup.Group

	mutex sync.Mutex
	// state is what the next save stores.
	state catalog.SlotState
	// restartPoints is those that the client has not confirmed, in order.
	restartPoints []catalog.RestartPoint
	// sentLSN follows the last transaction that has been taken from Output.
	sentLSN     catalog.LSN
	confirmedAt time.Time
}

// OpenStream acquires a slot. The caller must call Close.
func (s *Service) OpenStream(ctx context.Context, options Options) (*Stream, error) {
	listing, err := s.listSlots(ctx)
	state, exists := listing.states[options.SlotName]
	switch {
	case err != nil:
		return nil, err
	case !exists:
		return nil, newMissingError(options.SlotName)
	case state.IsLost:
		return nil, newLostError(state.Name)
	case state.LeaseExpiry > s.Gateway.ReadClock():
		return nil, newActiveError(state.Name)
	}
	names := slices.Compact(slices.Sorted(slices.Values(options.PublicationNames)))
	publications, buckets, err := s.resolvePublications(listing.seal.Era, names)
	if err != nil {
		return nil, err
	}
	if state.Publications != nil && !slices.Equal(state.Publications, names) {
		// Other publications give other numbers, so no LSN above the restart point tells what the client has.
		state.ConfirmedLSN, options.StartLSN = state.Restart.LSN, 0
	}
	state.Publications, state.Owner, state.LeaseExpiry = names, rand.Uint64(), s.Gateway.ReadClock().Add(leaseDuration)
	if err := s.swapRow(s.buildStateKey(state.Name), listing.storedRows[state.Name], state.Encode(), newActiveError(state.Name)); err != nil {
		return nil, err
	}
	d := &decoder{
		encoder: encoder{regionNames: s.RegionNames, isBinary: options.IsBinary}, home: s.Home, publications: publications,
		startLSN: max(options.StartLSN, state.ConfirmedLSN), nextLSN: state.Restart.LSN, restart: state.Restart, position: state.Restart.Position,
	}
	stream := &Stream{Output: make(chan []byte), service: s, state: state, sentLSN: state.Restart.LSN, confirmedAt: time.Now()}
	ctx, stream.cancel = context.WithCancel(ctx)
	stream.group, ctx = errgroup.WithContext(ctx)
	stream.group.Go(func() error { return stream.saveRepeatedly(ctx) })
	stream.group.Go(func() error { return stream.produceOutput(ctx, &listing, buckets, d) })
	go func() {
		_ = stream.group.Wait() // Close returns the error
		close(stream.Output)
	}()
	return stream, nil
}

func newLostError(name string) error {
	return sqlerr.New(sqlerr.ObjectNotInPrerequisiteState, `can no longer get changes from replication slot "%s"`, name).
		WithDetail("No node retains the changes that follow its restart point.").
		WithHint("Drop the slot, create it again, and copy the tables from its snapshot.")
}

func (s *Service) resolvePublications(era txn.Era, names []string) (objects []*catalog.Object, buckets placement.BucketSet, _ error) {
	_, current, err := s.Gateway.LoadEra(era)
	if err != nil {
		return nil, buckets, err
	} else if len(names) == 0 {
		return nil, buckets, sqlerr.New(sqlerr.InvalidParameterValue, "publication_names parameter missing")
	}
	for _, name := range names {
		object := current.FindObject(catalog.PublicationObject, "", name)
		if object == nil {
			return nil, buckets, sqlerr.New(sqlerr.UndefinedObject, `publication "%s" does not exist`, name)
		}
		objects = append(objects, object)
		if first := objects[0].Publication; first.SliceIndex != object.Publication.SliceIndex || first.SliceCount != object.Publication.SliceCount {
			return nil, buckets, sqlerr.New(sqlerr.InvalidParameterValue, `publications "%s" and "%s" have different slices`, names[0], name)
		}
	}
	for bucket := objects[0].Publication.SliceIndex; bucket < txn.BucketCount; bucket += objects[0].Publication.SliceCount {
		buckets.Add(txn.Bucket(bucket))
	}
	return objects, buckets, nil
}

func (s *Stream) produceOutput(ctx context.Context, listing *slotListing, buckets placement.BucketSet, d *decoder) (err error) {
	if d.history, err = cataloghistory.Open(ctx, s.service.Changes, listing.global, listing.seal.Era, d.position.Era); err != nil {
		return err
	}
	if err := d.loadRelations(ctx); err != nil {
		return err
	}
	reader := s.service.Changes.OpenReader(changelog.Request{Home: d.home, After: changelog.Cursor{Position: d.position}, Buckets: buckets})
	for {
		page, err := reader.Next(ctx)
		if err == nil {
			err = d.decodePage(ctx, &page)
		}
		if err != nil {
			return err
		}
		if len(d.buffer) > 0 {
			select {
			case s.Output <- d.buffer:
				d.buffer = make([]byte, 0, len(d.buffer))
			case <-ctx.Done():
				return ctx.Err()
			}
		}
		s.addRestartPoint(d.restart)
	}
}

func (s *Stream) addRestartPoint(point catalog.RestartPoint) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if count := len(s.restartPoints); count == maxRestartPointCount || count > 0 && s.restartPoints[count-1].LSN == point.LSN {
		s.restartPoints = s.restartPoints[:count-1]
	}
	s.restartPoints, s.sentLSN = append(s.restartPoints, point), point.LSN
}

// Confirm handles a status update, which says that the client has stored the transactions that commit below flushedLSN.
func (s *Stream) Confirm(flushedLSN catalog.LSN) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.state.ConfirmedLSN, s.confirmedAt = max(s.state.ConfirmedLSN, flushedLSN), time.Now()
}

// BuildKeepalive returns a CopyData message, which must follow all that has been taken from Output.
func (s *Stream) BuildKeepalive() []byte {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var e encoder
	e.appendKeepalive(s.sentLSN, s.service.Gateway.ReadClock())
	return e.buffer
}

func (s *Stream) saveRepeatedly(ctx context.Context) error {
	for {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(saveInterval):
		}
		s.mutex.Lock()
		silence := time.Since(s.confirmedAt)
		s.mutex.Unlock()
		if silence > clientTimeout {
			return sqlerr.New(sqlerr.QueryCanceled, "the replication client has sent no status update for %v", clientTimeout)
		}
		if err := s.saveState(ctx, s.service.Gateway.ReadClock().Add(leaseDuration)); err != nil {
			return err
		}
	}
}

// saveState fails if the slot has been dropped, or another connection has acquired it.
func (s *Stream) saveState(ctx context.Context, leaseExpiry txn.Time) error {
	s.mutex.Lock()
	for len(s.restartPoints) > 0 && s.restartPoints[0].LSN <= s.state.ConfirmedLSN {
		s.state.Restart, s.restartPoints = s.restartPoints[0], s.restartPoints[1:]
	}
	state := s.state
	s.mutex.Unlock()
	state.LeaseExpiry = leaseExpiry
	listing, err := s.service.listSlots(ctx)
	switch stored, exists := listing.states[state.Name]; {
	case err != nil:
		return err
	case !exists:
		return newMissingError(state.Name)
	case stored.Owner != state.Owner:
		return newActiveError(state.Name)
	}
	return s.service.swapRow(s.service.buildStateKey(state.Name), listing.storedRows[state.Name], state.Encode(), newActiveError(state.Name))
}

// Close stores the progress and releases the slot. It returns the error that has ended the Stream, if any.
func (s *Stream) Close(ctx context.Context) error {
	s.cancel()
	err := s.group.Wait()
	s.state.IsLost = errors.Is(err, changelog.ErrNotRetained)
	switch saveErr := s.saveState(ctx, 0); {
	case s.state.IsLost:
		return newLostError(s.state.Name)
	case errors.Is(err, changelog.ErrUnavailable):
		return sqlerr.New(sqlerr.HomeUnavailable, `no reachable node of home "%s" has the next changes of the slot`, s.service.RegionNames[s.service.Home])
	case errors.Is(err, context.Canceled):
		return saveErr
	}
	return err
}
