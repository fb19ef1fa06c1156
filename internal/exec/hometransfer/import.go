package hometransfer

import (
	"errors"
	"fmt"
	"slices"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/shard"
	"github.com/domicile-db/domicile/internal/log/batchlog"
)

// ErrMissedRound reports that a round has committed which this node was not ready to join. Two zones have
// joined it, so the node can continue from a replica's snapshot.
var ErrMissedRound = errors.New("the region has copied the rows of other homes without this node")

// importState is what the commands in the region's log have done to this node.
type importState struct {
	// generation counts the begin and commit commands that took effect. round and roundHomes are those of
	// the open round, or 0. All three are the same on every node.
	generation, round uint64
	roundHomes        txn.HomeSet
	// hasJoined is set if this node applies the open round.
	hasJoined bool
	// detached is the homes of every round that this node has joined since the last commit.
	detached txn.HomeSet
	// importedSeals holds, by home, the seal of the last copy.
	importedSeals []txn.Seal
	// missed holds, by the region of their gateway, the expiries of the records that a copy has replaced.
	missed []timeRanges

	durableRound   uint64
	committedCount uint64
}

// IsDetached reports whether the caller must append no batch of home.
func (e *Endpoint) IsDetached(home txn.Home) bool { return e.detached.Contains(home) }

// GetCommittedCount returns the number of rounds that this node has completed since it started.
func (e *Endpoint) GetCommittedCount() uint64 { return e.committedCount }

// GetImportedSeal returns the seal of the last copy of home, or the zero Seal.
func (e *Endpoint) GetImportedSeal(home txn.Home) txn.Seal { return e.importedSeals[home] }

// TryCrossGap reports whether the caller may append a batch of home that has seal and follows a gap. If
// not, it must stop that stream and ask again after GetCommittedCount has changed.
func (e *Endpoint) TryCrossGap(home txn.Home, seal txn.Seal) bool {
	if e.IsDetached(home) || e.importedSeals[home].Time < seal.Time.Add(batchlog.GapMargin) {
		e.gapTimes[home] = max(e.gapTimes[home], seal.Time)
		return false
	}
	return true
}

// ScreenBatch applies the commands in a batch of a home's stream, and removes them and the records that a
// copy covers from batch. It returns what remains of sections, which is nil or parallel to batch.Entries.
func (e *Endpoint) ScreenBatch(now txn.Time, stream txn.Stream, batch *txn.Batch, sections [][]byte) ([][]byte, error) {
	if !e.isReplayingCopy() && !slices.ContainsFunc(batch.Entries, func(entry txn.Entry) bool { return IsCommand(entry.Record) }) {
		return sections, nil
	}
	var keptEntries []txn.Entry
	var keptSections [][]byte
	for i, entry := range batch.Entries {
		if IsCommand(entry.Record) && stream.Home == e.region {
			if err := e.applyCommand(now, sections[i]); err != nil {
				return nil, fmt.Errorf("command %d of batch %d in stream %v: %w", entry.Index, batch.Sequence, stream, err)
			}
		}
	}
	for i, entry := range batch.Entries {
		if !IsCommand(entry.Record) && !e.isCovered(stream, batch.Seal, entry.Record) {
			if keptEntries = append(keptEntries, entry); sections != nil {
				keptSections = append(keptSections, sections[i])
			}
		}
	}
	batch.Entries = keptEntries
	return keptSections, nil
}

func (e *Endpoint) isReplayingCopy() bool {
	for home, seal := range e.importedSeals {
		if e.Shards.GetFrontier(txn.Home(home)).Less(seal) {
			return true
		}
	}
	return false
}

// isCovered reports whether a record in the batch of stream with seal lies at or below a copy of one of its
// homes. The shards report a malformed one.
func (e *Endpoint) isCovered(stream txn.Stream, seal txn.Seal, record []byte) bool {
	header, err := txn.DecodeHeader(record)
	if err != nil || !header.IsCrossBorder() {
		return !e.importedSeals[stream.Home].Less(seal)
	}
	for home := range (header.Homes & e.Topology.GetHomes()).All() {
		if e.importedSeals[home].Covers(header.Position) {
			return true
		}
	}
	return false
}

func (e *Endpoint) applyCommand(now txn.Time, command []byte) error {
	if string(command) == txn.LostSection {
		// Its coordinator is lost too, and the next one starts a new round.
		return nil
	}
	r := codec.NewReader(command)
	if version := r.GetByte(); version != commandVersion && r.Err() == nil {
		return fmt.Errorf("format version %d, expected %d", version, commandVersion)
	}
	var err error
	switch kind, round := r.GetByte(), r.GetFixed64(); {
	case r.Err() != nil:
	case kind == commandBegin:
		err = e.applyBegin(now, round, &r)
	case round != e.round:
	case kind == commandPage:
		err = e.applyPage(now, &r)
	default:
		err = e.applyCommit(&r)
	}
	if r.Err() != nil {
		// The purge of release v0.2 truncated commands in the log after other replicas had applied them.
		return errors.Join(r.Err(), ErrMissedRound)
	}
	return err
}

