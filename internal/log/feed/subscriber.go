package feed

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/log/raftlog"
)

const (
	acknowledgeInterval = 200 * time.Millisecond
	// retryInterval replaces acknowledgeInterval until the source has answered the session.
	retryInterval = 50 * time.Millisecond
	probeInterval = 500 * time.Millisecond
	// A source is replaced when it has been silent or leaderless for a timeout. Sliced subscriptions
	// stay in a region and whole ones cross regions. The timeout doubles after each source that does
	// not answer, at most maxBackoffShift times, so that it comes to exceed any round trip.
	slicedTimeout   = 200 * time.Millisecond
	wholeTimeout    = 500 * time.Millisecond
	maxBackoffShift = 3
	// stallTimeout is how long a leader vouches for a source without new batches. Home logs never
	// idle, and a replica whose own messages are lost keeps hearing its leader without advancing.
	stallTimeout = time.Second
	// maxReturnLag is how many batches the preferred source may lag for a subscriber to return to it.
	maxReturnLag = 16
)

// ErrTruncated reports that a source no longer stores the next batch that a subscriber needs.
var ErrTruncated = errors.New("the log has been truncated")

// Delivery is one committed batch, or the subscriber's slice of it. It aliases the message.
type Delivery struct {
	Batch txn.Batch
	// Personal is parallel to Batch.Entries. It is nil outside the stream's home.
	Personal [][]byte
	// Encoded is the encoding of Batch.
	Encoded []byte
	// SourceSequence is that of the last batch that the source had when it sent this one.
	SourceSequence uint64
}

// SubscriberConfig configures a Subscriber.
type SubscriberConfig struct {
	Self   txn.NodeID
	Stream txn.Stream
	// Sources lists replicas of the stream in order of preference. It must not be empty. A whole
	// subscription prefers whichever of them leads the group.
	Sources []txn.NodeID
	// Relays lists replicas of other regions' mirrors. A whole subscription uses one only while no
	// source answers with the next batch.
	Relays []txn.NodeID
	// IsSliced asks for Self's slice of each batch, with personal sections at home, in messages of
	// Kind SliceBatches. Otherwise whole public sections arrive in messages of Kind MirrorBatches.
	IsSliced bool
	// NextSequence is the first batch to deliver. 0 means 1.
	NextSequence uint64
	Send         message.Sender
	// IsBusy, unless nil, reports whether a whole subscription that is far behind should slow down.
	IsBusy func() bool
	// AllowsPurgedBatches delivers a batch whose personal sections are purged with a nil Delivery.Personal, instead of ErrTruncated.
	AllowsPurgedBatches bool
}

// Subscriber receives one stream. Its owner calls Tick at GetNextDeadline, or every few milliseconds.
type Subscriber struct {
	treatsPurgedAsLost bool

	config            SubscriberConfig
	nextSequence      uint64
	source, preferred txn.NodeID
	isPaused          bool

	// session is 0 before the first Tick. It derives from the clock, so it differs after a restart.
	session    uint64
	isAnswered bool
	// answerDelay is how long the last answered session waited for its first response.
	answerDelay time.Duration
	// deliverySession is the session that delivered the last batch.
	deliverySession uint64
	// formerSource, unless 0, keeps sending formerSession until a later session is answered. So a mirror that moves to a better
	// source does not pause if that is farther away.
	formerSource  txn.NodeID
	formerSession uint64
	// healthyAt is when source was selected, or last showed that it has a leader or new batches.
	healthyAt txn.Time
	// advancedAt is when source was selected, or last sent new batches.
	advancedAt   txn.Time
	backoffShift int

	requestedAt        txn.Time
	unacknowledgedCost int
	probedAt           txn.Time
	// probedSequence is nextSequence at the last probe, or 0 if that has been answered.
	probedSequence uint64
	search         search
}

// NewSubscriber returns a subscriber that subscribes at its first Tick.
func NewSubscriber(config SubscriberConfig) *Subscriber {
	return &Subscriber{
		config: config, nextSequence: max(config.NextSequence, 1),
		source: config.Sources[0], preferred: config.Sources[0],
	}
}

// GetNextSequence returns the sequence of the next batch to be delivered.
func (s *Subscriber) GetNextSequence() uint64 { return s.nextSequence }

// SetPurgedAsLost selects whether a purged batch is delivered with txn.LostSection for each record, or gives ErrTruncated.
func (s *Subscriber) SetPurgedAsLost(isLost bool) { s.treatsPurgedAsLost = isLost }

// SetPaused applies backpressure. A paused subscriber sends nothing, so at most one more window
// (8 MiB, or 64 MiB for a mirror, plus one message) arrives. Receive still delivers it.
func (s *Subscriber) SetPaused(now txn.Time, isPaused bool) {
	if s.isPaused && !isPaused {
		s.healthyAt, s.advancedAt, s.search.progressAt, s.requestedAt = now, now, now, 0
	}
	s.isPaused = isPaused
}

