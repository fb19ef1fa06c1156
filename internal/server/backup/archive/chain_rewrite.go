package archive

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"strconv"
	"strings"

	"github.com/domicile-db/domicile/internal/server/backup/volume"
)

// From cluster version 5, the segment of an Increment may be replaced. A writer creates the next version exclusively, and the highest
// one is valid. Version 0 has the name and the checksum that the Increment lists.

const (
	versionSeparator = "_"
	// maxVersionReadCount bounds the attempts to read a segment that writers keep replacing.
	maxVersionReadCount = 5
)

// parseVersion returns false unless name is a version of segment, or the temporary file of one.
func parseVersion(segment Segment, name string) (version int, isTemporary, isVersion bool) {
	name, _, isTemporary = strings.Cut(name, volume.TemporarySeparator)
	base, digits, _ := strings.Cut(name, versionSeparator)
	version, _ = strconv.Atoi(digits) // version 0 has none
	return version, isTemporary, base == path.Base(segment.Name)
}

func findHighestVersion(segment Segment, names []string) (highest int) {
	for _, name := range names {
		if version, isTemporary, isVersion := parseVersion(segment, name); isVersion && !isTemporary {
			highest = max(highest, version)
		}
	}
	return highest
}

func formatVersionName(segment Segment, version int) string {
	return fmt.Sprint(segment.Name, versionSeparator, version)
}

// ReadChanges returns the changes of increment. Those of one home are in order. A change may be repeated with other values.
func (c Chain) ReadChanges(increment Increment) ([]Row, error) {
	if increment.Segment.Name == "" {
		return nil, nil
	}
	changes, err := c.backup.ReadSegment(increment.Segment)
	for i := 0; i < maxVersionReadCount && errors.Is(err, fs.ErrNotExist); i++ {
		changes, _, err = c.ReadHighestVersion(increment)
	}
	return changes, err
}

// ReadHighestVersion is ReadChanges for the caller of ReplaceChanges. increment must have a segment.
func (c Chain) ReadHighestVersion(increment Increment) (changes []Row, version int, _ error) {
	names, err := c.backup.root.ListNames(path.Dir(increment.Segment.Name))
	if version = findHighestVersion(increment.Segment, names); err != nil {
		return nil, 0, err
	} else if version == 0 {
		changes, err = c.backup.ReadSegment(increment.Segment)
		return changes, 0, err
	}
	name := formatVersionName(increment.Segment, version)
	err = c.backup.useFile(name, func(r *fileReader) error {
		err := c.backup.visitBlocks(r, name, func(_ int64, next *block) error {
			changes = append(changes, next.rows...)
			return nil
		})
		if err == nil && (r.offset != r.size || int64(len(changes)) < increment.Segment.RowCount) {
			return ErrCorrupt
		}
		return err
	})
	return changes, version, err
}

// ReplaceChanges writes the successor of version. It fails with fs.ErrExist if another writer has.
func (c Chain) ReplaceChanges(increment Increment, version int, changes []Row) error {
	builder := c.backup.newSegmentBuilder(formatVersionName(increment.Segment, version+1), c.start)
	for _, change := range changes {
		builder.Add(change)
	}
	return c.backup.root.CreateFile(builder.finishSegment().Name, builder.file.data)
}

// DeleteObsoleteSegments leaves only the highest version of the segment of each increment through lastNumber. It also deletes the
// segments of the writers that have lost a collision.
func (c Chain) DeleteObsoleteSegments(lastNumber uint64) error {
	for start := uint64(0); start <= lastNumber; start += incrementsPerDirectory {
		directory := path.Dir(c.formatName(start))
		names, err := c.backup.root.ListNames(directory)
		namesByNumber := map[uint64][]string{}
		for _, name := range names {
			digits, _, isSegment := strings.Cut(name, "-")
			if number, err := strconv.ParseUint(digits, 10, 64); isSegment && err == nil && number <= lastNumber {
				namesByNumber[number] = append(namesByNumber[number], name)
			}
		}
		// The writer of a highest version may have stopped before its sync.
		err = cmp.Or(err, c.backup.root.SyncDirectory(directory))
		for number, names := range namesByNumber {
			if err == nil {
				err = c.deleteObsoleteVersions(number, names)
			}
		}
		if err = cmp.Or(err, c.backup.root.SyncDirectory(directory)); err != nil {
			return err
		}
	}
	return nil
}

func (c Chain) deleteObsoleteVersions(number uint64, names []string) error {
	increment, err := c.ReadIncrement(number)
	highest := findHighestVersion(increment.Segment, names)
	for i := 0; i < len(names) && err == nil; i++ {
		if version, isTemporary, isVersion := parseVersion(increment.Segment, names[i]); !isVersion || version < highest || isTemporary && version == highest {
			err = c.backup.root.RemoveFile(path.Join(path.Dir(c.formatName(number)), names[i]))
		}
	}
	return err
}

// note is the description of its file, which must be a JSON object.
type note struct{ Content any }

func (c Chain) formatNoteName(name string) string {
	return path.Join(path.Dir(c.formatName(0)), "note-"+name)
}

// WriteNote stores a fact about c under name, unless c has that note. Every writer of one name must pass the same content.
func (c Chain) WriteNote(name string, content any) error {
	if err := c.backup.root.CreateFile(c.formatNoteName(name), newFileBuilder(note{content}).data); !errors.Is(err, fs.ErrExist) {
		return err
	}
	return nil
}

// HasNote also reports a note whose content is damaged.
func (c Chain) HasNote(name string) (bool, error) {
	_, err := c.backup.root.ReadInfo(c.formatNoteName(name))
	return err == nil, ignoreAbsence(err)
}

// ReadNote decodes the content of WriteNote into the pointer content.
func (c Chain) ReadNote(name string, content any) (exists bool, _ error) {
	err := c.backup.readDescription(c.formatNoteName(name), &note{content})
	return err == nil, ignoreAbsence(err)
}
