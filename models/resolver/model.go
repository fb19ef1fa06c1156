package main

import (
	"fmt"
	"math/rand/v2"
	"slices"
)

const (
	tickCount    = 2000
	ticksPerEra  = 40
	openingValue = 20
	// maxDelayTicks bounds the lag of a read, the delay of a submission, and the time for which a replayed record is pending.
	maxDelayTicks = 4
)

// outcomeCounts says what the histories have exercised.
type outcomeCounts struct {
	ResolvedCount, RepairedCount, StaleRepairCount, ValidatedCount, ReplayedCount int
}

// version is one declared write of the serial history. Its owner knows after from tick knownAt on.
type version struct {
	seal
	declared               access
	before, after, knownAt int
}

type submission struct {
	*record
	arrivesAt int
}

// homeLog is what outlives a leader.
type homeLog struct {
	leader          *leader
	seals           []seal
	highestFragment seal
	inTransit       []submission
}

func (h *homeLog) getTail() seal { return h.seals[len(h.seals)-1] }

type model struct {
	mutation     mutation
	random       *rand.Rand
	counts       *outcomeCounts
	now          int
	logs         [homeCount]homeLog
	lastTieBreak int
	// The records at or below executed are in versions, and the others with a position in unexecuted.
	executed   seal
	unexecuted []*record
	versions   map[rowKey][]version
}

// checkHistories returns the first difference between a logged outcome and serial execution.
func checkHistories(seedCount uint64, planted mutation) (counts outcomeCounts, _ error) {
	for seed := range seedCount {
		m := &model{mutation: planted, random: rand.New(rand.NewPCG(seed, 0)), counts: &counts, versions: map[rowKey][]version{}}
		for home := range m.logs {
			m.logs[home] = homeLog{leader: &leader{model: m, home: home}, seals: []seal{{}}}
		}
		for m.now = 1; m.now <= tickCount; m.now++ {
			for range m.random.IntN(2 + int(seed%3)) {
				m.submitRecord(m.drawRecord())
			}
			for home := range m.logs {
				m.tickLog(&m.logs[home])
			}
			if err := m.executeRecords(); err != nil {
				return counts, fmt.Errorf("seed %d: %w", seed, err)
			}
		}
	}
	return counts, nil
}

func (m *model) drawDelay() int { return m.random.IntN(maxDelayTicks) }

// drawEra returns the era at tick for a node that learns of eras late.
func (m *model) drawEra(tick int) int { return max(tick-m.drawDelay(), 0) / ticksPerEra }

func (m *model) drawRecord() *record {
	r := &record{isCrossBorder: m.random.IntN(3) == 0}
	r.isSpan = !r.isCrossBorder && m.random.IntN(30) == 0
	firstKey, keyCount := m.random.IntN(homeCount)*keysPerHome, keysPerHome
	if r.isCrossBorder {
		firstKey, keyCount = 0, homeCount*keysPerHome
	}
	for _, offset := range m.random.Perm(keyCount)[:1+m.random.IntN(3)] {
		a := access{key: rowKey(firstKey + offset), mode: accessMode(m.random.IntN(2))}
		// Every third key is an account, which gets little but adds.
		if (a.key%3 == 0) == (m.random.IntN(8) > 0) {
			a.mode, a.delta = addToRow, m.random.IntN(21)-12
		}
		r.accesses = append(r.accesses, a)
	}
	return r
}

func (m *model) getValue(key rowKey) int {
	if versions := m.versions[key]; len(versions) > 0 {
		return versions[len(versions)-1].after
	}
	return openingValue
}

// readRow returns the answer of an owner that has reached frontier. It fails if an assignment is pending.
func (m *model) readRow(key rowKey, frontier seal) (input interval, isKnown bool) {
	value, isKnown := m.getValue(key), true
	for _, v := range slices.Backward(m.versions[key]) {
		switch {
		case frontier.isBelow(v.seal):
		case v.knownAt <= m.now:
			return interval{value + input.low, value + input.high}, isKnown
		case v.declared.mode == addToRow:
			input = interval{input.low + min(v.declared.delta, 0), input.high + max(v.declared.delta, 0)}
		default:
			isKnown = m.mutation == ignorePendingWrites
		}
		value = v.before
	}
	return interval{value + input.low, value + input.high}, isKnown
}

// speculate is the dry run of a gateway.
func (m *model) speculate(r *record) {
	r.era = m.drawEra(m.now)
	for home := range m.logs {
		seals := m.logs[home].seals
		executedCount, _ := slices.BinarySearchFunc(seals, seal{m.executed.era, m.executed.time + 1}, seal.compare)
		r.frontiers[home] = seals[max(executedCount-1-m.random.IntN(2), 0)]
	}
	for _, a := range r.accesses {
		input, isKnown := m.readRow(a.key, r.frontiers[a.key.getHome()])
		if r.isSpan || !isKnown || input.low != input.high && (a.mode != addToRow || input.computeSlack(a.delta) < 0) {
			return
		}
		r.inputs = append(r.inputs, input)
	}
	r.speculation = new(r.runProgram(r.era, r.inputs))
}

