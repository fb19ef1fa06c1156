package raftlog

import (
	"errors"
	"fmt"
	"slices"
)

// recoverSegments rebuilds the logs from the files and deletes the files that they do not need.
func (s *Store) recoverSegments() error {
	if err := s.loadDiscardMarker(); err != nil {
		return err
	}
	number, frames, err := s.readNewestSegment()
	if err != nil {
		return err
	}
	if len(frames) > 0 {
		if err := s.replayFromCheckpoint(number, frames); err != nil {
			return err
		}
	}
	s.discardedSegment = min(s.discardedSegment, uint32(s.getEndPosition().segment))
	if err := s.verifyPersonalSections(); err != nil {
		return err
	}
	return errors.Join(
		s.personal.removeScrubbedFile(),
		s.removeUnusedFiles(&s.personal, func(g *segment) int { return g.personal.length }),
		s.removeUnusedFiles(&s.public, func(g *segment) int { return g.public.length }))
}

// readNewestSegment returns the frames of the complete Jobs of the newest segment that has any. It
// makes them durable, and returns none for a new store.
func (s *Store) readNewestSegment() (uint32, []publicFrame, error) {
	numbers, err := s.public.listSegments()
	if err != nil || len(numbers) == 0 {
		return 0, nil, err
	}
	number := numbers[len(numbers)-1]
	// The last Job may be complete in the page cache but not on disk. Every earlier one is durable.
	if err := errors.Join(s.public.rewriteSegment(number), s.personal.rewriteSegment(number)); err != nil {
		return 0, nil, err
	}
	frames, err := s.readCompleteJobs(number)
	if err != nil || len(frames) > 0 || number == 1 {
		return number, frames, err
	}
	// The Job that started this segment did not finish, so it has not deleted the previous one.
	number--
	if frames, err = s.readCompleteJobs(number); err == nil && len(frames) == 0 {
		err = s.public.newCorruptionError(number, fileHeaderBytes)
	}
	return number, frames, err
}

// readFrames returns a public file's contents, its leading valid frames, and where they end.
func (s *Store) readFrames(number uint32) (data []byte, frames []publicFrame, endOffset int, err error) {
	if data, err = s.public.readSegment(number); err != nil {
		return nil, nil, 0, err
	}
	if err := checkFileVersion(data); err != nil {
		return nil, nil, 0, fmt.Errorf("file %s: %w", s.public.getSegmentPath(number), err)
	}
	for endOffset = fileHeaderBytes; endOffset < len(data); {
		payload, isValid := parseFrame(data[endOffset:], number, endOffset)
		if !isValid {
			break
		}
		frame, err := decodePublicFrame(payload, number, endOffset)
		if err != nil {
			return nil, nil, 0, s.public.newCorruptionError(number, endOffset)
		}
		frames, endOffset = append(frames, frame), frame.endOffset
	}
	return data, frames, endOffset, nil
}

// readCompleteJobs reads a segment that may end in an incomplete Job, and leaves that Job out.
func (s *Store) readCompleteJobs(number uint32) ([]publicFrame, error) {
	data, frames, endOffset, err := s.readFrames(number)
	if err != nil {
		return nil, err
	}
	// A frame is written only after the one before it is durable, so a later frame proves that the
	// invalid one was not torn by a crash.
	hasTornFrame := false
	for offset := endOffset; offset < len(data); offset++ {
		hasTornFrame = hasTornFrame || data[offset] != 0
		if _, isValid := parseFrame(data[offset:], number, offset); isValid {
			return nil, s.public.newCorruptionError(number, endOffset)
		}
	}
	if hasTornFrame || len(frames) == 0 {
		return frames, nil
	}
	for _, update := range frames[len(frames)-1].updates {
		for i := range update.records {
			if _, _, err := s.readPersonalFrame(&update.records[i]); errors.Is(err, ErrCorrupt) {
				return frames[:len(frames)-1], nil
			} else if err != nil {
				return nil, err
			}
		}
	}
	return frames, nil
}