func (e *Endpoint) applyBegin(now txn.Time, round uint64, r *codec.Reader) error {
	generation, homes, required := r.GetUint(), txn.HomeSet(r.GetUint()), getFixedList(r, e.homeCount, txn.DecodeSeal)
	if r.Finish() != nil || generation != e.generation {
		return nil
	}
	if err := e.Shards.RunInline(now); err != nil {
		return err
	}
	e.generation, e.round, e.roundHomes = generation+1, round, homes
	if e.hasJoined = e.canDetach(homes, required); !e.hasJoined {
		return nil
	}
	e.detached = homes
	e.Shards.PauseHomes(func() {
		for home := range homes.All() {
			e.Shards.SetReadableFrom(home, shard.DetachedSeal)
			e.Shards.DiscardTransactions(home, e.Shards.GetFrontier(home), e.noteDiscarded)
		}
	})
	return nil
}

// canDetach reports whether this node has finished every transaction that joins homes with another home.
func (e *Endpoint) canDetach(homes txn.HomeSet, required []txn.Seal) bool {
	pendingLinks := e.Shards.ListPendingLinks()
	for home := range homes.All() {
		if e.getExecutedSeal(home).Less(required[home]) || pendingLinks[home]&^homes != 0 || !e.Shards.HasInstalledAll(home) {
			return false
		}
	}
	return e.detached&^homes == 0
}

// getExecutedSeal returns the seal through which the node has installed or copied the records of home.
func (e *Endpoint) getExecutedSeal(home txn.Home) txn.Seal {
	return txn.MaxSeal(e.Shards.GetFrontier(home), e.importedSeals[home])
}

func (e *Endpoint) applyPage(now txn.Time, r *codec.Reader) error {
	source, request := txn.NodeID(r.GetUint()), decodePageRequest(r, e.homeCount)
	r.GetByte()
	received := decodePage(r)
	if r.Finish() != nil {
		return nil
	}
	e.observePage(now, source, request, received.end)
	if !e.hasJoined {
		return nil
	}
	owners := e.GetBucketMaps().GetZoneMap(source, request.seal.Era)
	isCovered := func(bucket txn.Bucket) bool { return owners.GetOwner(bucket) == source }
	return e.Shards.ReplaceRows(txn.Span{Start: request.start, End: received.end}, isCovered, request.seal, received.rows)
}

func (e *Endpoint) applyCommit(r *codec.Reader) error {
	if !e.hasJoined {
		return ErrMissedRound
	}
	for home := range e.roundHomes.All() {
		seal, copied, executed := txn.DecodeSeal(r), decodeSummary(r, e.homeCount), e.getExecutedSeal(home)
		if seal.Less(executed) {
			return ErrMissedRound
		}
		e.Shards.DiscardTransactions(home, seal, e.noteDiscarded)
		e.noteSkipped(home, executed.Time, copied.links.expiries)
		// Only a zone's sum of digests has a meaning.
		if e.Topology.GetLocation(e.Self).Index != 0 {
			copied.digest = 0
		}
		e.Shards.ResetDigest(home, seal, copied.digest)
		e.Shards.AddDeletions(home, copied.deletions)
		e.Shards.SetReadableFrom(home, seal)
		e.links[home].merge(copied.links)
		e.importedSeals[home], e.gapTimes[home] = seal, 0
		e.Logger.Info("installed the rows of a home from another region", "home", e.Topology.GetHomeName(home))
	}
	e.generation, e.round, e.roundHomes, e.hasJoined, e.detached = e.generation+1, 0, 0, false, 0
	e.committedCount++
	e.coordinator = coordinator{}
	return nil
}

// GetJoinedRound returns the open round if this node applies it, or 0.
func (e *Endpoint) GetJoinedRound() uint64 {
	if !e.hasJoined {
		return 0
	}
	return e.round
}

// IsCheckpointAwaited reports whether a round or an export waits for this node's next checkpoint.
func (e *Endpoint) IsCheckpointAwaited() bool {
	return e.hasJoined && e.durableRound != e.round || slices.ContainsFunc(e.exports, (*export).isCheckpointAwaited)
}

// FinishCheckpoint records that a checkpoint is durable at which GetJoinedRound returned round.
func (e *Endpoint) FinishCheckpoint(round uint64) { e.durableRound = round }

// Encode appends the state for a checkpoint. Gaps are found again after a restart.
func (e *Endpoint) Encode(w *codec.Writer) {
	w.PutUint(e.generation)
	w.PutFixed64(e.round)
	w.PutUint(uint64(e.roundHomes))
	w.PutBool(e.hasJoined)
	w.PutUint(uint64(e.detached))
	codec.PutList(w, e.importedSeals, txn.Seal.Encode)
	e.encodeMissed(w)
	codec.PutList(w, e.links, links.encode)
}

// Restore consumes what Encode appended to a checkpoint with stateVersion.
func (e *Endpoint) Restore(r *codec.Reader, stateVersion byte) {
	e.importState = importState{
		generation: r.GetUint(), round: r.GetFixed64(), roundHomes: txn.HomeSet(r.GetUint()), hasJoined: r.GetBool(),
		detached: txn.HomeSet(r.GetUint()), importedSeals: getFixedList(r, e.homeCount, txn.DecodeSeal),
	}
	e.restoreMissed(r, stateVersion)
	e.links = e.decodeLinksByHome(r)
	e.durableRound = e.GetJoinedRound()
	for home := range e.Topology.GetHomes().All() {
		if e.Shards.SetReadableFrom(home, e.importedSeals[home]); e.IsDetached(home) {
			e.Shards.SetReadableFrom(home, shard.DetachedSeal)
		}
	}
}
