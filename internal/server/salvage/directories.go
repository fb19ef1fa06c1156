package salvage

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/domicile-db/domicile/internal/base/filecipher"
	"github.com/domicile-db/domicile/internal/base/filesync"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/log/raftlog"
	"github.com/domicile-db/domicile/internal/server/clusterid"
	"github.com/domicile-db/domicile/internal/server/keycustody"
	"github.com/domicile-db/domicile/internal/server/membership"
	"github.com/domicile-db/domicile/internal/storage"
	"github.com/domicile-db/domicile/internal/storage/personal"
)

// storedNode is the files of one virtual node.
type storedNode struct {
	id                       txn.NodeID
	dataDirectory, directory string
	// isLocal is set for a node of Options.Region.
	isLocal bool
	// cipher is nil if the personal files are plain, or their key is missing.
	cipher *filecipher.Cipher
}

// findStoredNodes refuses data directories that do not belong to one history of one cluster.
func (j *job) findStoredNodes() (nodes []storedNode, _ error) {
	// identities has a directory for the cluster ID under "", and for the generation of each region.
	type identity struct{ value, directory string }
	identities := map[string]identity{}
	for _, argument := range j.DataDirectories {
		member, dataDirectory, err := j.resolveDataDirectory(argument)
		if err != nil {
			return nil, err
		}
		id, generations, err := clusterid.ReadIdentity(dataDirectory)
		if err != nil {
			return nil, err
		}
		for _, own := range []struct{ scope, value, problem string }{
			{"", id, "belong to different clusters"},
			{member.Region, fmt.Sprint(int64(generations[member.Region])), "are from before and after a recovery of their region"},
		} {
			if first, isKnown := identities[own.scope]; id != "" && !isKnown {
				identities[own.scope] = identity{own.value, dataDirectory}
			} else if id != "" && first.value != own.value {
				return nil, fmt.Errorf("%s and %s %s; export them separately", first.directory, dataDirectory, own.problem)
			}
		}
		assignments, err := membership.ListStoredAssignments(j.Cluster, member.Name, dataDirectory)
		for _, a := range assignments {
			if !j.topology.HasNode(a.VirtualNode) {
				return nil, fmt.Errorf("%s has files of virtual node %d, which the cluster file lacks", dataDirectory, a.VirtualNode)
			}
			n := storedNode{id: a.VirtualNode, dataDirectory: dataDirectory, directory: a.GetDirectory(dataDirectory), isLocal: j.topology.MayHoldPersonal(a.VirtualNode, j.region)}
			nodes, err = append(nodes, n), cmp.Or(err, checkStopped(n.directory))
		}
		if err != nil {
			return nil, err
		}
	}
	if len(nodes) == 0 {
		return nil, errors.New("no data directory has logs or rows")
	}
	return nodes, j.findCiphers(nodes)
}

func (j *job) resolveDataDirectory(argument string) (_ membership.Member, dataDirectory string, _ error) {
	name, dataDirectory, hasName := strings.Cut(argument, "=")
	if member, err := membership.NewMember(j.Cluster, name); err == nil && hasName {
		return member, dataDirectory, nil
	}
	name, err := membership.ReadNodeName(argument)
	if err != nil {
		return membership.Member{}, "", fmt.Errorf("cannot tell which node has written %s; omit it, or pass it as NODE=DIRECTORY: %w", argument, err)
	}
	member, err := membership.NewMember(j.Cluster, name)
	return member, argument, err
}

// checkStopped fails if a process holds the lock of the logs in directory, because it changes the files.
func checkStopped(directory string) error {
	file, err := os.Open(filepath.Join(directory, raftlog.PublicDirectory, "LOCK"))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	lock := unix.Flock_t{Type: unix.F_RDLCK}
	if err = errors.Join(unix.FcntlFlock(file.Fd(), unix.F_GETLK, &lock), file.Close()); err == nil && lock.Type != unix.F_UNLCK {
		return fmt.Errorf("a node is running on %s; stop it first", directory)
	}
	return err
}

// findCiphers sets the cipher of each local node whose key is in a key file.
func (j *job) findCiphers(nodes []storedNode) error {
	keys, paths := map[filecipher.KeyID]filecipher.Key{}, j.KeyPaths
	for _, n := range nodes {
		paths = append([]string{n.directory}, paths...)
	}
	for _, path := range paths {
		if err := collectKeys(path, keys); err != nil {
			return err
		}
	}
	for i, n := range nodes {
		id := findKeyID(n.directory)
		if key, isFound := keys[id]; isFound && n.isLocal {
			nodes[i].cipher = filecipher.New(key)
		} else if n.isLocal && id != (filecipher.KeyID{}) {
			j.report.addProblem("No key file has key %v of the personal files in %s. Pass --keys with the file %s of a node in another zone of %s, or in %s.",
				id, n.directory, keycustody.FileName, j.Region, j.Cluster.Regions[(int(j.region)+1)%len(j.Cluster.Regions)])
		}
	}
	return nil
}

// collectKeys adds the keys of the file at root, or of the intact key files below it.
func collectKeys(root string, keys map[filecipher.KeyID]filecipher.Key) error {
	root, err := filepath.EvalSymlinks(root)
	if err != nil {
		return err
	}
	return filepath.WalkDir(root, func(path string, entry fs.DirEntry, walkError error) error {
		if walkError != nil || entry.IsDir() || path != root && !keycustody.IsKeyFile(entry.Name()) {
			return nil //nolint:nilerr // The report names a missing key.
		}
		_, found, err := keycustody.ReadKeyFile(path)
		for _, key := range found {
			keys[key.GetID()] = key
		}
		if errors.Is(err, filesync.ErrChecksum) && path != root {
			return nil
		}
		return err
	})
}

// findKeyID returns the key of the personal files in directory, or the zero KeyID.
func findKeyID(directory string) filecipher.KeyID {
	entries, _ := os.ReadDir(storage.GetPersonalPath(directory))
	for _, entry := range entries {
		if encryption, isEncrypted := personal.ParseEncryption(entry.Name()); isEncrypted {
			return encryption.KeyID
		}
	}
	entries, _ = os.ReadDir(directory)
	for _, entry := range entries {
		if keycustody.IsKeyFile(entry.Name()) {
			if id, _, err := keycustody.ReadKeyFile(filepath.Join(directory, entry.Name())); err == nil {
				return id
			}
		}
	}
	return filecipher.KeyID{}
}
