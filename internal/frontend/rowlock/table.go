package rowlock

import (
	"slices"
	"time"

	"github.com/domicile-db/domicile/internal/base/txn"
)

const (
	// maxRowCount bounds a table, which grants further rows without recording them.
	maxRowCount = 1 << 20
	// commitSlotCount is the number of positions that all rows share. A collision advances a snapshot needlessly.
	commitSlotCount = 1 << 16
)

// table is the locks of a region. It does no I/O, and leaves its answers in replies.
type table struct {
	owners map[txn.ID]*ownerState
	// expiryOrder has the owners in the order of their first requests.
	expiryOrder []*ownerState
	relations   map[txn.RelationID]map[txn.RowHash]*lockedRow
	rowCount    int
	lastCommits []txn.Position
	// commitFloor covers the commits of holders whose rows this table has never known.
	commitFloor txn.Position
	sweptAt     time.Time
	replies     []reply
	// recovery is nil once the table grants locks.
	recovery *recoveryState
}

type ownerState struct {
	request
	result Result
	// nextIndex is the first element of locks that has been neither granted nor skipped. The owner is in the queue of awaited, unless that is nil.
	nextIndex int
	awaited   *lockedRow
	heldRows  []*lockedRow
	expiresAt time.Time
}

type lockedRow struct {
	hash             txn.RowHash
	relation         txn.RelationID
	holders, waiters []claim
}

type claim struct {
	owner    *ownerState
	strength txn.LockStrength
}

func newTable() *table {
	return &table{
		owners: map[txn.ID]*ownerState{}, relations: map[txn.RelationID]map[txn.RowHash]*lockedRow{}, lastCommits: make([]txn.Position, commitSlotCount),
	}
}

func findClaim(claims []claim, owner *ownerState) int {
	return slices.IndexFunc(claims, func(c claim) bool { return c.owner == owner })
}

// iterateBlockers yields the owners for which c must wait. A holder passes the queue, which may be waiting for it.
func (r *lockedRow) iterateBlockers(c claim) func(yield func(*ownerState) bool) {
	return func(yield func(*ownerState) bool) {
		ahead := r.waiters
		if findClaim(r.holders, c.owner) >= 0 {
			ahead = nil
		} else if index := findClaim(ahead, c.owner); index >= 0 {
			ahead = ahead[:index]
		}
		for _, claims := range [][]claim{r.holders, ahead} {
			for _, other := range claims {
				if other.owner != c.owner && other.strength.ConflictsWith(c.strength) && !yield(other.owner) {
					return
				}
			}
		}
	}
}

func (r *lockedRow) isBlocked(c claim) bool {
	for range r.iterateBlockers(c) {
		return true
	}
	return false
}

func (t *table) handleRequest(now time.Time, q request) {
	t.expireOwners(now)
	t.tryFinishRecovery(now)
	o := t.owners[q.owner]
	if o == nil || t.recovery != nil {
		t.commitFloor = txn.MaxPosition(t.commitFloor, q.commit)
	}
	if o == nil {
		o = &ownerState{}
		t.owners[q.owner], t.expiryOrder = o, append(t.expiryOrder, o)
	}
	// An owner without locks stays until it expires, so that a delayed request cannot restore them.
	o.expiresAt = now.Add(leaseDuration)
	if q.sequence > o.sequence {
		t.replaceRequest(o, q)
	} else if q.sequence == o.sequence {
		t.addReply(o)
	}
}

func (t *table) expireOwners(now time.Time) {
	if now.Sub(t.sweptAt) < repeatInterval {
		return
	}
	t.sweptAt = now
	t.expiryOrder = slices.DeleteFunc(t.expiryOrder, func(o *ownerState) bool {
		if now.Before(o.expiresAt) {
			return false
		}
		t.replaceRequest(o, request{owner: o.owner})
		delete(t.owners, o.owner)
		return true
	})
}

func (t *table) addReply(o *ownerState) {
	if len(o.locks) > 0 {
		t.replies = append(t.replies, reply{owner: o.owner, sequence: o.sequence, Result: o.result})
	}
}

// replaceRequest releases or weakens the locks of o that q lacks, and then acquires the others.
func (t *table) replaceRequest(o *ownerState, q request) {
	strengths := make(map[txn.RowHash]txn.LockStrength, len(q.locks))
	for _, lock := range q.locks {
		strengths[lock.Row] = max(strengths[lock.Row], lock.Strength)
	}
	var changedRows []*lockedRow
	if o.awaited != nil {
		changedRows = append(changedRows, o.leaveQueue())
	}
	o.heldRows = slices.DeleteFunc(o.heldRows, func(r *lockedRow) bool {
		index, strength := findClaim(r.holders, o), strengths[r.hash]
		if strength < r.holders[index].strength {
			r.holders[index].strength, changedRows = strength, append(changedRows, r)
		}
		if strength == 0 {
			lastCommit := &t.lastCommits[r.hash%commitSlotCount]
			r.holders, *lastCommit = slices.Delete(r.holders, index, index+1), txn.MaxPosition(*lastCommit, q.commit)
		}
		return strength == 0
	})
	o.request, o.nextIndex, o.result = q, 0, Result{}
	for _, r := range changedRows {
		t.resumeWaiters(r)
	}
	t.acquireLocks(o)
}

