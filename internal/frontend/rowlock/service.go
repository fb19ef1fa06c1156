package rowlock

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/txn"
)

// Service is one node's end of the protocol, for its own transactions and as the leader. It is goroutine-safe.
type Service struct {
	Self            txn.NodeID
	ListRegionNodes func() []txn.NodeID
	Send            message.Sender
	// GetLeader returns the leader of the region's log, or 0, and the result of ReadClock when this node learned of it.
	GetLeader func() (leader txn.NodeID, learnedAt txn.Time)
	ReadClock func() txn.Time
	Now       func() time.Time
	RunAfter  func(delay time.Duration, run func())

	mutex sync.Mutex
	// table is nil until the first request. tableEpoch is the learnedAt of the leadership that it belongs to.
	table      *table
	tableEpoch txn.Time
	owners     map[txn.ID]*Owner
	// lastCommit covers all owners that this node has released.
	lastCommit txn.Position
}

// Receive handles a message whose kind IsForRowLocks.
func (s *Service) Receive(m message.Message) error {
	switch m.Kind {
	case message.RowLockReply:
		p, err := decodeReply(m.Public)
		if err == nil {
			s.deliverReply(m.From, p)
		}
		return err
	case message.RowLockRecall:
		s.answerRecall(m.From)
		return nil
	case message.RowLockRecallReply:
		lastCommit, err := decodeRecallReply(m.Public)
		if err == nil {
			s.updateTable(func(t *table, now time.Time) { t.handleRecallReply(now, m.From, lastCommit) })
		}
		return err
	}
	q, err := decodeRequest(m.Public)
	if err == nil {
		s.updateTable(func(t *table, now time.Time) { t.handleRequest(now, q) })
	}
	return err
}

// updateTable calls update and sends the resulting messages, unless another node leads.
func (s *Service) updateTable(update func(t *table, now time.Time)) {
	var replies []reply
	var recalledNodes []txn.NodeID
	s.mutex.Lock()
	if now := s.Now(); s.refreshTable(now) {
		update(s.table, now)
		replies, s.table.replies, recalledNodes = s.table.replies, nil, s.table.listNodesToRecall(now)
	}
	s.mutex.Unlock()
	for _, node := range recalledNodes {
		s.Send(message.Message{To: node, Kind: message.RowLockRecall})
	}
	for _, p := range replies {
		s.Send(message.Message{To: p.owner.Origin, Kind: message.RowLockReply, Public: p.encode()})
	}
}

// refreshTable discards the table of an earlier leadership, and reports whether this node leads.
func (s *Service) refreshTable(now time.Time) (isLeader bool) {
	leader, learnedAt := s.GetLeader()
	if leader != s.Self {
		s.table = nil
	} else if s.table == nil || s.tableEpoch != learnedAt {
		// The previous leader's grants expire after leaseDuration, so an older leadership waits for no node.
		timeout := min(recoveryTimeout, leaseDuration-s.ReadClock().Sub(learnedAt))
		s.table, s.tableEpoch = newTable(), learnedAt
		s.table.recovery = &recoveryState{pendingNodes: slices.Clone(s.ListRegionNodes()), deadline: now.Add(timeout)}
	}
	return s.table != nil
}

// answerRecall repeats all requests for a new leader. From then on, deliverReply refuses the grants of the previous one.
func (s *Service) answerRecall(sender txn.NodeID) {
	var messages []message.Message
	s.mutex.Lock()
	if leader, _ := s.GetLeader(); leader == sender {
		for _, o := range slices.SortedFunc(maps.Values(s.owners), func(a, b *Owner) int { return cmp.Compare(a.owner.Serial, b.owner.Serial) }) {
			o.unansweredCount = 0
			messages = append(messages, message.Message{To: leader, Kind: message.RowLockRequest, Public: o.encode()})
		}
		messages = append(messages, message.Message{To: leader, Kind: message.RowLockRecallReply, Public: encodeRecallReply(s.lastCommit)})
	}
	s.mutex.Unlock()
	for _, m := range messages {
		s.Send(m)
	}
}