// Receive handles a message of the subscriber's stream and returns the new batches, in order and
// without duplicates or gaps, other than those in the source. After an error nothing is delivered and the subscriber remains usable.
func (s *Subscriber) Receive(now txn.Time, m message.Message) ([]Delivery, error) {
	p, err := decodeResponse(m)
	if err != nil {
		return nil, fmt.Errorf("feed message from node %d: %w", m.From, err)
	}
	if p.stream != s.config.Stream || (m.Kind == message.SliceBatches) != s.config.IsSliced ||
		!slices.Contains(s.config.Sources, m.From) && !slices.Contains(s.config.Relays, m.From) {
		return nil, fmt.Errorf("feed message of kind %d and stream %v from node %d does not match the subscription to stream %v",
			m.Kind, p.stream, m.From, s.config.Stream)
	}
	if p.source.FirstSequence > s.nextSequence {
		if slices.Contains(s.config.Relays, m.From) {
			return nil, nil
		}
		return nil, fmt.Errorf("stream %v on node %d starts at batch %d, but node %d needs batch %d: %w",
			p.stream, m.From, p.source.FirstSequence, s.config.Self, s.nextSequence, ErrTruncated)
	}
	if p.session == 0 {
		s.handleProbeResponse(now, m.From, p.source)
		return nil, nil
	}
	deliveries, err := s.decodeNewBatches(&p)
	if err != nil {
		return nil, fmt.Errorf("stream %v from node %d: %w", p.stream, m.From, err)
	}
	if len(deliveries) > 0 {
		s.nextSequence, s.deliverySession = deliveries[len(deliveries)-1].Batch.Sequence+1, p.session
	}
	if len(deliveries) > 0 || p.stream == txn.GlobalStream && m.From == s.source && p.source.Leader == m.From {
		s.search.progressAt = now
	}
	if m.From == s.source {
		s.handleSourceResponse(now, &p, len(deliveries) > 0)
	}
	return deliveries, nil
}

func (s *Subscriber) decodeNewBatches(p *response) ([]Delivery, error) {
	if p.startSequence > s.nextSequence || s.nextSequence-p.startSequence >= uint64(len(p.batches)) {
		return nil, nil
	}
	batches := p.batches[s.nextSequence-p.startSequence:]
	deliveries := make([]Delivery, len(batches))
	for i, encoded := range batches {
		omitsPersonal := (s.config.AllowsPurgedBatches || s.treatsPurgedAsLost) && raftlog.IsPurged(encoded.Personal)
		delivery, err := encoded.decode(p.withPersonal && !omitsPersonal)
		if err != nil {
			return nil, err
		}
		if omitsPersonal && s.treatsPurgedAsLost {
			delivery.Personal = slices.Repeat([][]byte{[]byte(txn.LostSection)}, len(delivery.Batch.Entries))
		}
		// A batch that travels alone may follow a gap.
		if expected := s.nextSequence + uint64(i); delivery.Batch.Sequence < expected || delivery.Batch.Sequence > expected && len(p.batches) > 1 {
			return nil, fmt.Errorf("batch has sequence %d, expected %d: %w", delivery.Batch.Sequence, expected, codec.ErrCorrupt)
		}
		delivery.SourceSequence = p.source.LastSequence
		deliveries[i] = delivery
	}
	return deliveries, nil
}

func (s *Subscriber) handleSourceResponse(now txn.Time, p *response, hasNewBatches bool) {
	s.backoffShift = 0
	// A source that only waits for acknowledgements is not stalled. Another would send the batches in flight again.
	awaitsWindow := !s.config.IsSliced && p.session == s.session && p.source.Leader != 0 && p.startSequence <= s.nextSequence && s.nextSequence <= p.source.LastSequence
	if hasNewBatches || awaitsWindow {
		s.advancedAt, s.search.progressAt = now, now
	}
	isStalled := p.stream != txn.GlobalStream && now.HasElapsed(s.advancedAt, stallTimeout)
	if hasNewBatches || (p.source.Leader != 0 && !isStalled) {
		s.healthyAt = now
	}
	if leader := p.source.Leader; !s.config.IsSliced && leader != s.preferred && slices.Contains(s.config.Sources, leader) {
		s.preferred, s.probedAt, s.probedSequence = leader, 0, 0
	}
	if p.session != s.session {
		return
	}
	if !s.isAnswered {
		s.cancelFormerSession()
		s.isAnswered, s.answerDelay = true, min(now.Sub(txn.Time(s.session)), wholeTimeout<<maxBackoffShift)
	}
	s.unacknowledgedCost += p.computeCost()
	switch {
	case s.isPaused:
	case p.startSequence > s.nextSequence:
		s.startSession(now)
	case s.unacknowledgedCost >= windowBytes/8, s.config.IsSliced && s.unacknowledgedCost > 0 && hasManyBatches(p.source, p.startSequence):
		s.sendSubscribe(now)
	}
}