func (m *model) submitRecord(r *record) {
	m.speculate(r)
	if r.isCrossBorder {
		tick := m.now + maxDelayTicks - 2 + m.drawDelay()
		r.position = position{seal{m.drawEra(tick - m.drawDelay()), tick}, crossBorderTieBreak + m.random.IntN(1<<30)}
		if !m.executed.isBelow(r.position.seal) {
			return
		}
		m.unexecuted = append(m.unexecuted, r)
	}
	for _, home := range r.listHomes() {
		m.logs[home].inTransit = append(m.logs[home].inTransit, submission{r, m.now + m.drawDelay()/2})
	}
}

func (m *model) replaceLeader(h *homeLog) {
	if m.mutation == acceptLostVerdict {
		for _, r := range h.leader.fragments {
			r.verdictCount++
		}
	}
	h.leader = &leader{model: m, home: h.leader.home, floor: h.getTail()}
	if h.leader.floor.isBelow(h.highestFragment) && m.mutation != forgetFragments {
		h.leader.floor = h.highestFragment
	}
}

func (m *model) tickLog(h *homeLog) {
	if m.random.IntN(60) == 0 {
		m.replaceLeader(h)
	}
	if m.random.IntN(3) == 0 {
		return
	}
	next := seal{max(h.getTail().era, m.drawEra(m.now)), m.now}
	var records []*record
	h.inTransit = slices.DeleteFunc(h.inTransit, func(s submission) bool {
		switch {
		case s.arrivesAt > m.now:
			return false
		case !s.isCrossBorder:
			records = append(records, s.record)
		case h.getTail().isBelow(s.position.seal):
			s.acceptedCount++
			h.leader.addFragment(s.record)
			h.highestFragment = slices.MaxFunc([]seal{h.highestFragment, s.position.seal}, seal.compare)
		}
		return true
	})
	h.leader.sealBatch(next, records)
	h.seals = append(h.seals, next)
}

// executeRecords executes the records that all seals have passed.
func (m *model) executeRecords() error {
	m.executed = slices.MinFunc([]seal{m.logs[0].getTail(), m.logs[1].getTail()}, seal.compare)
	slices.SortFunc(m.unexecuted, compareRecords)
	for ; len(m.unexecuted) > 0 && !m.executed.isBelow(m.unexecuted[0].position.seal); m.unexecuted = m.unexecuted[1:] {
		if err := m.executeRecord(m.unexecuted[0]); err != nil {
			return err
		}
	}
	return nil
}

func (m *model) executeRecord(r *record) error {
	var inputs []interval
	for _, a := range r.accesses {
		inputs = append(inputs, interval{m.getValue(a.key), m.getValue(a.key)})
	}
	expected, installed, requiredCount := r.runProgram(r.position.era, inputs), r.logged, len(r.listHomes())
	switch isFencedOff := m.random.IntN(20) == 0; {
	case !r.isCrossBorder:
	case isFencedOff || r.acceptedCount < requiredCount:
		expected.writes = nil
	case r.verdictCount == requiredCount || r.verdictCount > 0 && m.mutation == acceptOneVerdict:
		installed = r.speculation
		m.counts.ValidatedCount++
	}
	if installed == nil {
		m.counts.ReplayedCount++
	} else if !installed.isEqual(expected) {
		return fmt.Errorf("the record at %v has the outcome %+v, and serial execution gives %+v", r.position, *installed, expected)
	}
	m.addVersions(r, expected.writes)
	return nil
}

func (m *model) addVersions(r *record, writes []write) {
	knownAt := m.now
	if r.logged == nil {
		knownAt += m.drawDelay()
	}
	for _, a := range r.accesses {
		if a.mode == readRow {
			continue
		}
		v := version{seal: r.position.seal, declared: a, before: m.getValue(a.key), after: m.getValue(a.key), knownAt: knownAt}
		if index := slices.IndexFunc(writes, func(w write) bool { return w.key == a.key }); index >= 0 && writes[index].isDelta {
			v.after += a.delta
		} else if index >= 0 {
			v.after = writes[index].value
		}
		if earlier := m.versions[a.key]; len(earlier) > 0 {
			v.knownAt = max(v.knownAt, earlier[len(earlier)-1].knownAt)
		}
		m.versions[a.key] = append(m.versions[a.key], v)
	}
}