// replayFromCheckpoint replays the segments that the newest one lists, and then the newest one.
func (s *Store) replayFromCheckpoint(newestNumber uint32, newestFrames []publicFrame) error {
	newest := &newestFrames[0].checkpoint
	var groups []GroupID
	for _, item := range newest.snapshots {
		groups = append(groups, item.group)
	}
	if newest.node != s.config.Self || !s.adoptGroups(groups) {
		return fmt.Errorf("the files belong to node %d with groups %#x, but this is node %d with groups %#x",
			newest.node, groups, s.config.Self, s.config.Groups)
	}
	s.discardedSegment = max(s.discardedSegment, newest.discardedSegment)
	for _, item := range newest.snapshots {
		log := s.logs[s.findLog(item.group)]
		log.snapshot, log.purgedIndex, log.firstSegment = item.snapshot, item.purgedIndex, item.firstSegment
		log.attachmentSegment = item.attachmentSegment
	}
	for _, extent := range newest.segments {
		_, frames, endOffset, err := s.readFrames(extent.number)
		if err != nil {
			return err
		}
		if endOffset < extent.length {
			return s.public.newCorruptionError(extent.number, endOffset)
		}
		frames = slices.DeleteFunc(frames, func(frame publicFrame) bool { return frame.endOffset > extent.length })
		if err := s.replaySegment(extent.number, frames); err != nil {
			return err
		}
	}
	return s.replaySegment(newestNumber, newestFrames)
}

func (s *Store) replaySegment(number uint32, frames []publicFrame) error {
	replayed := s.addSegment(number)
	for _, frame := range frames {
		if frame.offset == fileHeaderBytes {
			if err := s.restoreAttachments(number, &frame.checkpoint); err != nil {
				return err
			}
		}
		for _, record := range frame.promises {
			s.RecordPromise(record.node, record.group, record.promise)
		}
		for _, update := range frame.updates {
			logIndex := s.findLog(update.group)
			if logIndex >= 0 && number < s.logs[logIndex].firstSegment {
				continue
			}
			if logIndex < 0 || update.firstIndex > s.logs[logIndex].getLastIndex()+1 {
				return s.public.newCorruptionError(number, frame.offset)
			}
			log := s.logs[logIndex]
			log.removeSuffix(max(update.firstIndex, log.snapshot.Index+1))
			for i, record := range update.records {
				index := update.firstIndex + uint64(i)
				replayed.noteEntry(logIndex, index, &record)
				if index > log.snapshot.Index {
					log.records = append(log.records, record)
				}
			}
			log.state, log.unwrittenIndex = update.state, log.getLastIndex()+1
		}
		replayed.public.length = frame.endOffset
	}
	return nil
}

// verifyPersonalSections reads the personal section of every entry that is not purged, and sets the
// length of each personal file that holds one.
func (s *Store) verifyPersonalSections() error {
	segmentsByNumber := make(map[uint32]*segment, len(s.segments))
	for _, recovered := range s.segments {
		segmentsByNumber[recovered.number] = recovered
	}
	for _, log := range s.logs {
		for i := range log.records {
			if !log.needsPersonal(log.snapshot.Index + 1 + uint64(i)) {
				continue
			}
			record := &log.records[i]
			if err := s.verifyPersonalFrame(record, &segmentsByNumber[record.segment].personal); err != nil {
				return err
			}
		}
	}
	return nil
}

func (s *Store) verifyPersonalFrame(record *entryRecord, file *segmentFile) error {
	payload, isPlain, err := s.readPersonalFrame(record)
	if payload == nil {
		return err
	}
	file.length, file.isPlain = max(file.length, int(record.personalOffset)+frameHeaderBytes+len(payload)), isPlain
	if isPlain {
		s.firstEncryptedSegment = max(s.firstEncryptedSegment, record.segment+1)
	} else if !s.config.OmitsPersonal {
		_, err = s.decryptFrame(payload, record.segment, int(record.personalOffset))
	}
	return err
}

// removeUnusedFiles deletes the files of d that belong to no segment or whose length is 0 in theirs.
func (s *Store) removeUnusedFiles(d *directory, getLength func(*segment) int) error {
	numbers, err := d.listSegments()
	if err != nil {
		return err
	}
	isUsed := make(map[uint32]bool, len(s.segments))
	for _, recovered := range s.segments {
		isUsed[recovered.number] = getLength(recovered) > 0
	}
	return d.removeSegments(slices.DeleteFunc(numbers, func(number uint32) bool { return isUsed[number] }))
}
