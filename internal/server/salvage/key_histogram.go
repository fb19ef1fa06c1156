package salvage

import "github.com/domicile-db/domicile/internal/sql/catalog"

const (
	// histogramBinCount bounds the memory. A gap within one bin is ignored, and the last bin has all further keys.
	histogramBinCount = 1 << 16
	// The keys beyond sufficientGap free values may be the range of another source, which the sequence must not enter.
	sufficientGap = 1 << 16
)

// keyHistogram has the keys that a sequence can draw between its counter and its limit. An offset counts increments from the counter.
type keyHistogram struct {
	// lastValue and isCalled are the counter, as arguments of setval.
	lastValue int64
	isCalled  bool
	increment int64
	maxOffset uint64
	// bins is nil until it has a key.
	bins []keyBin
}

type keyBin struct {
	hasKey               bool
	minOffset, maxOffset uint64
}

func newKeyHistogram(sequence *catalog.Sequence, lastValue int64, isCalled bool) *keyHistogram {
	h, limit := &keyHistogram{lastValue: lastValue, isCalled: isCalled, increment: sequence.Increment}, max(sequence.Max, lastValue)
	if sequence.Increment < 0 {
		limit = min(sequence.Min, lastValue)
	}
	h.maxOffset, _ = h.measureOffset(limit)
	return h
}

// measureOffset takes a key that does not precede the counter.
func (h *keyHistogram) measureOffset(key int64) (offset uint64, isDrawable bool) {
	distance, stride := uint64(key-h.lastValue), uint64(h.increment)
	if h.increment < 0 {
		distance, stride = -distance, -stride
	}
	return distance / stride, distance%stride == 0
}

// isPastCounter is also true beyond the limit.
func (h *keyHistogram) isPastCounter(key int64) bool {
	if key == h.lastValue {
		return !h.isCalled
	}
	return (key > h.lastValue) == (h.increment > 0)
}

func (h *keyHistogram) addKey(key int64) {
	offset, isDrawable := h.measureOffset(key)
	if !h.isPastCounter(key) || !isDrawable || offset > h.maxOffset {
		return
	} else if h.bins == nil {
		h.bins = make([]keyBin, histogramBinCount)
	}
	binWidth := min(h.maxOffset/histogramBinCount+1, sufficientGap)
	if bin := &h.bins[min(offset/binWidth, histogramBinCount-1)]; bin.hasKey {
		bin.minOffset, bin.maxOffset = min(bin.minOffset, offset), max(bin.maxOffset, offset)
	} else {
		*bin = keyBin{true, offset, offset}
	}
}

func (h *keyHistogram) convertOffset(offset uint64) int64 {
	return h.lastValue + int64(offset)*h.increment
}

func (h *keyHistogram) findLastKey() (key int64, exists bool) {
	for _, bin := range h.bins {
		if bin.hasKey {
			key, exists = h.convertOffset(bin.maxOffset), true
		}
	}
	return key, exists
}

// findGap returns the key before the first sufficientGap, or else before the last of the longest gaps. It returns false if that gap follows the counter.
func (h *keyHistogram) findGap() (key int64, exists bool) {
	var longestCount uint64
	var previous keyBin
	// endGap takes the last free offset.
	endGap := func(endOffset uint64) {
		if count := endOffset - previous.maxOffset; count >= longestCount && longestCount < sufficientGap {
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
