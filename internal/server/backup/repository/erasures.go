package repository

import (
	"cmp"
	"slices"

	"github.com/domicile-db/domicile/internal/base/clusterversion"
	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/holder"
	"github.com/domicile-db/domicile/internal/base/txn"
)

// Erasure is an erasure in the ledger.
type Erasure struct {
	// ID is the same in every cluster that has the erasure's row, and "" if the erasure is tentative.
	ID string
	// Number is that of its batch.
	Number uint64
	Stamp  Stamp
	holder.Request
	Decision
	// Ranges is what it erases in the changes of continuous backups. It is nil if there are none.
	Ranges []ErasedRange
	// SparedBackups holds the Backup.Number of those in an earlier epoch that keep their changes of Subject.
	SparedBackups []uint64
	// Kept holds the further exceptions to Ranges, from cluster version 5.
	Kept []KeptChanges
	// isInsertionUnknown means that no position divides the changes of Last from those of the earlier holders. It is not stored.
	isInsertionUnknown bool
}

func (e Erasure) encode(w *codec.Writer) {
	w.PutString(e.ID)
	e.Stamp.encode(w)
	e.Encode(w)
	codec.PutList(w, e.Selected, holder.Target.Encode)
	codec.PutList(w, e.Spared, holder.Target.Encode)
	codec.PutList(w, e.Undecided, func(c Candidate, w *codec.Writer) {
		c.Encode(w)
		codec.PutList(w, c.BackupNumbers, func(number uint64, w *codec.Writer) { w.PutUint(number) })
	})
	codec.PutList(w, e.Ranges, ErasedRange.encode)
}

func decodeErasure(r *codec.Reader) Erasure {
	return Erasure{ID: r.GetString(), Stamp: decodeStamp(r), Request: holder.DecodeRequest(r), Decision: Decision{
		Selected: codec.GetList(r, holder.DecodeTarget), Spared: codec.GetList(r, holder.DecodeTarget),
		Undecided: codec.GetList(r, func(r *codec.Reader) Candidate {
			return Candidate{Target: holder.DecodeTarget(r), BackupNumbers: codec.GetList(r, (*codec.Reader).GetUint)}
		}),
	}, Ranges: codec.GetList(r, decodeErasedRange)}
}

// Cluster answers what the rule needs to know of the erasing cluster. Its methods must not call the Repository.
type Cluster interface {
	// ListRelatedSubjects returns the key of request in its table, and in each table of backups that may have the same subjects.
	ListRelatedSubjects(request holder.Request, backups []Backup) []holder.Subject
}

// Commit is an erasure that has committed.
type Commit struct {
	ID       string
	Position txn.Position
	holder.Request
	// InsertedBy is a position by which Request.Last had been inserted. Position always is one, and any other is exact.
	InsertedBy txn.Position
	// IsInsertedAtPosition means that the erasing transaction has inserted Request.Last, so that Position is exact too.
	IsInsertedAtPosition bool
	// ChangeHolders is the result of ListChangeHolders.
	ChangeHolders ChangeHolders
	// LaterBackupID is that of a backup which is known to follow the erasure, although it has no position yet, or "".
	LaterBackupID string
	// EarlierID is another ID under which the ledger may have the erasure, which then keeps that stamp.
	EarlierID string
}

// Outcome says whether an erasure may be acknowledged.
type Outcome struct {
	// IsRecorded is false while the erasure waits for the registration of AwaitedBackup, or after an error.
	IsRecorded    bool
	AwaitedBackup string
	// Undecided holds the holders about which no erasure has decided yet.
	Undecided []Candidate
}

// decider applies the rule with one state, and reads each shard once. Its user holds ledgerMutex.
type decider struct {
	*state
	copies   copies
	cluster  Cluster
	retained []Backup
	shards   map[ShardNumber]*shard
}

func (r *Repository) newDecider(s *state, cluster Cluster) *decider {
	return &decider{s, r.copies, cluster, s.listBackups(), map[ShardNumber]*shard{}}
}

