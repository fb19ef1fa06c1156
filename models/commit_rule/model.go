package main

import "math/bits"

// model is one configuration. Regions and homes are numbered alike, and homeOf maps each log to its home.
type model struct {
	regionCount, homeCount, viewChangeCount int
	homeOf                                  []int
	rule, mutation                          string
	areCertificatesShared, hasWorld         bool
	// quorum is the number of witnesses that certify a log, and maxCutCount that of the regions cut off together.
	quorum, maxCutCount int
}

// state follows one transaction T at position p. Sets of regions are bit masks.
type state struct {
	// tag holds the witnesses of T's view: its members and the regions readmitted since, or all regions if quorum exceeds 1.
	view, tag, tagIsCurrent, changeCount uint8
	// cut is 0 while the network is unsettled, and then settledBit with the regions that are cut off.
	cut uint8
	// log holds, by log: 0 open, 1 accepted, 2 sealed without T, 3 sealed with T.
	log [3]uint8
	// mirrored and certified hold, by log, the regions that have done so through p.
	mirrored, certified [3]uint8
	// removed counts, by home, the removals since T was tagged.
	removed [2]uint8
	// witnesses and fence are by home and removal. fence is 0 open, 1 closed below p, 2 closed at or above.
	witnesses, fence [2][2]uint8
	// frozen, reported and reportedHigh hold regions, by removal and log.
	frozen, reported, reportedHigh [2][3]uint8
	// firstHigh holds, by log, the regions whose first report was at or above p. It is 0 if quorum is 1.
	firstHigh [3]uint8
}

const settledBit = 1 << 7

// getOwner returns the region of home h, or -1 for world.
func (m *model) getOwner(h int) int {
	if h == 1 && m.hasWorld {
		return -1
	}
	return h
}

func getBit(r int) uint8 {
	if r < 0 {
		return 0
	}
	return 1 << r
}

func (m *model) getLiveRegions(s *state) uint8 {
	return uint8(1<<m.regionCount-1) &^ s.cut
}

func (m *model) isQuorum(regions uint8) bool { return bits.OnesCount8(regions) >= m.quorum }

// isExploredCut reports whether the search cuts off regions. With a quorum above 1 it uses the symmetry of the
// regions that are no homes, and cuts only the last of them.
func (m *model) isExploredCut(regions uint8) bool {
	liveOthers := (uint8(1<<m.regionCount-1) &^ regions) >> m.homeCount
	return bits.OnesCount8(regions) <= m.maxCutCount && (m.quorum == 1 || liveOthers&(liveOthers+1) == 0)
}

func (m *model) holdsFragment(j int) bool { return j == 0 || m.homeOf[j] != m.homeOf[j-1] }

// isReportedHigh reports whether each partition of home h has a quorum of reports at or above p for fence e.
func (m *model) isReportedHigh(s *state, h, e int) bool {
	all, same := true, uint8(255)
	for j, hj := range m.homeOf {
		if hj == h {
			all = all && (m.isQuorum(s.reportedHigh[e][j]) || m.mutation == "onereport" && s.reportedHigh[e][j] != 0)
			if m.mutation == "minreport" {
				all = all && s.reportedHigh[e][j] == s.reported[e][j]
			}
			same &= s.reportedHigh[e][j]
		}
	}
	if m.mutation == "maxofmin" {
		return same != 0
	}
	return all
}

