package rowlock

import (
	"sync"
	"time"

	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/txn"
)

// Service is one node's end of the protocol, for its own transactions and as the leader. It is goroutine-safe.
type Service struct {
	Send message.Sender
	// GetLeader returns the leader of the region's log, or 0.
	GetLeader func() txn.NodeID
	Now       func() time.Time
	RunAfter  func(delay time.Duration, run func())

	mutex sync.Mutex
	// table is nil until the first request.
	table  *table
	owners map[txn.ID]*Owner
}

// Receive handles a message.RowLockRequest or a message.RowLockReply.
func (s *Service) Receive(m message.Message) error {
	if m.Kind == message.RowLockReply {
		p, err := decodeReply(m.Public)
		if err == nil {
			s.deliverReply(p)
		}
		return err
	}
	q, err := decodeRequest(m.Public)
	if err == nil {
		for _, p := range s.handleRequest(q) {
			s.Send(message.Message{To: p.owner.Origin, Kind: message.RowLockReply, Public: p.encode()})
		}
	}
	return err
}

func (s *Service) handleRequest(q request) (replies []reply) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.table == nil {
		s.table = newTable()
	}
	s.table.handleRequest(s.Now(), q)
	replies, s.table.replies = s.table.replies, nil
	return replies
}

func (s *Service) deliverReply(p reply) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if o := s.owners[p.owner]; o != nil && o.sequence == p.sequence && o.result.Status == Waiting {
		if o.result, o.answeredAt = p.Result, s.Now(); p.Status != Waiting && o.wake != nil {
			o.wake()
		}
	}
}

// Owner holds the locks of one transaction.
type Owner struct {
	service *Service
	id      txn.ID
	// The mutex of service guards the other fields.
	sequence   uint64
	encoded    []byte
	wake       func()
	result     Result
	answeredAt time.Time
}

// NewOwner takes an ID whose origin is this node. The caller must call Release.
func (s *Service) NewOwner(id txn.ID) *Owner {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.owners == nil {
		s.owners = map[txn.ID]*Owner{}
	}
	s.owners[id] = &Owner{service: s, id: id}
	s.RunAfter(repeatInterval, s.owners[id].repeatRequest)
	return s.owners[id]
}

// SetLocks requests exactly locks, in their order. It calls wake, unless that is nil, once the result is final. wake must not block.
func (o *Owner) SetLocks(locks []txn.RowLock, wake func()) {
	o.service.mutex.Lock()
	o.sequence++
	q := request{owner: o.id, sequence: o.sequence, locks: locks}
	encoded := q.encode()
	o.encoded, o.wake, o.result, o.answeredAt = encoded, wake, Result{}, o.service.Now()
	o.service.mutex.Unlock()
	o.service.sendRequest(encoded)
}

// GetResult returns the result of the last SetLocks, and the time of that call or of the leader's last answer to it.
func (o *Owner) GetResult() (_ Result, answeredAt time.Time) {
	o.service.mutex.Lock()
	defer o.service.mutex.Unlock()
	return o.result, o.answeredAt
}

// Release ends o. commit covers its transaction, if that has committed.
func (o *Owner) Release(commit txn.Position) {
	o.service.mutex.Lock()
	delete(o.service.owners, o.id)
	q := request{owner: o.id, sequence: o.sequence + 1, commit: commit}
	o.service.mutex.Unlock()
	o.service.sendRequest(q.encode())
}

func (o *Owner) repeatRequest() {
	o.service.mutex.Lock()
	isReleased, encoded := o.service.owners[o.id] != o, o.encoded
	o.service.mutex.Unlock()
	if !isReleased {
		o.service.sendRequest(encoded)
		o.service.RunAfter(repeatInterval, o.repeatRequest)
	}
}

func (s *Service) sendRequest(encoded []byte) {
	if leader := s.GetLeader(); leader != 0 && encoded != nil {
		s.Send(message.Message{To: leader, Kind: message.RowLockRequest, Public: encoded})
	}
}
