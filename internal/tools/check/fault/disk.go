package fault

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"github.com/domicile-db/domicile/internal/tools/devcluster"
)

// newDiskFault kills node, and runs damage before the node starts again.
func newDiskFault(node devcluster.Node, description string, damage Action) Fault {
	f := newKill(node.Name)
	f.Description, f.DamagesDisk, f.Inject = description, true, newSequence(f.Inject, damage)
	return f
}

func buildWipe(t targets) Fault {
	return newDiskFault(t.node, "wipe "+t.node.Name, newProcessAction((*devcluster.Cluster).Wipe, t.node.Name))
}

// newDiskBackup returns the actions that copy the disk of a running node, and that replace its disk by the copy.
func newDiskBackup(node devcluster.Node) (copyDisk, restoreDisk Action) {
	directory, backup := node.DataDirectory, node.DataDirectory+".old"
	// The copy of a paused node's files is what a crash would have left.
	pause := newPause(node.Name)
	copyFiles := func(context.Context, *devcluster.Cluster) error { return os.CopyFS(backup, os.DirFS(directory)) }
	return newSequence(pause.Inject, copyFiles, pause.Repair), func(context.Context, *devcluster.Cluster) error {
		return errors.Join(os.RemoveAll(directory), os.Rename(backup, directory))
	}
}

// buildDiskRestore copies a node's disk, lets the node run on, and then replaces the disk by the copy.
func buildDiskRestore(t targets) Fault {
	age := drawDuration(t.random, 500*time.Millisecond, 4*time.Second)
	copyDisk, restoreDisk := newDiskBackup(t.node)
	f := newDiskFault(t.node, fmt.Sprintf("restore the disk that %s had %v earlier", t.node.Name, age), restoreDisk)
	f.Inject = newSequence(copyDisk, newSleep(age), f.Inject)
	return f
}

// buildOldDisk lets two zones commit while the third is down. Then one of them stops, and the other returns
// without those commits, together with the third. The region is cut off, so no witness exposes the old disks.
func buildOldDisk(t targets) Fault {
	const (
		// electionDuration lets the two zones replace a leader, and exposureDuration lets the wrong two elect one.
		electionDuration = 2 * time.Second
		exposureDuration = 5 * time.Second
	)
	var laggingZone string
	var copyDisks, restoreDisks []Action
	for _, node := range t.nodes {
		if node.Zone == t.node.Zone {
			copyDisk, restoreDisk := newDiskBackup(node)
			copyDisks, restoreDisks = append(copyDisks, copyDisk), append(restoreDisks, restoreDisk)
		} else if node.Region == t.node.Region && node.Zone != t.sibling.Zone {
			laggingZone = node.Zone
		}
	}
	age := drawDuration(t.random, 200*time.Millisecond, 2*time.Second)
	stop := []Fault{newKill(t.node.Zone), newReboot(t.node.Zone)}[t.random.IntN(2)]
	lag, hide, cut := newKill(laggingZone), newKill(t.sibling.Zone), newRegionCut(t.node.Region)
	return Fault{
		Description: fmt.Sprintf("%s and restore its disks of %v earlier, while %s is cut off and the only other copy in %s is down",
			stop.Description, age, t.node.Region, t.sibling.Zone),
		Impaired: []string{t.node.Region}, Isolated: cut.Isolated, DamagesDisk: true, Repair: newSequence(hide.Repair, cut.Repair),
		Inject: newSequence(
			cut.Inject, lag.Inject, newSleep(electionDuration), newSequence(copyDisks...), newSleep(age),
			hide.Inject, stop.Inject, newSequence(restoreDisks...), stop.Repair, lag.Repair, newSleep(exposureDuration)),
	}
}

func buildFileCorruption(t targets) Fault {
	seed := t.random.Uint64()
	var damage corruption
	f := newDiskFault(t.node, "corrupt a file of "+t.node.Name, func(context.Context, *devcluster.Cluster) error {
		return damage.corruptFile(rand.New(rand.NewPCG(seed, 0)), t.node.DataDirectory)
	})
	f.RestoreFiles = damage.restoreFile
	return f
}

// corruption is a file's content after the byte at offset was inverted.
type corruption struct {
	path    string
	content []byte
	offset  int
}

// restoreFile inverts the byte again if the file has not changed since.
func (c *corruption) restoreFile() error {
	content, err := os.ReadFile(c.path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil || !bytes.Equal(content, c.content) {
		return err
	}
	content[c.offset] ^= 0xff
	return os.WriteFile(c.path, content, 0o600)
}

// corruptFile inverts one byte of one file below directory. It chooses among the bytes that are not
// zero, because most of a preallocated file holds no data.
func (c *corruption) corruptFile(random *rand.Rand, directory string) error {
	var paths []string
	err := filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			paths = append(paths, path)
		}
		return err
	})
	if err != nil {
		return err
	}
	for _, index := range random.Perm(len(paths)) {
		data, err := os.ReadFile(paths[index])
		if err != nil {
			return err
		}
		chosen, candidateCount := -1, 0
		for offset, b := range data {
			if b != 0 {
				if candidateCount++; random.IntN(candidateCount) == 0 {
					chosen = offset
				}
			}
		}
		if chosen >= 0 {
			data[chosen] ^= 0xff
			*c = corruption{path: paths[index], content: data, offset: chosen}
			return os.WriteFile(paths[index], data, 0o600)
		}
	}
	return fmt.Errorf("no file below %s holds data", directory)
}
