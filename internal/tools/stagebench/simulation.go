package stagebench

import (
	"bufio"
	"context"
	"errors"
	"iter"
	"math"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/base/workspace"
	"github.com/domicile-db/domicile/internal/log/batchlog"
	"github.com/domicile-db/domicile/internal/log/sequencer"
	"github.com/domicile-db/domicile/internal/sql"
	"github.com/domicile-db/domicile/internal/tools/workload"
)

const (
	// simulationStart is 2030-01-01, a multiple of every interval of the logs.
	simulationStart txn.Time = 1_893_456_000_000_000
	// idleRoundInterval replaces txn.LoadedAppendInterval between the phases.
	idleRoundInterval = txn.DormantAppendInterval
	phaseTimeout      = 10 * time.Minute
	// settlingTime is how long after its last record a phase needs batches: for the certificates.
	settlingTime = time.Second

	crossBorderPercent = 10
	// clientCount is about the number of clients of all regions, which run in parallel.
	clientCount = 64
)

// simulation stands in for the clients, gateways and log leaders of all regions, in simulated time. In each round every home seals one batch.
// A dry run in the first half of a round does not see the last batch yet, and one in the second half does. So the production resolver
// finds about the conflicts that it would at the simulated rate.
type simulation struct {
	manifest
	topology *placement.Topology
	database *referenceDatabase
	// homes has the regions, and then home world.
	homes     []*simulatedHome
	clients   []*simulatedClient
	origins   *originSerials
	now       txn.Time
	globalLog *logWriter
	// Fares change from nextFareChangeAt until trafficEnd.
	nextFareChangeAt, trafficEnd txn.Time
	// crossBorder holds the attempts whose position no seal has passed.
	crossBorder []*attempt
	// counts is that of the cross-border attempts of the current phase.
	counts phase
}

func generateInput(ctx context.Context, options *Options, directory string, settings inputSettings) (_ *manifest, err error) {
	topology := placement.NewUniformTopology(regionNames, 1, settings.NodesPerZone)
	s := &simulation{manifest: manifest{Settings: settings}, topology: topology, database: newReferenceDatabase(topology), origins: newOriginSerials(topology), now: simulationStart}
	if s.globalLog, err = s.createLog(directory, txn.Global); err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, s.globalLog.close()) }()
	if err := s.createSchema(); err != nil {
		return nil, err
	}
	for home := range topology.GetHomes().All() {
		log, createError := s.createLog(directory, home)
		if createError != nil {
			return nil, createError
		}
		defer func() { err = errors.Join(err, log.close()) }()
		log.ScheduleEras([]txn.Seal{{Era: s.database.era}})
		s.homes = append(s.homes, &simulatedHome{simulation: s, home: home, log: log, unexecuted: map[txn.ID]*attempt{}, hasVerdict: map[txn.Position]bool{}})
	}
	options.printProgress("generating the load of %d riders", settings.RiderCount)
	if err := s.runLoadPhase(ctx); err != nil {
		return nil, err
	}
	if err := s.createTrafficClients(); err != nil {
		return nil, err
	}
	s.homes[measuredRegion].keepsSamples = settings.HasSamples
	for range settings.PhaseCount {
		options.printProgress("generating %v of %.0f transactions a second", settings.PhaseDuration, settings.Rate)
		end := s.now.Add(settings.PhaseDuration)
		// The samples are submitted to a log that stays in one era.
		if !settings.HasSamples {
			s.trafficEnd = end
		}
		if err := s.runPhase(ctx, func(now txn.Time) bool { return now <= end }); err != nil {
			return nil, err
		}
	}
	for home := range topology.GetRegions().All() {
		s.Rows = append(s.Rows, s.database.summarizeRows(home))
	}
	return new(s.manifest), writeFile(filepath.Join(directory, samplesFile), s.homes[measuredRegion].samples)
}

func (s *simulation) createLog(directory string, home txn.Home) (*logWriter, error) {
	file, err := os.Create(formatLogPath(directory, home))
	if err != nil {
		return nil, err
	}
	stream := txn.Stream{Home: home}
	log := &logWriter{file: file, writer: bufio.NewWriter(file), Sequencer: sequencer.New(sequencer.Config{
		Self: s.topology.ListSequencers(stream)[0], Topology: s.topology, Stream: stream,
		AnnounceCertificate: func(txn.Certificate) {}, GetEraLead: func() time.Duration { return eraLead }, Repairer: s.database,
		GetGlobalChanges: func(era txn.Era) *txn.GlobalChanges { return s.database.history.GetSnapshot(era).GetChanges() },
	})}
	log.StartLeading(s.now, log, batchlog.Tail{})
	return log, nil
}

func countClients(region int) int { return int(math.Ceil(clientCount * regionShares[region])) }

func (s *simulation) addClient(generateCall func() (workload.Call, bool), rate float64) *simulatedClient {
	c := &simulatedClient{simulation: s, runner: dryRunner{s.database, map[string]*sql.Prepared{}}, generateCall: generateCall, rate: rate}
	s.clients = append(s.clients, c)
	return c
}

