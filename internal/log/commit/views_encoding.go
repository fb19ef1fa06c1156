package commit

import (
	"bytes"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/txn"
)

// sectionMarker precedes the number of views, which is never 0, once for each section that follows the removals.
// A checkpoint of version 1 has none, and its witnesses are the members. Version 2 has the witnesses, and
// its quorums are 1. Version 3 also has the quorums and reports.
const sectionMarker = 0

func consumeSectionMarker(r *codec.Reader) (isPresent bool) {
	if isPresent = bytes.HasPrefix(r.GetRemaining(), []byte{sectionMarker}); isPresent {
		r.GetByte()
	}
	return isPresent
}

func encodeHomeSet(set txn.HomeSet, w *codec.Writer) { w.PutUint(uint64(set)) }

func decodeHomeSet(r *codec.Reader) txn.HomeSet { return txn.HomeSet(r.GetUint()) }

// Encode appends v, for a checkpoint.
func (v *Views) Encode(w *codec.Writer) {
	w.PutByte(sectionMarker)
	w.PutByte(sectionMarker)
	codec.PutList(w, v.views, func(view viewState, w *codec.Writer) {
		w.PutUint(uint64(view.Number))
		encodeHomeSet(view.Members, w)
		w.PutUint(uint64(view.FirstEra))
		codec.PutList(w, view.fences, func(f fence, w *codec.Writer) {
			w.PutByte(byte(f.home))
			codec.PutList(w, f.partitions, func(p fencePartition, w *codec.Writer) {
				encodeHomeSet(p.unreported, w)
				p.limit.Encode(w)
			})
		})
	})
	codec.PutList(w, v.removals, func(removed removal, w *codec.Writer) {
		w.PutUint(uint64(removed.view))
		codec.PutList(w, removed.reported, encodeHomeSet)
	})
	for _, view := range v.views {
		encodeHomeSet(view.witnesses, w)
		for _, f := range view.fences {
			encodeHomeSet(f.witnesses, w)
		}
	}
	for i := range v.views {
		v.views[i].encodeQuorumSection(w)
	}
}

func (v *viewState) encodeQuorumSection(w *codec.Writer) {
	w.PutByte(byte(v.Quorum))
	for _, f := range v.fences {
		for _, p := range f.partitions {
			codec.PutList(w, p.reports, func(report witnessReport, w *codec.Writer) {
				w.PutByte(byte(report.witness))
				report.first.Encode(w)
				report.highest.Encode(w)
			})
		}
	}
}

func (v *viewState) decodeQuorumSection(r *codec.Reader) {
	if v.Quorum = int(r.GetByte()); v.Quorum == 0 {
		r.Fail()
	}
	for i := range v.fences {
		f := &v.fences[i]
		f.quorum = v.Quorum
		for j := range f.partitions {
			f.partitions[j].reports = codec.GetList(r, func(r *codec.Reader) witnessReport {
				return witnessReport{witness: txn.Home(r.GetByte()), first: txn.DecodeSeal(r), highest: txn.DecodeSeal(r)}
			})
		}
	}
}

// DecodeViews consumes what Encode appended.
func DecodeViews(r *codec.Reader) *Views {
	getWitnesses := func(members txn.HomeSet) txn.HomeSet { return members }
	if consumeSectionMarker(r) {
		getWitnesses = func(txn.HomeSet) txn.HomeSet { return decodeHomeSet(r) }
	}
	hasQuorumSection := consumeSectionMarker(r)
	decodeFence := func(r *codec.Reader) fence {
		return fence{home: txn.Home(r.GetByte()), quorum: 1, partitions: codec.GetList(r, func(r *codec.Reader) fencePartition {
			return fencePartition{unreported: decodeHomeSet(r), limit: txn.DecodeSeal(r)}
		})}
	}
	v := &Views{
		views: codec.GetList(r, func(r *codec.Reader) viewState {
			view := View{Number: txn.ViewNumber(r.GetUint()), Members: decodeHomeSet(r), FirstEra: txn.Era(r.GetUint()), Quorum: 1}
			return viewState{View: view, fences: codec.GetList(r, decodeFence)}
		}),
		removals: codec.GetList(r, func(r *codec.Reader) removal {
			return removal{view: txn.ViewNumber(r.GetUint()), reported: codec.GetList(r, decodeHomeSet)}
		}),
	}
	for i := range v.views {
		view := &v.views[i]
		view.witnesses = getWitnesses(view.Members)
		for j, f := range view.fences {
			view.fences[j].witnesses = getWitnesses(view.Members.Without(f.home))
		}
	}
	if hasQuorumSection {
		for i := range v.views {
			v.views[i].decodeQuorumSection(r)
		}
	}
	if len(v.views) == 0 {
		r.Fail()
	}
	return v
}
