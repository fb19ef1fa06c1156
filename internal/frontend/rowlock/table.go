package rowlock

import (
	"slices"
	"time"

	"github.com/domicile-db/domicile/internal/base/clusterversion"
	"github.com/domicile-db/domicile/internal/base/txn"
)

const (
	// maxRowCount bounds a table, which grants further rows without recording them.
	maxRowCount = 1 << 20
	// commitSlotCount is the number of positions that all rows share. A collision advances a snapshot needlessly.
	commitSlotCount = 1 << 16
	// MaxWaiterCount bounds the queue of a row, from cluster version 5 on.
	MaxWaiterCount = 1024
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
	// examinedClaimCount measures the work of all requests.
	examinedClaimCount int
	// recovery is nil once the table grants locks.
	recovery *recoveryState
}

type ownerState struct {
	request
	result Result
	// nextIndex is the first element of locks that has been neither granted nor skipped. The owner is in the queue of awaited, as wait, unless that is nil.
	nextIndex int
	awaited   *lockedRow
	wait      waiter
	heldRows  []*lockedRow
	expiresAt time.Time
}

type lockedRow struct {
	hash     txn.RowHash
	relation txn.RelationID
	holders  []claim
	waiters  []waiter
}

// waiter is a claim in the queue of a row. As in PostgreSQL, only a holder blocks a claim, so a weaker one may pass the queue.
type waiter struct {
	claim
	isHolder bool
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

func (c claim) blocks(other claim) bool {
	return c.owner != other.owner && c.strength.ConflictsWith(other.strength)
}

func (r *lockedRow) newWaiter(c claim) waiter {
	return waiter{claim: c, isHolder: findClaim(r.holders, c.owner) >= 0}
}

func (t *table) isBlocked(r *lockedRow, c claim) bool {
	return slices.ContainsFunc(r.holders, func(holder claim) bool {
		t.examinedClaimCount++
		return holder.blocks(c)
	})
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
		o.needsBlockers = o.needsBlockers || q.needsBlockers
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
	if len(o.locks) == 0 {
		return
	}
	p := reply{owner: o.owner, sequence: o.sequence, Result: o.result}
	if o.needsBlockers && o.awaited != nil {
		p.Blockers = t.listFinalBlockers(o)
	}
	t.replies = append(t.replies, p)
}

// replaceRequest releases or weakens the locks of o that q lacks, and then acquires the others.
func (t *table) replaceRequest(o *ownerState, q request) {
	if o.awaited != nil {
		o.leaveQueue() // the row still has the holder that o has waited for
	}
	o.request, o.nextIndex, o.result = q, 0, Result{}
	t.releaseOtherLocks(o, q.locks)
	t.acquireLocks(o)
}

// releaseOtherLocks releases or weakens the locks of o that kept lacks.
func (t *table) releaseOtherLocks(o *ownerState, kept []txn.RowLock) {
	strengths := make(map[txn.RowHash]txn.LockStrength, len(kept))
	for _, lock := range kept {
		strengths[lock.Row] = max(strengths[lock.Row], lock.Strength)
	}
	var changedRows []*lockedRow
	o.heldRows = slices.DeleteFunc(o.heldRows, func(r *lockedRow) bool {
		index, strength := findClaim(r.holders, o), strengths[r.hash]
		if strength < r.holders[index].strength {
			r.holders[index].strength, changedRows = strength, append(changedRows, r)
		}
		if strength == 0 {
			lastCommit := &t.lastCommits[r.hash%commitSlotCount]
			r.holders, *lastCommit = slices.Delete(r.holders, index, index+1), txn.MaxPosition(*lastCommit, o.commit)
		}
		return strength == 0
	})
	for _, r := range changedRows {
		t.resumeWaiters(r)
	}
}

func (o *ownerState) leaveQueue() *lockedRow {
	r := o.awaited
	index := slices.IndexFunc(r.waiters, func(w waiter) bool { return w.owner == o })
	r.waiters, o.awaited = slices.Delete(r.waiters, index, index+1), nil
	return r
}

// resumeWaiters also removes r if it is unused.
func (t *table) resumeWaiters(r *lockedRow) {
	// Whatever blocks a waiter that holds nothing also blocks the later ones of at least its strength.
	blockedStrength := txn.LockForUpdate + 1
	for index := 0; index < len(r.waiters); {
		w := r.waiters[index]
		if (w.isHolder || w.strength < blockedStrength) && !t.isBlocked(r, w.claim) {
			w.owner.leaveQueue().addHolder(w.claim)
			t.acquireLocks(w.owner)
		} else if index++; !w.isHolder {
			blockedStrength = min(blockedStrength, w.strength)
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
	for mayHoldLaterLocks := !o.result.HasWaited; o.nextIndex < len(o.locks); o.nextIndex++ {
		lock := o.locks[o.nextIndex]
		r := t.openRow(lock)
		if r == nil {
			continue
		}
		switch w := r.newWaiter(claim{o, lock.Strength}); {
		case !t.isBlocked(r, w.claim):
			r.addHolder(w.claim)
		case lock.Policy == txn.LockSkip:
			o.result.BusyRows = append(o.result.BusyRows, lock.Row)
		case o.result.BusyRows != nil:
			// The statement runs again without the busy rows, and may then not select this one.
		case lock.Policy == txn.LockNoWait:
			o.result.Status = Refused
			return
		case len(r.waiters) >= MaxWaiterCount && !w.isHolder && clusterversion.GetActive() >= 5:
			o.result.Status = Overloaded
			return
		case mayHoldLaterLocks:
			// An earlier run of the statement has acquired those. A wait that kept them would break the order of its locks.
			t.releaseOtherLocks(o, o.locks[:max(o.nextIndex, o.heldCount)])
			mayHoldLaterLocks, o.nextIndex = false, o.nextIndex-1
		case t.causesDeadlock(r, w):
			o.result.Status = Deadlocked
			return
		default:
			r.waiters = append(r.waiters, w)
			o.awaited, o.wait, o.result.HasWaited = r, w, true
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
			if t.isBlocked(r, claim{o, strength}) {
				hashes = append(hashes, hash)
			}
		}
	}
	slices.Sort(hashes)
	return hashes
}
