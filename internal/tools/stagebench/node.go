package stagebench

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"os"
	"runtime/pprof"
	"sync/atomic"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/domicile-db/domicile/internal/base/clock"
	"github.com/domicile-db/domicile/internal/base/clusterversion"
	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/stagetime"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/net/netbatch"
	"github.com/domicile-db/domicile/internal/net/transport"
	"github.com/domicile-db/domicile/internal/server/node"
)

// listenerDescriptor is the first of exec.Cmd.ExtraFiles.
const listenerDescriptor = 3

// nodeConfig is the first value on a node's standard input.
type nodeConfig struct {
	Self      txn.NodeID
	Locations []placement.Location
	// Addresses is indexed by NodeID-1. It is empty for a node that does not run.
	Addresses                     []string
	InputDirectory, DataDirectory string
	ProfilePath                   string
	MemoryBytes                   int64
	// Log is nil in the benchmark of a zone.
	Log *logNodeConfig
	nodeSettings
}

// nodeSettings is each further value. The node answers each with a nodeStatus, and ends with its input.
type nodeSettings struct {
	// ClockOffset is added to the wall clock, so that the generated logs are current.
	ClockOffset                           time.Duration
	IsSubmitting, IsMeasuring, IsFinished bool
	// WritesCheckpoint makes a node of a zone answer once its changed rows are stored.
	WritesCheckpoint bool
	// ReportsUsage asks for the CPU times and the memory, which are too costly for every poll.
	ReportsUsage bool
}

// nodeStatus holds totals since the start of a node.
type nodeStatus struct {
	ReadAt               time.Time
	CPUTime, CPUWaitTime time.Duration
	PeakMemoryBytes      int64
	Stages               []stagetime.Reading
	transport.Counters
	Zone zoneNodeStatus
	Log  logNodeStatus
}

// nodeProcess is what the nodes of both benchmarks share.
type nodeProcess struct {
	nodeConfig
	topology  *placement.Topology
	logger    *slog.Logger
	transport *transport.Transport
	// failures receives the result of the first goroutine that ends.
	failures    chan error
	clockOffset atomic.Int64
	profile     *os.File
}

// statusFiller applies settings to the stage of a node, and sets its part of status.
type statusFiller func(settings nodeSettings, status *nodeStatus) error

// RunNode is the body of a process that Options.NodeCommand starts. The process must exit when it returns.
func RunNode(ctx context.Context, input io.Reader, output io.Writer) (err error) {
	clusterversion.OverrideActive(clusterversion.Max)
	decoder := json.NewDecoder(input)
	p := &nodeProcess{failures: make(chan error)}
	if err := decoder.Decode(&p.nodeConfig); err != nil {
		return err
	}
	if p.topology, err = placement.NewTopology(regionNames, 1, p.Locations); err != nil {
		return err
	}
	p.logger = slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: slog.LevelWarn})).With("node", formatNodeName(p.topology, p.Self))
	p.clockOffset.Store(int64(p.ClockOffset))
	clock.SetProcessClock(clock.New(clock.Config{Self: p.Self, Topology: p.topology, Source: func() (monotonic, wall txn.Time) {
		now := txn.ConvertTime(time.Now().Add(time.Duration(p.clockOffset.Load())))
		return now, now
	}}))
	node.TuneRuntime(ctx, p.MemoryBytes)
	startStage := startZoneNode
	if p.Log != nil {
		startStage = startLogNode
	}
	fillStatus, err := startStage(ctx, p)
	if err != nil {
		return err
	}
	listener, err := net.FileListener(os.NewFile(listenerDescriptor, "listener"))
	if err != nil {
		return err
	}
	go (&transport.Acceptor{Listener: listener, MaxConnectionCount: 2 * len(p.Addresses), Serve: p.transport.Serve, Logger: p.logger}).Run(ctx)
	p.startGoroutine(func() error { return p.reportStatuses(decoder, json.NewEncoder(output), fillStatus) })
	return <-p.failures
}

func (p *nodeProcess) startGoroutine(run func() error) {
	go func() { p.failures <- run() }()
}

func (p *nodeProcess) reportStatuses(decoder *json.Decoder, encoder *json.Encoder, fillStatus statusFiller) error {
	for decoder.More() {
		var settings nodeSettings
		if err := decoder.Decode(&settings); err != nil {
			return err
		}
		p.clockOffset.Store(int64(settings.ClockOffset))
		status := nodeStatus{ReadAt: time.Now(), Stages: p.transport.ListStages(), Counters: p.transport.GetCounters()}
		if settings.ReportsUsage {
			if err := status.readUsage(); err != nil {
				return err
			}
		}
		if err := errors.Join(fillStatus(settings, &status), p.setProfiling(settings.IsMeasuring && p.ProfilePath != "")); err != nil {
			return err
		}
		if err := encoder.Encode(status); err != nil {
			return err
		}
	}
	return nil
}

func (s *nodeStatus) readUsage() error {
	self, err := procfs.Self()
	if err != nil {
		return err
	}
	var usage unix.Rusage
	usageError := unix.Getrusage(unix.RUSAGE_SELF, &usage)
	// Rusage.Maxrss would include the benchmark's own process, before the exec.
	memory, err := self.NewStatus()
	s.CPUTime, s.CPUWaitTime, s.PeakMemoryBytes = time.Duration(usage.Utime.Nano()+usage.Stime.Nano()), node.MeasureCPUWait(), int64(memory.VmHWM)
	return errors.Join(usageError, err)
}

func (p *nodeProcess) setProfiling(isOn bool) (err error) {
	switch {
	case isOn && p.profile == nil:
		if p.profile, err = os.Create(p.ProfilePath); err == nil {
			err = pprof.StartCPUProfile(p.profile)
		}
	case !isOn && p.profile != nil:
		pprof.StopCPUProfile()
		err, p.profile = p.profile.Close(), nil
	}
	return err
}

// fixedDirectory is a transport.Directory whose routes never change.
type fixedDirectory struct{ transport.Routes }

func (d *fixedDirectory) GetRoutes() *transport.Routes { return &d.Routes }
func (*fixedDirectory) Merge([]byte, bool) error       { return nil }

func (p *nodeProcess) createTransport(deliver func(message.Message), afterDelivery func()) (err error) {
	directory := &fixedDirectory{}
	for index, address := range p.Addresses {
		directory.ByVirtualNode = append(directory.ByVirtualNode, transport.Route{Endpoint: transport.Endpoint{Host: txn.NodeID(index + 1)}, Address: address})
	}
	poller, err := netbatch.NewPoller(netbatch.Config{})
	if err != nil {
		return err
	}
	p.transport, err = transport.New(transport.Config{
		Self: p.Self, Topology: p.topology, Endpoint: transport.Endpoint{Host: p.Self}, Directory: directory,
		Poller: poller, Deliver: deliver, AfterDelivery: afterDelivery, Logger: p.logger,
	})
	return err
}

func newRandom() *rand.Rand { return rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())) }
