package archive

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"regexp"
	"strings"
	"time"

	"github.com/domicile-db/domicile/internal/base/clusterversion"
	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/server/backup/volume"
	"github.com/domicile-db/domicile/internal/sql/catalog"
)

const (
	headerFileName   = "header"
	manifestFileName = "manifest"
	catalogFileName  = "catalog"
	// abandonedFileName is an empty file that keeps a release before format version 4 from completing a backup.
	abandonedFileName = "abandoned"
	segmentPrefix     = "rows-"
	subjectPrefix     = "subjects-"
	// temporaryPrefix and the ID of a node start the name of each segment that it is writing.
	temporaryPrefix = ".writing-"
)

// filePattern matches the files that a backup's directory can have. NFS renames a deleted file that is open to .nfs*.
var filePattern = regexp.MustCompile(`^((header|manifest)(\.new)?|catalog|abandoned|erasures-\w+|synced-erasures-\w+\.\d+|(rows|subjects)-\d+-\d+|manifest\.\d+|rewrite-\d+-\w+-\w+|rewrite-lease|changes-\d+|\.writing-.+|\.nfs.+)$`)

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
	// IsContinuous means that the nodes append the later changes to its chains, for as long as the cluster has HistoryID.
	IsContinuous bool   `json:",omitempty"`
	HistoryID    string `json:",omitempty"`
	// HasChainMarkers is unset before format version 5.
	HasChainMarkers bool `json:",omitempty"`
}

// Manifest lists a region's segments. It has no node names: a restore does not depend on who wrote them.
type Manifest struct {
	BackupID, Region string
	// Seal is the position of the backup, the same in every region.
	Seal     txn.Seal
	Segments []Segment
	// PartBuckets is the argument of CheckCoverage. It is nil before format version 5, or if an earlier release's command took the backup.
	PartBuckets []placement.BucketSet `json:",omitempty"`
	// Generation counts the rewrites of the backup.
	Generation int
	// TableGenerations holds the Generation at which a table was last re-encrypted, and AddedLinks the links that it got then.
	TableGenerations map[txn.RelationID]int `json:",omitempty"`
	AddedLinks       []catalog.Declaration  `json:",omitempty"`
	// IsPlaintext means that the manifest and its segments precede format version 4.
	IsPlaintext bool `json:"-"`
	// version is the format version of its file.
	version clusterversion.Version
}

// Segment describes one file of rows of one home.
type Segment struct {
	Name                string
	Home                txn.Home
	RowCount, ByteCount int64
	Checksum            uint32
	// FirstRelation and LastRelation are those of the first and last key. They are 0 before format version 4.
	FirstRelation, LastRelation txn.RelationID
}

// Backup is one region's part of a backup.
type Backup struct {
	Header
	root volume.Directory
}

// Close releases b.
func (b *Backup) Close() { _ = b.root.Close() } // it has no buffered writes

// useFile calls use with the named file, and adds its path to an error.
func (b *Backup) useFile(name string, use func(*fileReader) error) error {
	file, size, err := b.root.OpenFile(name)
	if err == nil {
		err = errors.Join(use(&fileReader{file: file, size: size}), file.Close())
	}
	return b.addPath(name, err)
}

func (b *Backup) addPath(name string, err error) error {
	if err != nil {
		return fmt.Errorf("%s: %w", volume.JoinLocation(b.root.GetLocation(), name), err)
	}
	return nil
}

// readDescription reads a file that has only its description. That takes one request, whether the file exists or not.
func (b *Backup) readDescription(name string, description any) error {
	data, err := b.root.ReadFile(name)
	if err == nil {
		err = (&fileReader{file: bytes.NewReader(data), size: int64(len(data))}).readDescription(description)
	}
	return b.addPath(name, err)
}

// ReadManifest returns the manifest of the highest generation, or ErrIncomplete if b has none.
func (b *Backup) ReadManifest() (manifest Manifest, err error) {
	name, err := b.findManifestName()
	if err != nil {
		return Manifest{}, err
	}
	err = b.useFile(name, func(r *fileReader) error {
		err := r.readDescription(&manifest)
		manifest.version = r.version
		// No checksum covers the format version.
		if manifest.IsPlaintext = r.isPlaintext; err == nil && r.isPlaintext != (!b.IsEncrypted && name == manifestFileName) {
			return ErrCorrupt
		}
		return err
	})
	if errors.Is(err, fs.ErrNotExist) {
		return Manifest{}, ErrIncomplete
	} else if err == nil && (manifest.BackupID != b.ID || manifest.Region != b.Region) {
		return Manifest{}, b.addPath(name, errMisplacedFile)
	} else if err == nil {
		err = CheckCoverage(manifest.PartBuckets)
	}
	return manifest, err
}

// Complete writes the manifest. It fails unless b has every segment, also those that other nodes wrote, and partBuckets passes CheckCoverage.
func (b *Backup) Complete(seal txn.Seal, segments []Segment, partBuckets ...placement.BucketSet) error {
	if err := CheckCoverage(partBuckets); err != nil {
		return err
	}
	if _, err := b.ReadManifest(); !errors.Is(err, ErrIncomplete) {
		return errors.Join(fmt.Errorf("%s already has a manifest", b.root.GetLocation()), err)
	}
	for _, segment := range segments {
		if info, err := b.root.ReadInfo(segment.Name); ignoreAbsence(err) != nil {
			return err
		} else if err != nil || info.Size != segment.ByteCount {
			return fmt.Errorf("%s lacks %q: all nodes of a region must share its backup directory", b.root.GetLocation(), segment.Name)
		}
	}
	manifest := Manifest{BackupID: b.ID, Region: b.Region, Seal: seal, Segments: segments}
	if clusterversion.GetActive() >= 5 {
		manifest.PartBuckets = partBuckets
	}
	if err := b.deleteMatchingFiles(func(name string) bool { return strings.HasPrefix(name, subjectPrefix) }); err != nil {
		return err
	}
	return b.root.ReplaceFile(manifestFileName+".new", manifestFileName, newFileBuilder(manifest).data)
}

// MarkOwned shows other nodes and clusters that a running one writes or purges b. It changes only the time of b's directory.
func (b *Backup) MarkOwned() error { return b.root.UpdateTime() }

// ReadOwnerMark returns a time that changes with each MarkOwned.
func (b *Backup) ReadOwnerMark() (time.Time, error) {
	info, err := b.root.ReadInfo(".")
	if err != nil {
		return time.Time{}, err
	}
	return info.ModifiedAt, nil
}
