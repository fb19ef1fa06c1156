// Package devcluster runs a cluster on loopback: one process for each node, and one for the link proxy
// that all traffic between nodes passes through. It needs Linux.
//
// All state is in the cluster's directory, and no supervisor process exists. Any number of Cluster
// values, in any processes, may therefore control the same cluster concurrently.
package devcluster

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
)

// proxyName names the proxy in the process table and the log directory. A node's name has hyphens.
const proxyName = "proxy"

// Options say how a Cluster launches processes.
type Options struct {
	// Executable is the path of the domicile binary. Only Up and Start need it.
	Executable string
	// Environment holds KEY=value entries to add to the environment of launched processes.
	Environment []string
	// KillOnParentExit makes the kernel kill launched processes when the calling process exits.
	KillOnParentExit bool
	// OnProgress is membership.Client.OnProgress for the changes of the nodes.
	OnProgress func(string)
}

// Cluster controls the cluster in one directory. Its methods are safe for concurrent use.
type Cluster struct {
	directory string // absolute, without symbolic links
	settings  Settings
	// changes is the last content of nodes.json that could be read.
	changes *atomic.Pointer[nodeChanges]
	options Options
}

// processTable maps a node's name, or proxyName, to its process.
type processTable map[string]process

type processesFile struct {
	// Directory keeps a copy of the cluster's directory from controlling the original's processes.
	Directory string       `json:"directory"`
	Processes processTable `json:"processes"`
}

// Create saves a new cluster in directory, without starting it. It saves nothing if a port is busy, so
// that the caller can retry with other settings.
func Create(directory string, settings Settings, options Options) (*Cluster, error) {
	if err := settings.Validate(); err != nil {
		return nil, err
	}
	if err := checkPortRange(settings.BasePort, settings.CountPorts()); err != nil {
		return nil, fmt.Errorf("%w, or choose another --base-port", err)
	}
	if err := saveSettings(directory, settings); err != nil {
		return nil, err
	}
	cluster, err := Open(directory, options)
	if err != nil {
		return nil, err
	}
	return cluster, errors.Join(cluster.createCredentials(), cluster.refreshManifest())
}

func saveSettings(directory string, settings Settings) error {
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return err
	}
	unlock, err := lockDirectory(directory)
	if err != nil {
		return err
	}
	defer unlock()
	for _, name := range []string{settingsFileName, manifestFileName, configFileName, processesFileName, nodesFileName, securityDirectoryName, dataDirectoryName} {
		if _, err := os.Lstat(filepath.Join(directory, name)); err == nil {
			return fmt.Errorf("cannot create a cluster in %s: it already contains %q", directory, name)
		}
	}
	return writeClusterFile(directory, settingsFileName, settingsFile{Version: settingsVersion, Settings: settings})
}

// Open returns the cluster in directory, running or not, or an error that wraps ErrNoCluster.
func Open(directory string, options Options) (*Cluster, error) {
	settings, err := ReadSettings(directory)
	if err != nil {
		return nil, err
	}
	if directory, err = filepath.Abs(directory); err != nil {
		return nil, err
	}
	if directory, err = filepath.EvalSymlinks(directory); err != nil {
		return nil, err
	}
	cluster, changes := &Cluster{directory: directory, settings: settings, changes: new(atomic.Pointer[nodeChanges]), options: options}, new(nodeChanges)
	if err := readClusterFile(directory, nodesFileName, changes); err != nil && !errors.Is(err, ErrNoCluster) {
		return nil, err
	}
	cluster.changes.Store(changes)
	return cluster, nil
}

// WithEnvironment returns a Cluster for the same directory that also gives launched processes entries.
func (c *Cluster) WithEnvironment(entries ...string) *Cluster {
	derived := *c
	derived.options.Environment = slices.Concat(c.options.Environment, entries)
	return &derived
}

// GetDirectory returns the absolute path of the cluster's directory.
func (c *Cluster) GetDirectory() string { return c.directory }

// GetOptions returns the options with which c was created or opened.
func (c *Cluster) GetOptions() Options { return c.options }

// GetSettings returns the cluster's settings.
func (c *Cluster) GetSettings() Settings { return c.settings }

// CaptureDirectory returns the directory of the <from>-<to>.bin files, which exist if Settings.Capture is set.
func (c *Cluster) CaptureDirectory() string { return filepath.Join(c.directory, captureDirectoryName) }

// GetProxyLogFile returns the path of the link proxy's log.
func (c *Cluster) GetProxyLogFile() string { return c.getLogPath(proxyName) }

func (c *Cluster) getLogPath(name string) string {
	return filepath.Join(c.directory, logDirectoryName, name+".log")
}

func (c *Cluster) buildManifest(processes processTable) *Manifest {
	manifest := &Manifest{}
	for _, node := range c.listNodes() {
		manifest.Nodes = append(manifest.Nodes, Node{
			Name: node.Name, Region: node.Region, Zone: node.Zone,
			SQLURL:        c.formatSQLURL(node),
			HTTPURL:       c.formatHTTPURL(node),
			DataDirectory: node.DataDirectory, LogFile: c.getLogPath(node.Name), PID: processes[node.Name].PID,
		})
	}
	return manifest
}

// readProcesses returns the processes that are running or paused.
func (c *Cluster) readProcesses() (processTable, error) {
	var file processesFile
	if err := readClusterFile(c.directory, processesFileName, &file); err != nil && !errors.Is(err, ErrNoCluster) {
		return nil, err
	}
	if file.Directory != c.directory {
		return processTable{}, nil
	}
	return file.Processes.selectAlive(), nil
}

func (t processTable) selectAlive() processTable {
	alive := processTable{}
	for name, p := range t {
		if p.getState() != StateStopped {
			alive[name] = p
		}
	}
	return alive
}

func (c *Cluster) saveProcesses(processes processTable) error {
	return writeClusterFile(c.directory, processesFileName, processesFile{Directory: c.directory, Processes: processes})
}

// updateProcesses calls update with the live processes while it holds the directory's lock. Then it
// saves the table and cluster.json, even if update failed.
func (c *Cluster) updateProcesses(update func(processTable) error) error {
	unlock, err := lockDirectory(c.directory)
	if err != nil {
		return err
	}
	defer unlock()
	processes, err := c.readProcesses()
	if err != nil {
		return err
	}
	err = update(processes)
	processes = processes.selectAlive()
	return errors.Join(err, c.saveProcesses(processes), writeClusterFile(c.directory, manifestFileName, c.buildManifest(processes)))
}

func (c *Cluster) refreshManifest() error {
	return c.updateProcesses(func(processTable) error { return nil })
}
