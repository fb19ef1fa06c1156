package archive

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"
	"strconv"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/changelog"
	"github.com/domicile-db/domicile/internal/sql/catalog"
)

const (
	chainPrefix = "changes-"
	// incrementsPerDirectory keeps the listings short that find the end of a Chain.
	incrementsPerDirectory = 1000
)

// Increment describes the changes of one home in (After, Through]. That of a region's own home also has the changes of home
// Global in the eras that it enters.
type Increment struct {
	BackupID string
	Home     txn.Home
	// Number is 0 for the start of a Chain, which has no file.
	Number         uint64
	After, Through changelog.Cursor
	// Time is the last that Through has reached. MaxTime is the highest of any change in the Chain so far.
	Time, MaxTime txn.Time
	// Segment has no Name if there is no change.
	Segment Segment
	// Tables has each table that has had a declaration or values so far.
	Tables []ChainTable `json:",omitempty"`
	// EndReason says why no Increment follows, or is "".
	EndReason string `json:",omitempty"`
}

// ChainTable says which subject keys the changes of a table are bound to.
type ChainTable struct {
	catalog.TableIdentity
	// DeclaredAt follows catalog.Catalog.FindDeclarationTime until HasValues is set.
	DeclaredAt txn.Time
	// HasValues means that a change has values of the table, or of one that belongs to it.
	HasValues bool
}

// Chain is the consecutive increments of one home in a continuous backup. Any node may append to it: a writer creates the next
// number exclusively, so there is neither a gap nor a fork.
type Chain struct {
	backup *Backup
	home   txn.Home
	start  txn.Seal
}

// OpenChain returns the Chain of home. seal is the position of b.
func (b *Backup) OpenChain(home txn.Home, seal txn.Seal) Chain { return Chain{b, home, seal} }

func (c Chain) getDirectory() string { return fmt.Sprint(chainPrefix, c.home) }

func (c Chain) formatName(number uint64) string {
	return fmt.Sprintf("%s/%09d/%012d", c.getDirectory(), number/incrementsPerDirectory, number)
}

// ReadIncrement fails with fs.ErrNotExist if c has no such number.
func (c Chain) ReadIncrement(number uint64) (found Increment, err error) {
	if number == 0 {
		return Increment{BackupID: c.backup.ID, Home: c.home, Through: changelog.NewSealCursor(c.start), Time: c.start.Time}, nil
	}
	err = c.backup.useFile(c.formatName(number), func(r *fileReader) error {
		err := r.readDescription(&found)
		if err == nil && (found.BackupID != c.backup.ID || found.Home != c.home || found.Number != number) {
			return errors.New("the file belongs to another backup or home, or was renamed")
		}
		return err
	})
	return found, err
}

// ReadSuccessor returns the Increment that continues previous.
func (c Chain) ReadSuccessor(previous Increment) (Increment, error) {
	next, err := c.ReadIncrement(previous.Number + 1)
	if err == nil && next.After.Compare(previous.Through) != 0 {
		err = fmt.Errorf("%s starts at %v, expected %v: %w", c.formatName(next.Number), next.After.Position, previous.Through.Position, ErrCorrupt)
	}
	return next, err
}

// FindLastNumber returns the highest number that c has.
func (c Chain) FindLastNumber() (uint64, error) {
	directories, err := c.backup.root.ListNames(c.getDirectory())
	for _, directory := range slices.Backward(directories) {
		names, err := c.backup.root.ListNames(path.Join(c.getDirectory(), directory))
		if err != nil {
			return 0, err
		}
		for _, name := range slices.Backward(names) {
			if number, err := strconv.ParseUint(name, 10, 64); err == nil {
				return number, nil
			}
		}
	}
	return 0, ignoreAbsence(err)
}

// ReadLast returns the Increment with the highest number. If that cannot be read, the result has only its Number.
func (c Chain) ReadLast() (Increment, error) {
	number, err := c.FindLastNumber()
	if err != nil {
		return Increment{}, err
	}
	last, err := c.ReadIncrement(number)
	if err != nil {
		return Increment{Number: number}, err
	}
	return last, nil
}

// ReadChanges returns the changes of increment. Those of one home are in order.
func (c Chain) ReadChanges(increment Increment) ([]Row, error) {
	if increment.Segment.Name == "" {
		return nil, nil
	}
	return c.backup.ReadSegment(increment.Segment)
}

// DeleteIfOrphaned deletes what a writer has added to c during the deletion of its backup.
func (c Chain) DeleteIfOrphaned() error {
	if _, err := c.backup.root.ReadInfo(headerFileName); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return c.backup.root.RemoveAll(c.getDirectory())
}

// IncrementBuilder collects the changes of the next Increment in memory.
type IncrementBuilder struct {
	Increment
	*SegmentBuilder
	chain Chain
}

// NewIncrement starts the successor of previous. The caller advances Through and Time, and updates Tables.
func (c Chain) NewIncrement(previous Increment) *IncrementBuilder {
	next := previous
	next.Number, next.After, next.Segment, next.Tables = previous.Number+1, previous.Through, Segment{}, slices.Clone(previous.Tables)
	return &IncrementBuilder{next, c.backup.newSegmentBuilder(c.formatName(next.Number)+"-"+rand.Text(), c.start), c}
}

// AddChange appends changed, which has a Position, and no Row if it is a deletion.
func (b *IncrementBuilder) AddChange(changed Row) {
	b.MaxTime = max(b.MaxTime, changed.Position.Time)
	b.Add(changed)
}

// Commit fails with fs.ErrExist if another writer has appended first.
func (b *IncrementBuilder) Commit() error {
	root := b.chain.backup.root
	if b.segment.RowCount > 0 {
		b.Segment = b.finishSegment()
		if err := root.CreateFile(b.Segment.Name, b.file.data); err != nil {
			return err
		}
	}
	err := root.CreateFile(b.chain.formatName(b.Number), newFileBuilder(b.Increment).data)
	if errors.Is(err, fs.ErrExist) && b.Segment.Name != "" {
		// A request that is resent collides with its own first attempt.
		if winner, readErr := b.chain.ReadIncrement(b.Number); readErr == nil && winner.Segment.Name != b.Segment.Name {
			_ = root.RemoveFile(b.Segment.Name) // otherwise it is deleted with the backup
		}
	}
	return err
}
