package archive

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/domicile-db/domicile/internal/base/filesync"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql/catalog"
)

const (
	headerFileName   = "header"
	manifestFileName = "manifest"
	catalogFileName  = "catalog"
	// abandonedFileName is an empty file that keeps an incomplete backup from being completed.
	abandonedFileName = "abandoned"
	segmentPrefix     = "rows-"
	subjectPrefix     = "subjects-"
	// temporaryPrefix and the ID of a node is the segment that it is writing.
	temporaryPrefix = ".writing-"
)

// filePattern matches the files that a backup's directory can have. NFS renames a deleted file that is open to .nfs*.
var filePattern = regexp.MustCompile(`^((header|manifest)(\.new)?|catalog|abandoned|erasures-\w+|synced-erasures-\w+\.\d+|(rows|subjects)-\d+-\d+|manifest\.\d+|rewrite-\d+-\w+-\w+|rewrite-lease|\.writing-.+|\.nfs.+)$`)

// ErrIncomplete marks a backup without a manifest.
var ErrIncomplete = errors.New("the backup is incomplete: it is still running, or was interrupted")

// Header identifies a backup.
type Header struct {
	Name, ID string
	// Lineage is shared by a cluster and all that are restored from its backups.
	Lineage string
	// WriterID is the ID of the cluster that wrote the backup. It is "" before format version 3.
	WriterID  string
	CreatedAt time.Time
	// Regions is the cluster's region list, whose indexes are the homes in keys.
	Regions []string
	// Region is the one whose part this is.
	Region string
	// HasCatalogFile is unset in format version 1.
	HasCatalogFile bool
	// IsEncrypted is unset if the backup was taken before format version 4, even once a Rewrite has converted it.
	IsEncrypted bool
}

// Manifest lists a region's segments. It has no node names: a restore does not depend on who wrote them.
type Manifest struct {
	BackupID, Region string
	// Seal is the position of the backup, the same in every region.
	Seal txn.Seal
	// Epoch is that of the repository at Seal. It is 0 for a backup that was taken before format version 4.
	Epoch    uint64
	Segments []Segment
	// Generation counts the rewrites of the backup.
	Generation int
	// TableGenerations holds the Generation at which a table was last re-encrypted, and AddedLinks the links that it got then.
	TableGenerations map[txn.RelationID]int `json:",omitempty"`
	AddedLinks       []catalog.DroppedLink  `json:",omitempty"`
	// IsPlaintext means that the manifest and its segments precede format version 4.
	IsPlaintext bool `json:"-"`
}

// Segment describes one file of rows of one home.
type Segment struct {
	Name                string
	Home                txn.Home
	RowCount, ByteCount int64
	Checksum            uint32
}

// Backup is one region's part of a backup.
type Backup struct {
	Header
	root *os.Root
}

// Close releases b.
func (b *Backup) Close() { _ = b.root.Close() } // it has no buffered writes

// useFile calls use with the named file, and adds its path to an error.
func (b *Backup) useFile(name string, flag int, use func(*os.File, *fileReader) error) error {
	file, err := b.root.OpenFile(name, flag, 0o600)
	if err == nil {
		var info fs.FileInfo
		if info, err = file.Stat(); err == nil {
			err = use(file, &fileReader{file: file, size: info.Size()})
		}
		err = errors.Join(err, file.Close())
	}
	if err != nil {
		return fmt.Errorf("%s: %w", filepath.Join(b.root.Name(), name), err)
	}
	return nil
}

func (b *Backup) readDescription(name string, description any) error {
	return b.useFile(name, os.O_RDONLY, func(_ *os.File, r *fileReader) error { return r.readDescription(description) })
}

