package shard

import (
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/domicile-db/domicile/internal/base/clusterversion"
	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/purge"
)

// A notice changes only with a checkpoint. From cluster version 6 on, most repeats of a long one are an empty notice with the
// hash of the whole. A peer that lacks the whole takes the empty one, and so retains its inputs until the next.

// repeatedPositionCount is the mean number of pending positions that the repeats of a notice have at most.
const repeatedPositionCount = 64

// checkpointNotice says which transactions a node's durable checkpoint has finished: those that the
// frontiers cover in all their homes, other than the pending ones.
type checkpointNotice struct {
	frontiers []txn.Seal // by home; nil if there is no checkpoint
	pending   []txn.Position
	// hash is that of the encoding, or 0 for a notice that no checkpoint has made.
	hash uint64
	// These are set only in this node's own notice.
	purgePoint purge.Point
	encoded    []byte
	sentCount  int
}

// buildNotice describes a checkpoint of the current state. The homes are paused. The caller then calls complete.
func (e *Engine) buildNotice() checkpointNotice {
	notice := checkpointNotice{purgePoint: e.homes[e.region].buildPurgePoint()}
	if e.purgeLimit != nil {
		notice.purgePoint.Through = txn.MinSeal(notice.purgePoint.Through, *e.purgeLimit)
	}
	for home := range e.homes {
		notice.frontiers = append(notice.frontiers, e.homes[home].frontier)
	}
	for t := range e.iteratePending {
		if t.exchange != nil && t.released == t.record.Homes {
			notice.pending = append(notice.pending, t.position)
		}
	}
	return notice
}

// complete sorts and encodes n, unless it has done so.
func (n *checkpointNotice) complete() {
	if n.encoded != nil {
		return
	}
	slices.SortFunc(n.pending, txn.Position.Compare)
	var w codec.Writer
	codec.PutList(&w, n.frontiers, txn.Seal.Encode)
	codec.PutList(&w, n.pending, txn.Position.Encode)
	n.encoded, n.hash = w, xxhash.Sum64(w)
}

// takeNextRepeat returns the next message with this node's notice.
func (n *checkpointNotice) takeNextRepeat() []byte {
	n.complete()
	interval := 1 + len(n.pending)/repeatedPositionCount
	if n.sentCount++; (n.sentCount-1)%interval == 0 || clusterversion.GetActive() < 6 {
		return n.encoded
	}
	var empty checkpointNotice
	empty.complete()
	w := codec.Writer(empty.encoded)
	w.PutUint(n.hash)
	return w
}

func (n *checkpointNotice) hasFinished(inputs *sharedInputs) bool {
	for home := range inputs.homes.All() {
		if int(home) >= len(n.frontiers) || !n.frontiers[home].Covers(inputs.position) {
			return false
		}
	}
	_, isPending := slices.BinarySearchFunc(n.pending, inputs.position, txn.Position.Compare)
	return !isPending
}

// receiveNotice keeps a peer's latest notice, which covers less than the one before if it lost its disk.
func (e *exchanger) receiveNotice(m message.Message) error {
	peer, hash := e.getPeer(m.From), xxhash.Sum64(m.Public)
	if hash != peer.notice.hash {
		r := codec.NewReader(m.Public)
		notice := checkpointNotice{frontiers: codec.GetList(&r, txn.DecodeSeal), pending: codec.GetList(&r, txn.DecodePosition), hash: hash}
		isRepeat := len(r.GetRemaining()) > 0 && r.GetUint() == peer.notice.hash
		if err := r.Finish(); err != nil {
			return err
		}
		if !isRepeat {
			peer.notice = notice
		}
	}
	peer.silentSweepCount = 0
	return nil
}