func (d *decider) decideErasure(commit Commit, stamp Stamp, isSuperseded bool) (Erasure, error) {
	var stored, candidates []Candidate
	request := commit.Request
	related := d.cluster.ListRelatedSubjects(request, d.retained)
	for _, subject := range related {
		number := GetShardNumber(subject.Key)
		if d.shards[number] == nil {
			s, err := d.copies.readShard(number)
			if err != nil {
				return Erasure{}, err
			}
			d.shards[number] = s
		}
		for _, e := range d.shards[number].listEntries(subject.Key) {
			if e.target.Table == subject.Table {
				stored = append(stored, Candidate{e.target, e.backupNumbers})
			}
		}
	}
	for _, c := range d.addChangeHolders(stored, commit.ChangeHolders.Holders) {
		if numbers := d.selectUnerasedBackups(c.Target, c.BackupNumbers, stamp); numbers != nil {
			candidates = append(candidates, Candidate{c.Target, numbers})
		}
	}
	decision := decideHolders(request, candidates, isSuperseded, func(number uint64) string { return d.getBackup(number).ID })
	decided := Erasure{Stamp: stamp, Request: request, Decision: decision}
	if d.hasContinuousBackup() {
		archived, insertedAt := d.selectArchived(candidates), txn.MinPosition(commit.InsertedBy, stamp.Position)
		isExact := insertedAt != stamp.Position || commit.IsInsertedAtPosition
		if decided.isInsertionUnknown = !isExact && request.Last != (holder.Target{}) && clusterversion.GetActive() >= 5; decided.isInsertionUnknown {
			archived = d.addUndatedHolder(archived, request.Last, stamp)
		}
		if d.reopenInseparableHolders(&decided, archived); decided.erasesOnlyLastHolder() && clusterversion.GetActive() >= 5 {
			decided.SparedBackups = commit.ChangeHolders.EndedNumbers
		}
		decided.Ranges = listErasedRanges(decided, related, insertedAt, isExact, archived)
		if clusterversion.GetActive() >= 5 {
			decided.Kept = d.listKeptChanges(decided, archived)
		}
	}
	return decided, nil
}

// selectUnerasedBackups returns those of numbers that are retained, precede stamp, and may have values of target that
// follow its erasures. The changes of a continuous backup may, if target was still the last holder at those.
func (s *state) selectUnerasedBackups(target holder.Target, numbers []uint64, stamp Stamp) (selected []uint64) {
	// The secret of the subject table protects the rows of its children too.
	root := holder.Target{Holder: target.Holder, Table: target.Holder.Table}
	erasedThrough, asFormerThrough := maxStamp(s.erasedThrough[target], s.erasedThrough[root]), maxStamp(s.erasedAsFormerThrough[target], s.erasedAsFormerThrough[root])
	for _, number := range numbers {
		b := s.getBackup(number)
		mayHaveLaterValues := b.IsContinuous && b.Stamp.Epoch == erasedThrough.Epoch && !b.Stamp.Less(asFormerThrough) && erasedThrough.Less(stamp)
		isKept := slices.Contains(s.keptBackups[target], number) || slices.Contains(s.keptBackups[root], number)
		if b.Phase != Unknown && !b.IsRemoved() && b.Stamp.Less(stamp) && (!b.Stamp.Less(erasedThrough) || mayHaveLaterValues || isKept) {
			selected = append(selected, number)
		}
	}
	return selected
}

// findAwaitedBackup returns the name of a backup that may yet register another holder of the key of commit, or "".
func (d *decider) findAwaitedBackup(commit Commit) string {
	if commit.IsRepetition() {
		return ""
	}
	for _, b := range d.retained {
		if b.Phase >= Registered || b.ID == commit.LaterBackupID || !b.Stamp.Less(Stamp{d.epoch, commit.Position}) {
			continue
		}
		hasOnlyLastHolder := b.Phase == Started && commit.Last != holder.Target{} && !b.Stamp.Less(Stamp{d.epoch, commit.InsertedBy})
		if !hasOnlyLastHolder || commit.Answer == holder.ListedBackups || len(d.cluster.ListRelatedSubjects(commit.Request, d.retained)) > 1 {
			return b.Name
		}
	}
	return ""
}

