package bucketmove

import (
	"slices"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/shard"
	"github.com/domicile-db/domicile/internal/storage"
)

// pageHeader starts each request, and its reply.
type pageHeader struct {
	// copyEra identifies the move.
	copyEra txn.Era
	home    txn.Home
	// The destination draws importID, and the source exportID, which is 0 in the first request. So a session
	// does not outlast a restart of either side.
	importID, exportID uint64
	// sequence counts the pages that the destination has installed.
	sequence uint64
}

func (h pageHeader) encode() (w codec.Writer) {
	w.PutUint(uint64(h.copyEra))
	w.PutByte(byte(h.home))
	w.PutFixed64(h.importID)
	w.PutFixed64(h.exportID)
	w.PutUint(h.sequence)
	return w
}

func decodePageHeader(r *codec.Reader) pageHeader {
	return pageHeader{copyEra: txn.Era(r.GetUint()), home: txn.Home(r.GetByte()), importID: r.GetFixed64(), exportID: r.GetFixed64(), sequence: r.GetUint()}
}

// A request continues with whether the destination's frontier has passed the switch, whether it needs rows, and in the first one with the
// spans to scan. A reply continues with one of these, and after replyPage with a page.
const (
	// replyUnknown means that the source has no such session.
	replyUnknown byte = iota
	// replyBusy means that the destination must ask again.
	replyBusy
	// replyDeleted means that the source has deleted the rows, so the destination needs a snapshot.
	replyDeleted
	replyPage
)

// stage says how complete the pages of a session are, through one of them.
type stage uint8

const (
	stageScanning stage = iota
	// stageFollowing means that the pages have had every write before the start of this one.
	stageFollowing
	// stageFinal adds that no further write can follow outside page.pendingSpans.
	stageFinal
	// stageComplete adds that the source has finished every transaction below the switch.
	stageComplete
)

type page struct {
	// rows has a nil Row for a key that has been deleted. Of two elements with one key, the later is newer.
	rows  []storage.KeyVersion
	stage stage
	// erasedThrough is the seal through which the rows of all pages so far reflect erasures, or zero if that is unknown.
	erasedThrough txn.Seal
	// These are set from stageFinal on.
	pendingSpans []txn.Span
	deletions    []shard.RelationDeletion
	// These are set at stageComplete.
	digest   uint64
	outcomes []byte
}

func (p *page) encode(public, personal *codec.Writer) {
	codec.PutList(public, p.rows, func(row storage.KeyVersion, w *codec.Writer) {
		w.PutBytes(row.Key)
		row.Position.Encode(w)
		w.PutBytes(row.Row)
		personal.PutBytes(row.Personal)
	})
	public.PutByte(byte(p.stage))
	p.erasedThrough.Encode(public)
	codec.PutList(public, p.pendingSpans, txn.Span.Encode)
	codec.PutList(public, p.deletions, shard.RelationDeletion.Encode)
	public.PutFixed64(p.digest)
	public.PutBytes(p.outcomes)
}

func decodePage(public, personal *codec.Reader, home txn.Home) page {
	return page{
		rows: codec.GetList(public, func(r *codec.Reader) storage.KeyVersion {
			return storage.KeyVersion{Key: txn.DecodeKey(r), Version: storage.Version{Position: txn.DecodePosition(r), Row: r.GetBytes(), Personal: personal.GetBytes()}}
		}),
		stage: stage(public.GetByte()), erasedThrough: txn.DecodeSeal(public), pendingSpans: decodeSpans(public, home),
		deletions: codec.GetList(public, shard.DecodeRelationDeletion), digest: public.GetFixed64(), outcomes: public.GetBytes(),
	}
}

// decodeSpans consumes a list of spans in home. They do not retain the data of r.
func decodeSpans(r *codec.Reader, home txn.Home) []txn.Span {
	return codec.GetList(r, func(r *codec.Reader) txn.Span {
		span := txn.DecodeSpan(r)
		if span.Start.GetHome() != home {
			r.Fail()
		}
		return txn.Span{Start: slices.Clone(span.Start), End: slices.Clone(span.End)}
	})
}