func (s *Service) deliverReply(sender txn.NodeID, p reply) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	leader, _ := s.GetLeader()
	o := s.owners[p.owner]
	if sender != leader || o == nil || o.sequence != p.sequence || o.result.Status != Waiting {
		return
	}
	if o.result, o.unansweredCount = p.Result, 0; p.Status == Granted {
		o.heldCount = len(o.locks)
	}
	if p.Status != Waiting && o.wake != nil {
		o.wake()
	}
}

// Owner holds the locks of one transaction.
type Owner struct {
	service *Service
	// The mutex of service guards the other fields.
	request
	wake   func()
	result Result
	// unansweredCount is the number of repetitions since SetLocks or the last answer. Unlike a duration, it omits this node's own stalls.
	unansweredCount int
}

// NewOwner takes an ID whose origin is this node. The caller must call Release.
func (s *Service) NewOwner(id txn.ID) *Owner {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.owners == nil {
		s.owners = map[txn.ID]*Owner{}
	}
	s.owners[id] = &Owner{service: s, request: request{owner: id}}
	s.RunAfter(repeatInterval, s.owners[id].repeatRequest)
	return s.owners[id]
}

// SetLocks requests exactly locks, in their order. It calls wake, unless that is nil, once the result is final. wake must not block.
func (o *Owner) SetLocks(locks []txn.RowLock, wake func()) {
	o.service.mutex.Lock()
	heldCount := 0
	for heldCount < min(o.heldCount, len(locks)) && locks[heldCount].Row == o.locks[heldCount].Row && locks[heldCount].Strength <= o.locks[heldCount].Strength {
		heldCount++
	}
	o.sequence, o.locks, o.heldCount = o.sequence+1, append(o.locks[:0], locks...), heldCount
	o.wake, o.result, o.unansweredCount, o.needsBlockers = wake, Result{}, 0, false
	encoded := o.encode()
	o.service.mutex.Unlock()
	o.service.sendRequest(encoded)
}

// RequestBlockers makes the repetitions of the last SetLocks ask for Result.Blockers. It needs cluster version 5.
func (o *Owner) RequestBlockers() {
	o.service.mutex.Lock()
	defer o.service.mutex.Unlock()
	o.needsBlockers = true
}

// GetID returns the argument of NewOwner.
func (o *Owner) GetID() txn.ID { return o.owner }

// GetResult returns the result of the last SetLocks, and whether the leader has left maxUnansweredCount repetitions of it unanswered.
func (o *Owner) GetResult() (_ Result, isLeaderSilent bool) {
	o.service.mutex.Lock()
	defer o.service.mutex.Unlock()
	return o.result, o.unansweredCount > maxUnansweredCount
}

// Release ends o. commit covers its transaction, if that has committed.
func (o *Owner) Release(commit txn.Position) {
	o.service.mutex.Lock()
	delete(o.service.owners, o.owner)
	o.service.lastCommit = txn.MaxPosition(o.service.lastCommit, commit)
	q := request{owner: o.owner, sequence: o.sequence + 1, commit: commit}
	o.service.mutex.Unlock()
	o.service.sendRequest(q.encode())
}

func (o *Owner) repeatRequest() {
	o.service.mutex.Lock()
	isReleased, encoded := o.service.owners[o.owner] != o, o.encode()
	o.unansweredCount++
	o.service.mutex.Unlock()
	if !isReleased {
		o.service.sendRequest(encoded)
		o.service.RunAfter(repeatInterval, o.repeatRequest)
	}
}

func (s *Service) sendRequest(encoded []byte) {
	if leader, _ := s.GetLeader(); leader != 0 {
		s.Send(message.Message{To: leader, Kind: message.RowLockRequest, Public: encoded})
	}
}
