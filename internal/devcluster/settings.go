package devcluster

import (
	"fmt"
	"time"
)

const (
	settingsFileName = "settings.json"
	settingsVersion  = 1
)

// Settings are the options with which a cluster was created. They never change afterwards.
type Settings struct {
	Regions      []string   `json:"regions"`
	NodesPerZone int        `json:"nodes_per_zone"`
	BasePort     int        `json:"base_port"`
	RTT          RTTProfile `json:"rtt"`
	// Capture records the traffic between regions, and disables the compression of the nodes' files.
	Capture bool `json:"capture"`
	// Partitions is the number of log partitions of each home.
	Partitions int `json:"partitions"`
	// CheckpointInterval is the time between checkpoints. 0 means the nodes' default.
	CheckpointInterval time.Duration `json:"checkpoint_interval_ns"`
}

type settingsFile struct {
	Version int `json:"version"`
	Settings
}

// ReadSettings returns the settings of the cluster in directory, or an error that wraps ErrNoCluster.
func ReadSettings(directory string) (Settings, error) {
	var file settingsFile
	if err := readClusterFile(directory, settingsFileName, &file); err != nil {
		return Settings{}, err
	}
	if file.Version != settingsVersion {
		return Settings{}, fmt.Errorf("%s in %s has version %d, this release reads version %d",
			settingsFileName, directory, file.Version, settingsVersion)
	}
	return file.Settings, nil
}
