// Package slowdisk delays the syncs of a node in fault tests. Slowing a real device would need root.
package slowdisk

import (
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// PathVariable names the environment variable that holds the path of a JSON file of Delays.
const PathVariable = "DOMICILE_SYNC_DELAYS_FILE"

const reloadInterval = 100 * time.Millisecond

// Delays maps the name of a node to the time that is added to each of its syncs.
type Delays map[string]time.Duration

// NewFS returns the machine's file system. If PathVariable is set, its syncs have the current delay of nodeName.
func NewFS(nodeName string) vfs.FS {
	path := os.Getenv(PathVariable)
	if path == "" {
		return vfs.Default
	}
	source := &delaySource{path: path, nodeName: nodeName}
	return errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind != errorfs.OpFileSync && operation.Kind != errorfs.OpFileSyncData {
			return nil
		}
		delay, err := source.getDelay()
		time.Sleep(delay)
		return err
	}))
}

// delaySource caches one node's entry of the file for reloadInterval.
type delaySource struct {
	path, nodeName string

	mutex    sync.Mutex
	delay    time.Duration
	loadedAt time.Time
}

func (s *delaySource) getDelay() (time.Duration, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if time.Since(s.loadedAt) < reloadInterval {
		return s.delay, nil
	}
	var delays Delays
	data, err := os.ReadFile(s.path)
	if err == nil {
		err = json.Unmarshal(data, &delays)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return 0, err
	}
	s.delay, s.loadedAt = delays[s.nodeName], time.Now()
	return s.delay, nil
}