// decide applies the commit rule in region r, which can obtain the certificates of the regions in reach.
func (m *model) decide(s *state, r int, reach uint8) (commit, abort bool) {
	commit = s.tag != 0
	for h := 0; h < m.homeCount; h++ {
		certified, fencedHigh := true, false
		for j, hj := range m.homeOf {
			if hj != h {
				continue
			}
			has := s.mirrored[j]&getBit(r) != 0 || (r == m.getOwner(h) && s.log[j] >= 2)
			if m.holdsFragment(j) && has && s.log[j] == 2 {
				abort = true
			}
			if !has || (m.holdsFragment(j) && s.log[j] != 3) {
				commit = false
			}
			from := getBit(r)
			if m.areCertificatesShared || r == m.getOwner(h) {
				from = reach
			}
			if m.mutation != "outsider" {
				from &= s.tag
			}
			if s.witnesses[h][0] != 0 && m.mutation != "outsider" && m.mutation != "latewitness" && m.rule == "fix" {
				from &= s.witnesses[h][0]
			}
			hasQuorum := m.isQuorum(s.certified[j]&from) || m.mutation == "onecert" && s.certified[j]&from != 0
			if !hasQuorum && (m.holdsFragment(j) || m.mutation != "onepartition") {
				certified = false
			}
		}
		for e := 0; e < 2; e++ {
			if s.fence[h][e] == 1 {
				abort = true
				break // the global log is read in order: the first fence wins
			}
			if s.fence[h][e] == 2 || (m.rule == "fix" && s.witnesses[h][e] != 0 && m.isReportedHigh(s, h, e)) {
				fencedHigh = true
				break
			}
		}
		if !certified && !fencedHigh && m.getOwner(h) >= 0 && m.mutation != "nocert" {
			commit = false
		}
	}
	return commit, abort
}

// emitter receives a successor state and its step: a label, a region and a log, each -1 if none applies.
type emitter func(next state, label string, region, log int)

func (m *model) emitSuccessors(s state, emit emitter) {
	m.emitViewSteps(s, emit)
	m.emitLogSteps(s, emit)
	m.emitFenceSteps(s, emit)
}

func (m *model) emitViewSteps(s state, emit emitter) {
	live := m.getLiveRegions(&s)
	if s.tag == 0 && s.view&getBit(m.getOwner(0)) != 0 && (m.homeCount == 1 || m.hasWorld || s.view&2 != 0) {
		t := s
		t.tag, t.tagIsCurrent = s.view, 1
		if m.quorum > 1 && m.mutation != "viewquorum" {
			t.tag = live
		}
		emit(t, "gateway tags T with the current view", -1, -1)
	}
	if s.cut == 0 && s.tag != 0 {
		for regions := range uint8(1 << m.regionCount) {
			if m.isExploredCut(regions) {
				t := s
				t.cut, t.changeCount = settledBit|regions, 0
				emit(t, "network settles", -1, -1)
			}
		}
	}
	for r := 0; r < m.regionCount; r++ {
		in := s.view&getBit(r) != 0
		t := s
		if s.cut == 0 {
			if int(s.changeCount) >= m.viewChangeCount || (in && bits.OnesCount8(s.view) <= 2) {
				continue
			}
			t.changeCount++
		} else if in == (live&getBit(r) != 0) {
			continue
		}
		t.view ^= getBit(r)
		t.tagIsCurrent = 0
		if !in {
			if s.tag != 0 && m.mutation != "membersonly" {
				t.tag |= getBit(r)
			}
			emit(t, "view readmits", r, -1)
			continue
		}
		if r < m.homeCount && m.getOwner(r) == r && s.tag != 0 {
			switch m.rule {
			case "le":
				t.witnesses[r][s.removed[r]] = s.view &^ getBit(r)
				t.removed[r]++
			case "eq":
				if s.removed[r] == 0 && s.tagIsCurrent == 1 {
					t.witnesses[r][0] = s.tag &^ getBit(r)
				}
				t.removed[r] = 1
			default:
				if s.removed[r] == 0 {
					t.witnesses[r][0], t.removed[r] = m.selectFenceWitnesses(s.tag&^getBit(r)), 1
				}
			}
		}
		emit(t, "view removes", r, -1)
	}
}

// selectFenceWitnesses returns the regions whose reports a fence awaits. A later removal of its home does not change them.
func (m *model) selectFenceWitnesses(witnesses uint8) uint8 {
	if m.mutation == "onewitness" {
		return getBit(bits.TrailingZeros8(witnesses))
	}
	return witnesses
}

