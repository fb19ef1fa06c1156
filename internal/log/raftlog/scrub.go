package raftlog

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/domicile-db/domicile/internal/base/filesync"
)

// scrubbedFileSuffix follows the segment number in the name of the next version of a personal file, until it is durable. Open deletes it.
const scrubbedFileSuffix = "scrubbed.tmp"

// Scrubber returns the personal section that an entry should have. It must not be empty, or longer than the entry's.
type Scrubber func(Entry) ([]byte, error)

// ListPersonalFiles returns the numbers of the segments that have a personal file.
func (s *Store) ListPersonalFiles() (numbers []uint32) {
	for _, retained := range s.segments {
		if retained.personal.length > 0 {
			numbers = append(numbers, retained.number)
		}
	}
	return numbers
}

// ScrubPersonalFile atomically replaces the sections in the file of segment number with the results of scrub. Each
// frame keeps its offset, so no public file changes. If Jobs still write to the file, it only ends that segment,
// and the caller must repeat the call later.
func (s *Store) ScrubPersonalFile(number uint32, scrub Scrubber) error {
	index := slices.IndexFunc(s.segments, func(g *segment) bool { return g.number == number && g.personal.length > 0 })
	if index < 0 {
		return nil
	}
	sections, isChanged, err := s.scrubSections(s.segments[index], scrub)
	if err != nil || !isChanged {
		return err
	}
	if index == len(s.segments)-1 {
		s.needsJob, s.needsCheckpoint = true, true
		return nil
	}
	data, err := s.personal.readSegment(number)
	if err != nil {
		return err
	}
	scrubbed, cipher := make([]byte, len(data)), s.config.Cipher
	if s.segments[index].personal.isPlain {
		cipher = nil
	}
	copy(scrubbed, appendPersonalFileHeader(nil, cipher))
	for offset, section := range sections {
		copy(scrubbed[offset:], appendPersonalFrame(nil, cipher, section, number, offset))
	}
	return s.personal.replaceSegment(number, scrubbed)
}

// scrubSections returns the new section of each frame of the personal file of g, by offset.
func (s *Store) scrubSections(g *segment, scrub Scrubber) (sections map[int][]byte, isChanged bool, err error) {
	sections, isActive := map[int][]byte{}, g == s.segments[len(s.segments)-1]
	for logIndex, log := range s.logs {
		for index := min(g.personal.highestIndexes[logIndex], log.getLastIndex()); log.needsPersonal(index); index-- {
			record := log.getRecord(index)
			if index >= log.unwrittenIndex || record.segment > g.number || record.segment == g.number && record.personalOffset == 0 {
				continue
			} else if record.segment < g.number {
				break
			}
			stored, err := log.readEntry(index)
			if err != nil {
				return nil, false, err
			}
			entry := splitEntry(stored)
			if !isActive {
				// A cached entry still has the values that an earlier call removed from the file.
				entry.Personal, err = s.readPersonal(record)
			}
			if err != nil {
				return nil, false, err
			}
			section, err := scrub(entry)
			if err != nil {
				return nil, false, err
			}
			if len(section) == 0 || len(section) > len(entry.Personal) {
				return nil, false, errors.New("a scrubbed personal section is empty or has grown")
			}
			sections[int(record.personalOffset)], isChanged = section, isChanged || !bytes.Equal(section, entry.Personal)
		}
	}
	if isActive {
		return sections, isChanged, nil
	}
	// The other frames are of purged or replaced entries. A crash can bring those back, so they become markers.
	data, err := s.personal.readSegment(g.number)
	for offset := fileHeaderBytes; offset < len(data); offset++ {
		if payload, isValid := parseFrame(data[offset:], computeFrameSeed(g.number, g.personal.isPlain), offset); isValid {
			if sections[offset] == nil {
				sections[offset], isChanged = []byte(purgedSection), isChanged || !s.isPurgedFrame(g, payload, offset)
			}
			offset += frameHeaderBytes + len(payload) - 1
		}
	}
	return sections, isChanged, err
}

func (s *Store) isPurgedFrame(g *segment, payload []byte, offset int) bool {
	if g.personal.isPlain {
		return IsPurged(payload)
	}
	section, err := s.decryptFrame(payload, g.number, offset)
	return err == nil && IsPurged(section)
}

func (d *directory) replaceSegment(number uint32, data []byte) error {
	path := d.fs.PathJoin(d.path, fmt.Sprintf("%d.%s", number, scrubbedFileSuffix))
	file, err := d.fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	err = errors.Join(err, file.Sync(), file.Close(), closeFile(&d.reader))
	if err == nil {
		err = d.fs.Rename(path, d.getSegmentPath(number))
	}
	return errors.Join(err, d.removeScrubbedFile())
}

func (d *directory) removeScrubbedFile() error {
	names, err := d.fs.List(d.path)
	for _, name := range names {
		if strings.HasSuffix(name, scrubbedFileSuffix) {
			err = errors.Join(err, d.fs.Remove(d.fs.PathJoin(d.path, name)))
		}
	}
	return errors.Join(err, filesync.SyncDirectory(d.fs, d.path))
}