// decideUncommitted applies the rule to erasures that will follow every backup and every change of this epoch.
func (d *decider) decideUncommitted(commits []Commit) ([]Erasure, error) {
	erasures, stamp := make([]Erasure, len(commits)), Stamp{d.epoch, MaxPosition}
	if clusterversion.GetActive() < 5 {
		stamp = Stamp{Epoch: d.epoch + 1}
	}
	for i, commit := range commits {
		var err error
		if erasures[i], err = d.decideErasure(commit, stamp, false); err != nil {
			return nil, err
		}
	}
	return erasures, nil
}

// PreviewErasures applies the rule to commits, which have no position yet, and writes nothing.
func (r *Repository) PreviewErasures(cluster Cluster, commits []Commit) ([]Erasure, error) {
	r.ledgerMutex.Lock()
	defer r.ledgerMutex.Unlock()
	if err := r.refreshLocked(); err != nil {
		return nil, err
	}
	return r.newDecider(r.state, cluster).decideUncommitted(commits)
}

// IsAnswerUnmatched reports whether e, a result of PreviewErasures, asks for a holder that does not exist.
func (r *Repository) IsAnswerUnmatched(e Erasure) bool {
	return readState(r, func(s *state) bool {
		if e.Answer == holder.Former && e.Selected == nil {
			// The answer may tell a take-over that the erased holder is not the live one.
			return !slices.ContainsFunc(s.indexesByKey[e.Subject.Key], func(index int) bool { return s.listUndecided(index) != nil })
		}
		known := slices.Clone(e.Selected)
		for _, id := range e.Holders {
			for _, index := range s.indexesByKey[id.Key] {
				known = append(known, s.erasures[index].Selected...)
			}
			if !slices.ContainsFunc(known, func(target holder.Target) bool { return target.Holder == id }) {
				return true
			}
		}
		return false
	})
}

// recordCall is the arguments of a running RecordErasures.
type recordCall struct {
	cluster Cluster
	commits []Commit
}

// decideCommits returns the erasures of the commits that neither the ledger nor isAdded has, and adds them to isAdded. It sets
// the element of outcomes of each commit that must wait. An error concerns only the commits that the result lacks.
func (d *decider) decideCommits(commits []Commit, isAdded map[string]bool, outcomes []Outcome) (erasures []Erasure, failure error) {
	for i, commit := range commits {
		outcomes[i] = Outcome{}
		if _, isRecorded := d.erasureIndexes[commit.ID]; isRecorded || isAdded[commit.ID] {
			continue
		} else if outcomes[i].AwaitedBackup = d.findAwaitedBackup(commit); outcomes[i].AwaitedBackup != "" {
			continue
		}
		// During a take-over, the erasure may be from the time when another cluster was the owner.
		stamp, isSuperseded := Stamp{d.epoch, commit.Position}, commit.IsFromDrill || d.isTakingOver
		if index, exists := d.erasureIndexes[commit.EarlierID]; exists {
			stamp, isSuperseded = d.erasures[index].Stamp, isSuperseded || len(d.erasures[index].Undecided) > 0
		}
		erasure, err := d.decideErasure(commit, stamp, isSuperseded)
		if failure = cmp.Or(failure, err); err == nil {
			erasure.ID, isAdded[commit.ID] = commit.ID, true
			erasures = append(erasures, erasure)
		}
	}
	return erasures, failure
}

