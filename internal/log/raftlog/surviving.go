package raftlog

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
)

// SurvivingLog is the entries of one group that a possibly damaged directory holds. Their indexes ascend, and may have gaps.
type SurvivingLog struct {
	Group GroupID

	store       *Store
	entries     []indexedRecord
	commitIndex uint64
}

type indexedRecord struct {
	entryRecord
	index uint64
}

// ScanSurvivingLogs calls visit for the logs in config.Directory, and for those that were set aside as corrupt. Unlike Open it
// changes no file, and continues after damage. It returns the paths of the public files with damage before their last frame.
func ScanSurvivingLogs(config Config, visit func(*SurvivingLog) error) (damagedPaths []string, _ error) {
	publicPaths, publicErr := listDirectoryVersions(config.FS, config.Directory, PublicDirectory)
	personalPaths, err := listDirectoryVersions(config.FS, config.Directory, PersonalDirectory)
	err = errors.Join(publicErr, err)
	for _, suffix := range slices.Sorted(maps.Keys(publicPaths)) {
		if err != nil {
			break
		}
		reader := survivingLogReader{logs: map[GroupID]*SurvivingLog{}, store: &Store{
			config:   config,
			public:   directory{fs: config.FS, path: publicPaths[suffix]},
			personal: directory{fs: config.FS, path: cmp.Or(personalPaths[suffix], config.FS.PathJoin(config.Directory, PersonalDirectory+suffix))},
		}}
		err = errors.Join(reader.visitLogs(visit), reader.store.Close())
		damagedPaths = append(damagedPaths, slices.Compact(reader.damagedPaths)...)
	}
	return damagedPaths, err
}

type survivingLogReader struct {
	store        *Store
	logs         map[GroupID]*SurvivingLog
	damagedPaths []string
}

func (r *survivingLogReader) visitLogs(visit func(*SurvivingLog) error) error {
	numbers, err := r.store.public.listSegments()
	for i := 0; i < len(numbers) && err == nil; i++ {
		err = r.readSegment(numbers[i])
	}
	for _, group := range slices.Sorted(maps.Keys(r.logs)) {
		if err == nil {
			err = visit(r.logs[group])
		}
	}
	return err
}

func (r *survivingLogReader) readSegment(number uint32) error {
	path := r.store.public.getSegmentPath(number)
	data, err := r.store.public.readSegment(number)
	if errors.Is(err, fs.ErrPermission) {
		return err
	} else if err != nil {
		r.damagedPaths = append(r.damagedPaths, path)
	}
	if err := checkFileVersion(data); err != nil {
		return fmt.Errorf("file %s: %w", path, err)
	}
	for offset, expectedOffset := fileHeaderBytes, fileHeaderBytes; offset < len(data); offset = max(offset+1, expectedOffset) {
		payload, isValid := parseFrame(data[offset:], number, offset)
		if !isValid {
			continue
		}
		frame, err := decodePublicFrame(payload, number, offset)
		if err != nil || offset != expectedOffset {
			r.damagedPaths = append(r.damagedPaths, path)
		}
		if expectedOffset = frame.endOffset; err == nil {
			r.applyFrame(&frame)
		}
	}
	return nil
}

func (r *survivingLogReader) applyFrame(frame *publicFrame) {
	for _, item := range frame.checkpoint.snapshots {
		// A snapshot from the leader replaces the entries that had not committed.
		if log := r.logs[item.group]; log != nil && item.snapshot.Index > log.commitIndex &&
			!slices.ContainsFunc(log.entries, func(e indexedRecord) bool { return e.index == item.snapshot.Index && e.term == item.snapshot.Term }) {
			log.removeSuffix(log.commitIndex + 1)
		}
	}
	for _, update := range frame.updates {
		log := r.logs[update.group]
		if log == nil {
			log = &SurvivingLog{Group: update.group, store: r.store}
			r.logs[update.group] = log
		}
		log.removeSuffix(update.firstIndex)
		// A lost frame may have replaced the entries that had not committed, unless they are of the current term.
		if last := len(log.entries) - 1; last >= 0 && log.entries[last].index+1 < update.firstIndex && log.entries[last].term != update.state.term {
			log.removeSuffix(log.commitIndex + 1)
		}
		for i, record := range update.records {
			log.entries = append(log.entries, indexedRecord{record, update.firstIndex + uint64(i)})
		}
		log.commitIndex = max(log.commitIndex, update.state.commit)
	}
}

func (l *SurvivingLog) removeSuffix(firstIndex uint64) {
	for len(l.entries) > 0 && l.entries[len(l.entries)-1].index >= firstIndex {
		l.entries = l.entries[:len(l.entries)-1]
	}
}

// ScanEntries calls visit for each entry, committed or not. Entry.Personal is nil if it is purged, damaged or under another key.
func (l *SurvivingLog) ScanEntries(visit func(Entry) error) error {
	for i := range l.entries {
		record := &l.entries[i]
		entry := Entry{Index: record.index, Term: record.term, Public: make([]byte, record.publicLength)}
		if err := l.store.public.readAt(record.segment, int(record.publicOffset), entry.Public); err != nil {
			return err
		}
		if !l.store.config.OmitsPersonal {
			if section, err := l.store.readPersonal(&record.entryRecord); err == nil && !IsPurged(section) {
				entry.Personal = section
			}
		}
		if err := visit(entry); err != nil {
			return err
		}
	}
	return nil
}