// runLoadPhase gives each client one insert at a time, since concurrent ones conflict in the index of a personal column.
func (s *simulation) runLoadPhase(ctx context.Context) error {
	sources := map[*simulatedClient]func() (workload.Call, bool){}
	for region := range regionNames {
		nextCall, stop := iter.Pull(workload.IterateLoadCalls(region, s.Settings.RiderCount))
		defer stop()
		for range countClients(region) {
			sources[s.addClient(nil, 0)] = nextCall
		}
	}
	return s.runPhase(ctx, func(txn.Time) (hasCalls bool) {
		for _, c := range s.clients {
			if c.isIdle() {
				if call, exists := sources[c](); exists {
					c.queue = append(c.queue, call)
				}
			}
			hasCalls = hasCalls || !c.isIdle()
		}
		return hasCalls
	})
}

func (s *simulation) createTrafficClients() error {
	s.clients = nil
	for region, share := range regionShares {
		options := workload.CallSourceOptions{Region: region, DriverCount: countClients(region), RiderCount: s.Settings.RiderCount,
			Rate: s.Settings.Rate * share / float64(countClients(region)), CrossBorderPercent: crossBorderPercent,
			ReadClock: func() time.Time { return time.UnixMicro(int64(s.now)) }}
		for options.DriverIndex = range options.DriverCount {
			generateCall, err := workload.NewCallSource(options)
			if err != nil {
				return err
			}
			s.addClient(generateCall, options.Rate)
		}
	}
	return nil
}

// runPhase runs rounds until isOffering returns false and all attempts have committed, and then idle ones.
func (s *simulation) runPhase(ctx context.Context, isOffering func(now txn.Time) bool) error {
	s.counts = phase{Start: s.now, End: s.now}
	for isActive := true; isActive || s.now < s.counts.End.Add(settlingTime); {
		isActive = isOffering(s.now.Add(txn.LoadedAppendInterval))
		if err := errors.Join(context.Cause(ctx), s.advanceEras(), s.runRound(isActive)); err != nil {
			return err
		}
	}
	for end := s.now.Add(phaseTimeout); s.now < end; {
		s.now = s.now.Add(idleRoundInterval)
		for _, home := range s.homes {
			if err := errors.Join(home.executeBatch(), home.sealBatch()); err != nil {
				return err
			}
		}
	}
	for _, home := range s.homes {
		s.counts.ResolvedCount += home.counts.ResolvedCount
		s.counts.RepairedCount += home.counts.RepairedCount
		s.counts.ReplayedCount += home.counts.ReplayedCount
		s.counts.StaleCount += home.counts.StaleCount
		home.counts = phase{}
	}
	s.Phases = append(s.Phases, s.counts)
	return nil
}

func runInParallel[T any](items []T, run func(T) error) error {
	var group errgroup.Group
	for _, item := range items {
		group.Go(func() error { return run(item) })
	}
	return group.Wait()
}

func (s *simulation) runRound(isOffering bool) error {
	sealedAt := s.now
	if err := s.runClients(isOffering); err != nil {
		return err
	}
	// A cross-border record follows the local ones of a batch with the same time.
	if err := s.executeCrossBorder(sealedAt - 1); err != nil {
		return err
	}
	if err := runInParallel(s.homes, (*simulatedHome).executeBatch); err != nil {
		return err
	}
	if err := s.runClients(isOffering); err != nil {
		return err
	}
	return runInParallel(s.homes, (*simulatedHome).sealBatch)
}

// runClients takes half a round.
func (s *simulation) runClients(isOffering bool) error {
	const duration = txn.LoadedAppendInterval / 2
	s.origins.advanceReported(s.now)
	err := runInParallel(s.clients, func(c *simulatedClient) error { return c.run(duration, isOffering) })
	s.now = s.now.Add(duration)
	for _, c := range s.clients {
		for _, a := range c.takeNewAttempts() {
			s.counts.End = max(s.counts.End, s.now.Add(duration), a.record.Position.Time)
			for home := range a.record.Homes.All() {
				s.homes[home].inTransit = append(s.homes[home].inTransit, a)
			}
			if a.record.IsCrossBorder() {
				s.crossBorder = append(s.crossBorder, a)
			}
		}
	}
	return err
}

func (s *simulation) executeCrossBorder(through txn.Time) (err error) {
	var due []*attempt
	s.crossBorder = slices.DeleteFunc(s.crossBorder, func(a *attempt) bool {
		if a.record.Position.Time <= through {
			due = append(due, a)
		}
		return a.record.Position.Time <= through
	})
	slices.SortFunc(due, func(a, b *attempt) int { return a.record.Position.Compare(b.record.Position) })
	var replay workspace.Replay
	for _, a := range due {
		if a.isCommitted, err = s.database.executeRecord(&replay, &a.record, a.record.Position); err != nil {
			return err
		}
		isValidated := true
		for home := range a.record.Homes.All() {
			isValidated = isValidated && s.homes[home].hasVerdict[a.record.Position]
			delete(s.homes[home].hasVerdict, a.record.Position)
		}
		if isValidated {
			s.counts.ValidatedCount++
		}
		// A cross-border commit takes 1.5 round trips.
		a.answeredAt = a.sentAt.Add(3 * a.getLongestDelay())
		if s.counts.CrossBorderCount++; !a.isCommitted {
			s.counts.StaleCount++
		}
	}
	return nil
}
