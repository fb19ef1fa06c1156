package archive

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/changelog"
	"github.com/domicile-db/domicile/internal/sql/catalog"
)

const (
	chainPrefix     = "changes-"
	chainMarkerName = "start"
	// incrementsPerDirectory keeps the listings short that find the end of a Chain.
	incrementsPerDirectory    = 1000
	maxConcurrentListingCount = 32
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
	// Loss describes the personal values that the Chain lacks so far.
	Loss ValueLoss `json:",omitzero"`
	// EndReason says why no Increment follows, or is "".
	EndReason string `json:",omitempty"`
}

// ValueLoss counts the changes whose personal values had left the nodes before they were archived.
type ValueLoss struct {
	ChangeCount int64
	// FirstTime and LastTime are those of the changes.
	FirstTime, LastTime txn.Time
}

// Merge returns the loss of both l and other.
func (l ValueLoss) Merge(other ValueLoss) ValueLoss {
	if l.ChangeCount == 0 || other.ChangeCount == 0 {
		return cmp.Or(l, other)
	}
	return ValueLoss{l.ChangeCount + other.ChangeCount, min(l.FirstTime, other.FirstTime), max(l.LastTime, other.LastTime)}
}

// ChainTable says which subject keys the changes of a table are bound to.
type ChainTable struct {
	catalog.TableIdentity
	// DeclaredAt follows catalog.Catalog.FindDeclarationTime until HasValues is set.
	DeclaredAt txn.Time
	// HasValues means that a change has values of the table, or of one that belongs to it.
	HasValues bool
	// HasUnboundChanges means that the catalog at the end of the Increment gives the table's subjects changes that are not bound to
	// them. It is set from cluster version 5.
	HasUnboundChanges bool `json:",omitempty"`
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

func (c Chain) formatMarkerName() string {
	return path.Join(path.Dir(c.formatName(0)), chainMarkerName)
}

// CreateMarker must precede the manifest. The marker tells a Chain without increments from one whose directory is missing.
func (c Chain) CreateMarker() error {
	if !c.backup.HasChainMarkers {
		return nil
	} else if err := c.backup.root.CreateFile(c.formatMarkerName(), nil); !errors.Is(err, fs.ErrExist) {
		return err
	}
	return nil
}

// CheckMarker fails with fs.ErrNotExist if c has lost the file of CreateMarker.
func (c Chain) CheckMarker() error {
	if !c.backup.HasChainMarkers {
		return nil
	}
	_, err := c.backup.root.ReadInfo(c.formatMarkerName())
	return c.backup.addPath(c.getDirectory(), err)
}

// GetHome returns the home whose changes c has.
func (c Chain) GetHome() txn.Home { return c.home }

// ReadIncrement fails with fs.ErrNotExist if c has no such number.
func (c Chain) ReadIncrement(number uint64) (found Increment, err error) {
	if number == 0 {
		return Increment{BackupID: c.backup.ID, Home: c.home, Through: changelog.NewSealCursor(c.start), Time: c.start.Time}, nil
	}
	err = c.backup.readDescription(c.formatName(number), &found)
	if err == nil && (found.BackupID != c.backup.ID || found.Home != c.home || found.Number != number) {
		err = c.backup.addPath(c.formatName(number), errMisplacedFile)
	}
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

// SkipEmptyIncrements returns the last Increment, from previous to lastNumber, before one that may have changes. It takes one
// listing for each incrementsPerDirectory.
func (c Chain) SkipEmptyIncrements(previous Increment, lastNumber uint64) (Increment, error) {
	for start := previous.Number / incrementsPerDirectory; start <= lastNumber/incrementsPerDirectory; start += maxConcurrentListingCount {
		listings := make([][]string, min(maxConcurrentListingCount, lastNumber/incrementsPerDirectory-start+1))
		var group errgroup.Group
		for i := range listings {
			group.Go(func() (err error) {
				listings[i], err = c.backup.root.ListNames(path.Dir(c.formatName((start + uint64(i)) * incrementsPerDirectory)))
				return ignoreAbsence(err)
			})
		}
		if err := group.Wait(); err != nil {
			return Increment{}, err
		}
		for _, name := range slices.Concat(listings...) {
			digits, _, isSegment := strings.Cut(name, "-")
			if number, err := strconv.ParseUint(digits, 10, 64); isSegment && err == nil && number > previous.Number {
				return c.ReadIncrement(min(number-1, lastNumber))
			}
		}
	}
	return c.ReadIncrement(lastNumber)
}

// DeleteIfOrphaned deletes what a writer has added to c during the deletion of its backup. The caller must know of that deletion.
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
		// A link that NFS resends collides with its own first attempt.
		if winner, readErr := b.chain.ReadIncrement(b.Number); readErr == nil && winner.Segment.Name != b.Segment.Name {
			_ = root.RemoveFile(b.Segment.Name) // otherwise it is deleted with the backup
		}
	}
	return err
}
