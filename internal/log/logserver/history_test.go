package logserver

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/log/batchlog"
	"github.com/domicile-db/domicile/internal/log/feed"
)

const canaryPrefix = "canary-of-home-"

func formatCanary(home txn.Home, id txn.ID) []byte {
	return fmt.Appendf(nil, "%s%d-%v", canaryPrefix, home, id)
}

type homedID struct {
	id   txn.ID
	home txn.Home
}

// history checks every delivery on every node against the first delivery of that batch.
type history struct {
	batches map[txn.Stream][][]byte
	tails   map[txn.Stream]batchlog.Tail
	// deliveredAt is the time of the first delivery of each record of each home.
	deliveredAt map[homedID]txn.Time
	// regionSeals is the highest seal of each stream that has been delivered in each region.
	regionSeals map[txn.Home]map[txn.Stream]txn.Seal
}

func newHistory() *history {
	return &history{
		batches: map[txn.Stream][][]byte{}, tails: map[txn.Stream]batchlog.Tail{}, deliveredAt: map[homedID]txn.Time{},
		regionSeals: map[txn.Home]map[txn.Stream]txn.Seal{0: {}, 1: {}, 2: {}, 3: {}, 4: {}, 5: {}},
	}
}

func (h *history) getTail(stream txn.Stream) batchlog.Tail { return h.tails[stream] }

func (h *history) observeDelivery(now txn.Time, region txn.Home, stream txn.Stream, delivery *feed.Delivery) error {
	batch := &delivery.Batch
	h.regionSeals[region][stream] = txn.MaxSeal(h.regionSeals[region][stream], batch.Seal)
	tail := h.tails[stream]
	isNew := batch.Sequence > tail.Sequence
	if !isNew && !bytes.Equal(h.batches[stream][batch.Sequence-1], delivery.Encoded) {
		return fmt.Errorf("batch %d of stream %v differs from its first delivery", batch.Sequence, stream)
	}
	for i, entry := range batch.Entries {
		header, err := txn.DecodeHeader(entry.Record)
		if err != nil {
			return err
		}
		var expectedPersonal []byte
		if originRegion := txn.Home(header.ID.Origin-1) / placement.ZonesPerRegion; originRegion == region {
			expectedPersonal = formatCanary(region, header.ID)
		}
		if region == stream.Home && !bytes.Equal(delivery.Personal[i], expectedPersonal) {
			return fmt.Errorf("record %v has the wrong personal section", header.ID)
		}
		if !isNew {
			continue
		}
		if _, isDuplicate := h.deliveredAt[homedID{header.ID, stream.Home}]; isDuplicate {
			return fmt.Errorf("record %v appears twice in home %d", header.ID, stream.Home)
		}
		if header.IsCrossBorder() && tail.Seal.Covers(header.Position) {
			return fmt.Errorf("fragment %v follows a seal that covers it", header.ID)
		}
		h.deliveredAt[homedID{header.ID, stream.Home}] = now
	}
	if !isNew {
		return nil
	}
	if err := tail.Extend(batch, delivery.Encoded); err != nil {
		return err
	}
	h.batches[stream], h.tails[stream] = append(h.batches[stream], delivery.Encoded), tail
	return nil
}

func TestHistoryDetectsViolations(t *testing.T) {
	local := txn.Record{Header: txn.Header{ID: txn.ID{Origin: 1, Serial: 1}}}
	late := txn.Record{Header: txn.Header{ID: txn.ID{Origin: 4, Serial: 2}, View: 1, Position: txn.Position{Time: 10}}}
	newDelivery := func(sequence, previousHash uint64, record *txn.Record, personal []byte) *feed.Delivery {
		batch := txn.Batch{
			Sequence: sequence, Seal: txn.Seal{Time: txn.Time(10 * sequence)}, PreviousHash: previousHash,
			Entries: []txn.Entry{{Record: record.Encode()}},
		}
		return &feed.Delivery{Batch: batch, Personal: [][]byte{personal}, Encoded: feed.EncodeBatch(&batch, nil).Public}
	}
	canary := formatCanary(0, local.ID)
	first := newDelivery(1, 0, &local, canary)
	hash := batchlog.NewTail(&first.Batch, first.Encoded).Hash
	for expected, second := range map[string]*feed.Delivery{
		"differs from its first delivery": newDelivery(1, 0, &late, nil),
		"wrong personal section":          newDelivery(1, 0, &local, nil),
		"appears twice":                   newDelivery(2, hash, &local, canary),
		"follows a seal that covers it":   newDelivery(2, hash, &late, nil),
		"has forked":                      newDelivery(2, hash+1, &txn.Record{Header: txn.Header{ID: txn.ID{Origin: 4}}}, nil),
	} {
		h := newHistory()
		require.NoError(t, h.observeDelivery(0, 0, txn.Stream{}, first))
		require.ErrorContains(t, h.observeDelivery(0, 0, txn.Stream{}, second), expected)
	}
}