func (m *model) emitLogSteps(s state, emit emitter) {
	live := m.getLiveRegions(&s)
	for j, h := range m.homeOf {
		up := m.getOwner(h) < 0 || live&getBit(h) != 0
		if up && s.tag != 0 && m.holdsFragment(j) && (s.log[j] == 0 || (s.log[j] == 2 && m.mutation == "late")) {
			t := s
			t.log[j]++
			emit(t, "accepts", -1, j)
		}
		if up && s.log[j] < 2 {
			t := s
			t.log[j] += 2
			emit(t, "seals past p", -1, j)
		}
		for r := 0; r < m.regionCount; r++ {
			b := getBit(r)
			if r == m.getOwner(h) || live&b == 0 {
				continue
			}
			if s.log[j] >= 2 && s.mirrored[j]&b == 0 && (up || (s.mirrored[j]&live != 0 && m.mutation != "norelay")) {
				t := s
				t.mirrored[j] |= b
				if (s.frozen[0][j]|s.frozen[1][j])&b == 0 || m.mutation == "nofreeze" {
					t.certified[j] |= b
				}
				emit(t, "mirrors through p", r, j)
			}
			for e := 0; e < int(s.removed[h]); e++ {
				if s.frozen[e][j]&b == 0 {
					if s.witnesses[h][e]&b != 0 || (m.rule == "eq" && s.view&b != 0) {
						t := s
						t.frozen[e][j] |= b
						emit(t, "freezes", r, j)
					}
					continue
				}
				if s.fence[h][e] != 0 || s.witnesses[h][e]&b == 0 {
					continue
				}
				// A low report stays deliverable if it was true at the freeze.
				if s.reported[e][j]&b == 0 && s.certified[j]&b == 0 || (s.reported[e][j]&b == 0 && m.mutation == "nofreeze" && s.mirrored[j]&b == 0) {
					t := s
					t.reported[e][j] |= b
					emit(t, "reports <p", r, j)
				}
				if s.mirrored[j]&b != 0 && s.reportedHigh[e][j]&b == 0 && (s.reported[e][j]&b == 0 || m.rule == "fix") {
					t := s
					t.reported[e][j] |= b
					t.reportedHigh[e][j] |= b
					if m.quorum > 1 {
						t.firstHigh[j] |= b &^ s.reported[e][j]
					}
					emit(t, "reports >=p", r, j)
				}
			}
		}
	}
}

// isBounded reports whether no quorum can have certified log j beyond the reports for fence e.
func (m *model) isBounded(s *state, j, e int) bool {
	possible := s.witnesses[m.homeOf[j]][e] &^ s.reported[e][j]
	if !m.isQuorum(s.reportedHigh[e][j]) && m.mutation != "nobound" {
		possible |= s.firstHigh[j]
	}
	switch m.mutation {
	case "allbutone":
		possible &= possible - 1
	case "allreports":
		return possible == 0
	}
	return !m.isQuorum(possible)
}

func (m *model) emitFenceSteps(s state, emit emitter) {
	for h := 0; h < m.homeCount; h++ {
		for e := 0; e < 2; e++ {
			if s.witnesses[h][e] == 0 || s.fence[h][e] != 0 {
				continue
			}
			canClose := true
			for j, hj := range m.homeOf {
				canClose = canClose && (hj != h || m.isBounded(&s, j, e))
			}
			if !canClose {
				continue
			}
			t, label := s, "fence F<p on"
			t.fence[h][e] = 1
			if m.isReportedHigh(&s, h, e) {
				t.fence[h][e], label = 2, "fence F>=p on"
			}
			for j, hj := range m.homeOf {
				if hj == h {
					t.reported[e][j], t.reportedHigh[e][j], t.firstHigh[j] = 0, 0, 0
				}
			}
			emit(t, label, h, -1)
		}
	}
}