// handleProbeResponse returns to the preferred source, or from a relay to any source, if that has a
// leader and has caught up.
func (s *Subscriber) handleProbeResponse(now txn.Time, from txn.NodeID, state SourceState) {
	if from == s.source || s.isPaused || s.trySwitch(now, from, state) {
		return
	}
	if s.probedSequence == 0 || !slices.Contains(s.listBetterSources(), from) {
		return
	}
	allowedLag := uint64(maxReturnLag)
	if s.config.Stream == txn.GlobalStream {
		// The log may idle, so no timeout would replace a source that stays behind.
		allowedLag = 1
	}
	if state.Leader != 0 && state.LastSequence+allowedLag >= s.probedSequence {
		if s.search.switchedAt = now; !s.config.IsSliced && s.isAnswered {
			s.formerSource, s.formerSession = s.source, s.session
		}
		s.selectSource(now, from)
	}
	s.probedSequence = 0
}

// listBetterSources returns the sources to probe while the current one is not the preferred one.
func (s *Subscriber) listBetterSources() []txn.NodeID {
	if s.isUsingRelay() {
		return s.config.Sources
	}
	return []txn.NodeID{s.preferred}
}

// Tick subscribes, acknowledges, fails over to the next source and probes the preferred one.
func (s *Subscriber) Tick(now txn.Time) {
	switch {
	case s.isPaused:
		return
	case s.session == 0:
		s.healthyAt, s.advancedAt, s.search.progressAt = now, now, now
		s.startSession(now)
	case now.HasElapsed(s.healthyAt, s.getTimeout()):
		sources := s.config.Sources
		s.backoffShift = min(s.backoffShift+1, maxBackoffShift)
		s.selectSource(now, sources[(slices.Index(sources, s.source)+1)%len(sources)])
	case now < s.requestedAt || now >= s.getRequestTime():
		s.sendSubscribe(now)
	}
	if s.source != s.preferred && now.HasElapsed(s.probedAt, probeInterval) {
		s.probedAt, s.probedSequence = now, s.nextSequence
		for _, source := range s.listBetterSources() {
			s.sendRequest(source, actionProbe)
		}
	}
	s.tickSearch(now)
}

// GetNextDeadline returns the time at which Tick next has work. It may be in the past.
func (s *Subscriber) GetNextDeadline() txn.Time {
	if s.isPaused {
		return txn.NoDeadline
	}
	deadline := min(s.healthyAt.Add(s.getTimeout()), s.getRequestTime(), s.getSearchDeadline())
	if s.source != s.preferred {
		deadline = min(deadline, s.probedAt.Add(probeInterval))
	}
	return deadline
}

// Cancel asks the source to stop sending. The subscriber must not be used afterwards.
func (s *Subscriber) Cancel() {
	s.cancelFormerSession()
	s.sendRequest(s.source, actionCancel)
}

func (s *Subscriber) cancelFormerSession() {
	if s.formerSource != 0 {
		s.sendRequest(s.formerSource, actionCancel)
		s.formerSource = 0
	}
}

func (s *Subscriber) getTimeout() time.Duration {
	if s.config.IsSliced {
		return slicedTimeout << s.backoffShift
	}
	if !s.isAnswered {
		// Otherwise a mirror behind slow links would leave its preferred source each time before the answer.
		return max(wholeTimeout<<s.backoffShift, s.answerDelay+acknowledgeInterval)
	}
	return wholeTimeout << s.backoffShift
}

func (s *Subscriber) getRequestTime() txn.Time {
	if s.isAnswered {
		return s.requestedAt.GetNextMultiple(acknowledgeInterval)
	}
	return s.requestedAt.Add(retryInterval)
}

func (s *Subscriber) selectSource(now txn.Time, source txn.NodeID) {
	if s.source != s.formerSource {
		s.sendRequest(s.source, actionCancel)
	}
	if source == s.formerSource {
		s.cancelFormerSession()
	}
	s.source, s.healthyAt, s.advancedAt = source, now, now
	s.probedAt, s.probedSequence = now, 0
	s.startSession(now)
}

func (s *Subscriber) startSession(now txn.Time) {
	s.session, s.isAnswered = max(s.session+1, uint64(now)), false
	s.sendSubscribe(now)
}

func (s *Subscriber) sendSubscribe(now txn.Time) {
	s.requestedAt, s.unacknowledgedCost = now, 0
	s.sendRequest(s.source, actionSubscribe)
	if s.formerSource != 0 {
		s.sendRequest(s.formerSource, actionSubscribe)
	}
}

func (s *Subscriber) sendRequest(to txn.NodeID, action action) {
	session := s.session
	if to == s.formerSource {
		session = s.formerSession
	}
	s.config.Send(Request{
		Stream: s.config.Stream, IsSliced: s.config.IsSliced, isSessionDelivering: s.deliverySession == session,
		action: action, session: session, nextSequence: s.nextSequence, isBusy: s.config.IsBusy != nil && s.config.IsBusy(),
	}.encode(to))
}