// ReadManifest returns the manifest of the highest generation, or ErrIncomplete if b has none.
func (b *Backup) ReadManifest() (manifest Manifest, err error) {
	name, err := b.findManifestName()
	if err != nil {
		return Manifest{}, err
	}
	err = b.useFile(name, os.O_RDONLY, func(_ *os.File, r *fileReader) error {
		err := r.readDescription(&manifest)
		// No checksum covers the format version.
		if manifest.IsPlaintext = r.isPlaintext; err == nil && r.isPlaintext != (!b.IsEncrypted && name == manifestFileName) {
			return ErrCorrupt
		}
		return err
	})
	if errors.Is(err, fs.ErrNotExist) {
		return Manifest{}, ErrIncomplete
	} else if err == nil && (manifest.BackupID != b.ID || manifest.Region != b.Region) {
		return Manifest{}, fmt.Errorf("the manifest in %s belongs to another backup or region", b.root.Name())
	}
	return manifest, err
}

// Complete writes the manifest. It fails unless b has every segment, also those that other nodes wrote.
func (b *Backup) Complete(epoch uint64, seal txn.Seal, segments []Segment) error {
	if _, err := b.ReadManifest(); !errors.Is(err, ErrIncomplete) {
		return errors.Join(fmt.Errorf("%s already has a manifest", b.root.Name()), err)
	}
	for _, segment := range segments {
		if info, err := b.root.Stat(segment.Name); err != nil || info.Size() != segment.ByteCount {
			return fmt.Errorf("%s lacks %q: all nodes of a region must share its backup directory", b.root.Name(), segment.Name)
		}
	}
	manifest := Manifest{BackupID: b.ID, Region: b.Region, Seal: seal, Epoch: epoch, Segments: segments}
	if err := b.checkNotAbandoned(); err != nil {
		return err
	}
	if err := b.deleteMatchingFiles(func(name string) bool { return strings.HasPrefix(name, subjectPrefix) }); err != nil {
		return err
	}
	if err := filesync.ReplaceFileInRoot(b.root, manifestFileName+".new", manifestFileName, newFileBuilder(manifest).data, 0o600); err != nil {
		return err
	}
	// A concurrent IsAbandoned may have missed the manifest.
	if err := b.checkNotAbandoned(); err != nil {
		return errors.Join(err, b.root.Remove(manifestFileName), filesync.SyncRoot(b.root))
	}
	return nil
}

var errAbandoned = errors.New("the backup was abandoned, because one of its nodes stopped writing")

func (b *Backup) checkNotAbandoned() error {
	_, err := b.root.Stat(abandonedFileName)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return cmp.Or(err, errAbandoned)
}

// Abandon makes every later Complete fail. It has no effect on a complete backup.
func (b *Backup) Abandon() error {
	return errors.Join(b.root.WriteFile(abandonedFileName, nil, 0o600), filesync.SyncRoot(b.root))
}

// IsAbandoned reports whether b is known to remain incomplete.
func (b *Backup) IsAbandoned() bool {
	if !errors.Is(b.checkNotAbandoned(), errAbandoned) {
		return false
	}
	_, err := b.ReadManifest()
	return errors.Is(err, ErrIncomplete)
}

// ListSegmentNames returns the segments that b has now. It deletes each unfinished one for which isAbandoned
// holds, since that may have personal values too.
func (b *Backup) ListSegmentNames(isAbandoned func(writer txn.NodeID, modifiedAt time.Time) bool) (names []string, err error) {
	entries, err := fs.ReadDir(b.root.FS(), ".")
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), segmentPrefix) {
			names = append(names, entry.Name())
		} else if suffix, isTemporary := strings.CutPrefix(entry.Name(), temporaryPrefix); isTemporary {
			writer, _ := strconv.ParseUint(suffix, 10, 16) // 0 is no node
			// Info fails if the writer has finished meanwhile.
			if info, infoErr := entry.Info(); infoErr == nil && isAbandoned(txn.NodeID(writer), info.ModTime()) {
				err = errors.Join(err, b.root.RemoveAll(entry.Name()), filesync.SyncRoot(b.root))
			}
		}
	}
	return names, err
}

// MarkOwned shows other clusters that a running one purges b. It changes only the time of b's directory.
func (b *Backup) MarkOwned() error { return b.root.Chtimes(".", time.Time{}, time.Now()) }

// ReadOwnerMark returns a time that changes with each MarkOwned.
func (b *Backup) ReadOwnerMark() (time.Time, error) {
	info, err := b.root.Stat(".")
	if err != nil {
		return time.Time{}, err
	}
	return info.ModTime(), nil
}