func (o *ownerState) leaveQueue() *lockedRow {
	r := o.awaited
	index := findClaim(r.waiters, o)
	r.waiters, o.awaited = slices.Delete(r.waiters, index, index+1), nil
	return r
}

// resumeWaiters also removes r if it is unused.
func (t *table) resumeWaiters(r *lockedRow) {
	for index := 0; index < len(r.waiters); {
		if waiter := r.waiters[index]; r.isBlocked(waiter) {
			index++
		} else {
			waiter.owner.leaveQueue().addHolder(waiter)
			t.acquireLocks(waiter.owner)
		}
	}
	if rows := t.relations[r.relation]; len(r.holders)+len(r.waiters) == 0 && rows[r.hash] == r {
		t.rowCount--
		if delete(rows, r.hash); len(rows) == 0 {
			delete(t.relations, r.relation)
		}
	}
}

func (r *lockedRow) addHolder(c claim) {
	if index := findClaim(r.holders, c.owner); index >= 0 {
		r.holders[index].strength = max(r.holders[index].strength, c.strength)
	} else {
		r.holders, c.owner.heldRows = append(r.holders, c), append(c.owner.heldRows, r)
	}
}

// openRow returns nil if the row is not locked and the table is full.
func (t *table) openRow(lock txn.RowLock) *lockedRow {
	r := t.relations[lock.Relation][lock.Row]
	if r == nil && t.rowCount < maxRowCount {
		if t.relations[lock.Relation] == nil {
			t.relations[lock.Relation] = map[txn.RowHash]*lockedRow{}
		}
		r = &lockedRow{hash: lock.Row, relation: lock.Relation}
		t.relations[lock.Relation][lock.Row] = r
		t.rowCount++
	}
	return r
}

// acquireLocks continues the request of o, in its order, and answers it.
func (t *table) acquireLocks(o *ownerState) {
	defer t.addReply(o)
	if t.recovery != nil {
		return
	}
	for ; o.nextIndex < len(o.locks); o.nextIndex++ {
		lock := o.locks[o.nextIndex]
		switch r, c := t.openRow(lock), (claim{o, lock.Strength}); {
		case r == nil:
		case !r.isBlocked(c):
			r.addHolder(c)
		case lock.Policy == txn.LockSkip:
			o.result.BusyRows = append(o.result.BusyRows, lock.Row)
		case lock.Policy == txn.LockNoWait:
			o.result.Status = Refused
			return
		case r.waitsFor(c, o, map[*ownerState]bool{}):
			o.result.Status = Deadlocked
			return
		default:
			r.waiters, o.awaited, o.result.HasWaited = append(r.waiters, c), r, true
			return
		}
	}
	o.result.Status, o.result.LastCommit = Granted, t.commitFloor
	for _, lock := range o.locks {
		o.result.LastCommit = txn.MaxPosition(o.result.LastCommit, t.lastCommits[lock.Row%commitSlotCount])
	}
	if o.result.BusyRows != nil {
		o.result.Status, o.result.BusyRows = Skipped, append(o.result.BusyRows, t.listBusyRows(o)...)
	}
}

// waitsFor reports whether c would wait for target, directly or through other waiters.
func (r *lockedRow) waitsFor(c claim, target *ownerState, isVisited map[*ownerState]bool) bool {
	if len(target.heldRows) == 0 {
		return false
	}
	for blocker := range r.iterateBlockers(c) {
		if blocker == target {
			return true
		}
		if blocker.awaited != nil && !isVisited[blocker] {
			if isVisited[blocker] = true; blocker.awaited.waitsFor(claim{blocker, blocker.locks[blocker.nextIndex].Strength}, target, isVisited) {
				return true
			}
		}
	}
	return false
}

// listBusyRows returns the rows that o would skip next, so that it needs no round trip for each. It omits large relations.
func (t *table) listBusyRows(o *ownerState) (hashes []txn.RowHash) {
	strengths := map[txn.RelationID]txn.LockStrength{}
	for _, lock := range o.locks {
		if lock.Policy == txn.LockSkip && len(t.relations[lock.Relation]) <= 4*MaxLockCount {
			strengths[lock.Relation] = lock.Strength
		}
	}
	for relation, strength := range strengths {
		for hash, r := range t.relations[relation] {
			if r.isBlocked(claim{o, strength}) {
				hashes = append(hashes, hash)
			}
		}
	}
	slices.Sort(hashes)
	return hashes
}
