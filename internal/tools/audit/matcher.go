package audit

import (
	"encoding/binary"
	"fmt"
	"slices"
)

// MinCanaryBytes is the length of the shortest canary. A shorter one would occur in any file by chance.
const MinCanaryBytes = 4

const filterBits = 20

// matcher finds any of a set of byte strings, in time that does not depend on their number.
type matcher struct {
	// indexes maps each canary to its indexes in the caller's list.
	indexes map[string][]int
	// lengths is distinct and ascending.
	lengths []int
	// filter has the bit of the first MinCanaryBytes of each canary.
	filter [1 << filterBits / 64]uint64
}

func hashPrefix(data []byte) uint32 {
	return binary.LittleEndian.Uint32(data) * 0x9e3779b1 >> (32 - filterBits)
}

func newMatcher(canaries []string) (*matcher, error) {
	m := &matcher{indexes: map[string][]int{}}
	for index, canary := range canaries {
		if len(canary) < MinCanaryBytes {
			return nil, fmt.Errorf("canary %d has %d bytes, expected at least %d", index+1, len(canary), MinCanaryBytes)
		}
		m.indexes[canary], m.lengths = append(m.indexes[canary], index), append(m.lengths, len(canary))
		hash := hashPrefix([]byte(canary))
		m.filter[hash/64] |= 1 << (hash % 64)
	}
	slices.Sort(m.lengths)
	m.lengths = slices.Compact(m.lengths)
	return m, nil
}

func (m *matcher) getMaxLength() int { return slices.Max(append(slices.Clip(m.lengths), 0)) }

// findAll calls report with the index of each canary in data, once for each occurrence.
func (m *matcher) findAll(data []byte, report func(index int)) {
	for ; len(data) >= MinCanaryBytes; data = data[1:] {
		if hash := hashPrefix(data); m.filter[hash/64]&(1<<(hash%64)) == 0 {
			continue
		}
		for _, length := range m.lengths {
			if length > len(data) {
				break
			}
			for _, index := range m.indexes[string(data[:length])] {
				report(index)
			}
		}
	}
}
