package commit

import (
	"bytes"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/txn"
)

// witnessesMarker starts an encoding that holds the witnesses. That of a version 1 checkpoint starts with the
// number of views, which is never 0, and its witnesses are the members.
const witnessesMarker = 0

func encodeHomeSet(set txn.HomeSet, w *codec.Writer) { w.PutUint(uint64(set)) }

func decodeHomeSet(r *codec.Reader) txn.HomeSet { return txn.HomeSet(r.GetUint()) }

// Encode appends v, for a checkpoint.
func (v *Views) Encode(w *codec.Writer) {
	w.PutByte(witnessesMarker)
	codec.PutList(w, v.views, func(view viewState, w *codec.Writer) {
		w.PutUint(uint64(view.Number))
		encodeHomeSet(view.Members, w)
		w.PutUint(uint64(view.FirstEra))
		codec.PutList(w, view.fences, func(f fence, w *codec.Writer) {
			w.PutByte(byte(f.home))
			codec.PutList(w, f.partitions, func(p fencePartition, w *codec.Writer) {
				encodeHomeSet(p.unreported, w)
				p.highest.Encode(w)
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
}

// DecodeViews consumes what Encode appended.
func DecodeViews(r *codec.Reader) *Views {
	getWitnesses := func(members txn.HomeSet) txn.HomeSet { return members }
	if bytes.HasPrefix(r.GetRemaining(), []byte{witnessesMarker}) {
		r.GetByte()
		getWitnesses = func(txn.HomeSet) txn.HomeSet { return decodeHomeSet(r) }
	}
	decodeFence := func(r *codec.Reader) fence {
		return fence{home: txn.Home(r.GetByte()), partitions: codec.GetList(r, func(r *codec.Reader) fencePartition {
			return fencePartition{unreported: decodeHomeSet(r), highest: txn.DecodeSeal(r)}
		})}
	}
	v := &Views{
		views: codec.GetList(r, func(r *codec.Reader) viewState {
			view := View{Number: txn.ViewNumber(r.GetUint()), Members: decodeHomeSet(r), FirstEra: txn.Era(r.GetUint())}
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
	if len(v.views) == 0 {
		r.Fail()
	}
	return v
}