// RecordErasures appends those of commits that the ledger lacks. It returns the outcome of each, also with an error, which
// may concern only some. Concurrent calls share a batch, and so its syncs.
func (r *Repository) RecordErasures(cluster Cluster, commits []Commit) ([]Outcome, error) {
	call := &recordCall{cluster, slices.Clone(commits)}
	r.recordCalls.Store(call, nil)
	defer r.recordCalls.Delete(call)
	outcomes := make([]Outcome, len(commits))
	var shardErr error
	err := r.appendAsOwner(func(s *state) (*batch, error) {
		var erasures []Erasure
		isAdded := map[string]bool{}
		erasures, shardErr = r.newDecider(s, cluster).decideCommits(commits, isAdded, outcomes)
		if erasures == nil {
			return nil, nil
		}
		for key := range r.recordCalls.Range {
			// The other call meets the same error.
			other := key.(*recordCall)
			decided, _ := r.newDecider(s, other.cluster).decideCommits(other.commits, isAdded, make([]Outcome, len(other.commits)))
			erasures = append(erasures, decided...)
		}
		return &batch{erasures: erasures}, nil
	})
	if err != nil {
		return outcomes, err
	}
	r.stateMutex.RLock()
	defer r.stateMutex.RUnlock()
	for i, commit := range commits {
		if index, isRecorded := r.state.erasureIndexes[commit.ID]; isRecorded {
			outcomes[i] = Outcome{IsRecorded: true, Undecided: r.state.listUndecided(index)}
		}
	}
	return outcomes, shardErr
}

// HasErasure reports whether the ledger has the erasure with id.
func (r *Repository) HasErasure(id string) bool {
	return readState(r, func(s *state) bool {
		_, exists := s.erasureIndexes[id]
		return exists
	})
}

// listUndecided returns the undecided holders of an erasure that no later erasure has decided, and that backups still have.
func (s *state) listUndecided(index int) (undecided []Candidate) {
	e := &s.erasures[index]
	for _, c := range e.Undecided {
		isAnswered := slices.ContainsFunc(s.indexesByKey[cmp.Or(c.Holder.Key, e.Subject.Key)], func(otherIndex int) bool {
			other := &s.erasures[otherIndex]
			if other.Stamp.Less(e.Stamp) || other.IsRepetition() {
				return false
			} else if e.Answer == holder.Unconfirmed && other.Subject == e.Subject {
				// The live holder in question may have been deleted, so that no later erasure can name it.
				// One that the repetition has erased awaits an erasure that reaches its other tables, or an explicit list.
				lacksTable := len(e.Erased) > 0 && slices.ContainsFunc(e.ReachedTables, func(t holder.Table) bool { return !slices.Contains(other.ReachedTables, t) })
				return e.Stamp.Less(other.Stamp) && (!lacksTable || other.Answer == holder.ListedHolders)
			}
			return slices.Contains(other.Selected, c.Target) || slices.Contains(other.Spared, c.Target) && !s.isKeptFor(e, c)
		})
		if c.BackupNumbers = s.selectUnerasedBackups(c.Target, c.BackupNumbers, e.Stamp); !isAnswered && (c.BackupNumbers != nil || e.Answer == holder.Unconfirmed) {
			undecided = append(undecided, c)
		}
	}
	return undecided
}

// ListBackupNames returns the sorted names of the backups that have candidates.
func (r *Repository) ListBackupNames(candidates ...Candidate) []string {
	return readState(r, func(s *state) (names []string) {
		for _, c := range candidates {
			for _, number := range c.BackupNumbers {
				names = append(names, s.getBackup(number).Name)
			}
		}
		slices.Sort(names)
		return slices.Compact(names)
	})
}

