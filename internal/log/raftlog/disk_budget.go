package raftlog

import "slices"

// FindExcessIndexes returns, for each of Config.Groups, the entry through which it must be truncated for the public files to take
// at most half of the space that other files leave on their disk. So they never fill it, even if several stores share it.
// All are 0 if the files take less, or if the file system does not report its free space.
func (s *Store) FindExcessIndexes() []uint64 {
	indexes := make([]uint64, len(s.logs))
	usage, err := s.config.FS.GetDiskUsage(s.public.path)
	if err != nil {
		return indexes
	}
	remainingBytes := (s.GetStatus().PublicBytes + int64(usage.AvailBytes)) / 2
	for _, retained := range slices.Backward(s.segments) {
		if remainingBytes -= int64(retained.public.length); remainingBytes >= 0 {
			continue
		}
		for i, index := range retained.public.highestIndexes {
			indexes[i] = max(indexes[i], index)
		}
	}
	return indexes
}
