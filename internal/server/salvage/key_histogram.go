package salvage

import "github.com/domicile-db/domicile/internal/sql/catalog"

// histogramBinCount bounds the memory. A gap within one bin is ignored.
const histogramBinCount = 1 << 16

// keyHistogram has the keys between the counter of a sequence and its limit, as offsets from the counter.
type keyHistogram struct {
	// lastValue and isCalled are the counter, as arguments of setval.
	lastValue int64
	isCalled  bool
	// direction is the sign of the increment.
	direction int64
	maxOffset uint64
	// bins is nil until it has a key.
	bins []keyBin
}

type keyBin struct {
	hasKey               bool
	minOffset, maxOffset uint64
}

func newKeyHistogram(sequence *catalog.Sequence, lastValue int64, isCalled bool) *keyHistogram {
	if sequence.Increment < 0 {
		return &keyHistogram{lastValue: lastValue, isCalled: isCalled, direction: -1, maxOffset: uint64(lastValue - sequence.Min)}
	}
	return &keyHistogram{lastValue: lastValue, isCalled: isCalled, direction: 1, maxOffset: uint64(sequence.Max - lastValue)}
}

// isPastCounter is also true beyond the limit.
func (h *keyHistogram) isPastCounter(key int64) bool {
	if key == h.lastValue {
		return !h.isCalled
	}
	return (key > h.lastValue) == (h.direction > 0)
}

func (h *keyHistogram) addKey(key int64) {
	offset := uint64((key - h.lastValue) * h.direction)
	if !h.isPastCounter(key) || offset > h.maxOffset {
		return
	} else if h.bins == nil {
		h.bins = make([]keyBin, histogramBinCount)
	}
	if bin := &h.bins[offset/(h.maxOffset/histogramBinCount+1)]; bin.hasKey {
		bin.minOffset, bin.maxOffset = min(bin.minOffset, offset), max(bin.maxOffset, offset)
	} else {
		*bin = keyBin{true, offset, offset}
	}
}

func (h *keyHistogram) convertOffset(offset uint64) int64 {
	return h.lastValue + int64(offset)*h.direction
}

func (h *keyHistogram) findLastKey() (key int64, exists bool) {
	for _, bin := range h.bins {
		if bin.hasKey {
			key, exists = h.convertOffset(bin.maxOffset), true
		}
	}
	return key, exists
}

// findLongestGap returns the last key that the most free values follow, or false if more follow the counter.
func (h *keyHistogram) findLongestGap() (key int64, exists bool) {
	var longestCount uint64
	var previous keyBin
	// endGap takes the last free offset.
	endGap := func(endOffset uint64) {
		if count := endOffset - previous.maxOffset; count >= longestCount {
			longestCount, key, exists = count, h.convertOffset(previous.maxOffset), previous.hasKey
		}
	}
	for _, bin := range h.bins {
		if bin.hasKey {
			endGap(max(bin.minOffset, 1) - 1)
			previous = bin
		}
	}
	endGap(h.maxOffset)
	return key, exists
}