// ListErasuresToRepeat returns the erasures of other clusters that a cluster may lack if it has applied the ledger through
// the batch at cursor, and its next cursor.
//
// Those without a known outcome select nothing: a tentative erasure, and an earlier one that still has undecided holders.
// Only a take-over gets them.
func (r *Repository) ListErasuresToRepeat(cursor uint64) (erasures []Erasure, nextCursor uint64) {
	r.stateMutex.RLock()
	defer r.stateMutex.RUnlock()
	s := r.state
	cursor, nextCursor = max(cursor, s.lastOwnNumbers[r.clusterID]), s.lastNumber
	isOwner := s.checkOwner(r.clusterID) == nil
	if isOwner {
		nextCursor = s.takeOverNumber
	}
	if cursor >= nextCursor {
		return nil, cursor
	}
	for index, e := range s.erasures {
		if e.Number > nextCursor || e.IsRepetition() {
			continue
		} else if e.Number > cursor {
			erasures = append(erasures, e)
		} else if isOwner && s.listUndecided(index) != nil {
			e.Selected, e.Spared = nil, slices.Concat(e.Selected, e.Spared)
			erasures = append(erasures, e)
		}
	}
	for _, tentative := range s.listTentativeErasures(Backup{}) {
		if tentative.Selected = nil; isOwner && tentative.Number > cursor && tentative.Number <= nextCursor {
			erasures = append(erasures, tentative.Erasure)
		}
	}
	return erasures, nextCursor
}

// ListOwnErasures returns the erasures that the owner has recorded after the batch at cursor, and its next cursor.
func (r *Repository) ListOwnErasures(cursor uint64) (erasures []Erasure, nextCursor uint64) {
	r.stateMutex.RLock()
	defer r.stateMutex.RUnlock()
	if r.state.isTakingOver {
		return nil, cursor
	}
	for _, e := range r.state.erasures {
		if e.Number > max(cursor, r.state.takeOverNumber) && !e.IsRepetition() {
			erasures = append(erasures, e)
		}
	}
	return erasures, r.state.lastNumber
}

// Attempt identifies one attempt of a deferred call. No client awaits its acknowledgement, so its erasures enter the
// ledger before it can commit. They are tentative, and destroy no secret.
type Attempt struct {
	Transaction txn.ID
	Number      int
	// CommitDeadline is the latest time at which it can commit.
	CommitDeadline txn.Time
}

// RecordAttempt replaces the tentative erasures of the earlier attempts by commits, which have no position yet and may be empty.
func (r *Repository) RecordAttempt(cluster Cluster, attempt Attempt, commits []Commit) error {
	return r.appendAsOwner(func(s *state) (*batch, error) {
		if s.attempts[attempt.Transaction].Number >= attempt.Number {
			return nil, nil
		}
		erasures, err := r.newDecider(s, cluster).decideUncommitted(commits)
		return &batch{Attempt: &attempt, erasures: erasures}, err
	})
}

// SettleAttempts ends the attempts that cannot commit after through. The caller must have recorded every erasure until then.
func (r *Repository) SettleAttempts(through txn.Time) error {
	return r.appendAsOwner(func(s *state) (*batch, error) {
		for _, attempt := range s.attempts {
			if s.isSettled(attempt, through) {
				return &batch{SettledThrough: through}, nil
			}
		}
		return nil, nil
	})
}

// TentativeErasure is an erasure whose outcome the ledger lacks.
type TentativeErasure struct {
	Erasure
	Attempt Attempt
}

// ListTentativeErasures returns the tentative erasures that may have committed after b, in the ledger's order.
func (r *Repository) ListTentativeErasures(b Backup) []TentativeErasure {
	return readState(r, func(s *state) []TentativeErasure { return s.listTentativeErasures(b) })
}

func (s *state) listTentativeErasures(b Backup) (erasures []TentativeErasure) {
	for _, attempt := range s.attempts {
		if cmp.Or(cmp.Compare(attempt.epoch, b.Stamp.Epoch), cmp.Compare(attempt.CommitDeadline, b.Stamp.Position.Time)) >= 0 {
			for _, e := range attempt.erasures {
				erasures = append(erasures, TentativeErasure{e, attempt.Attempt})
			}
		}
	}
	slices.SortStableFunc(erasures, func(a, b TentativeErasure) int { return cmp.Compare(a.Number, b.Number) })
	return erasures
}
