package linkproxy

import (
	"fmt"
	"slices"
	"time"

	"github.com/domicile-db/domicile/internal/base/txn"
)

const (
	// MaxDelay bounds Fault.Delay.
	MaxDelay      = time.Hour
	maxFaultCount = 1024
	// retransmissionTimeout is the minimum of Linux's TCP.
	retransmissionTimeout = 200 * time.Millisecond
)

// Fault changes every link between a node of SideA and a node of SideB, in both directions
// unless IsOneWay is set.
type Fault struct {
	// Description is shown to users.
	Description string       `json:"description"`
	SideA       []txn.NodeID `json:"side_a"`
	SideB       []txn.NodeID `json:"side_b"`
	// IsCut stops delivery without closing any connection, so that nodes notice only by timeout.
	IsCut bool `json:"cut,omitempty"`
	// IsOneWay limits the fault to what SideA sends to SideB.
	IsOneWay bool `json:"one_way,omitempty"`
	// Delay is added to the one-way delay, on top of other faults.
	Delay time.Duration `json:"delay_ns,omitempty"`
	// LossPercent of the writes arrive retransmissionTimeout late, and delay the rest of their connection.
	// The highest value of a link's faults applies.
	LossPercent float64 `json:"loss_percent,omitempty"`
	// Machine applies to the nodes of SideA.
	Machine MachineFault `json:"machine,omitzero"`
}

// MachineFault slows a node itself. A Proxy only lists it until Heal; the process that runs the Proxy applies it.
type MachineFault struct {
	// Pause is how long the node's process is stopped in each period.
	Pause     time.Duration `json:"pause_ns,omitempty"`
	SyncDelay time.Duration `json:"sync_delay_ns,omitempty"`
}

func (f *Fault) appliesTo(l link) bool {
	return slices.Contains(f.SideA, l.Source) && slices.Contains(f.SideB, l.Destination) ||
		!f.IsOneWay && slices.Contains(f.SideB, l.Source) && slices.Contains(f.SideA, l.Destination)
}

// conditions is the combined effect of the base delay and all faults on one link.
type conditions struct {
	delay       time.Duration
	isCut       bool
	lossPercent float64
}

// AddFault applies fault until Heal. Once it returns, no further byte crosses a link that it cuts.
func (p *Proxy) AddFault(fault Fault) error {
	if fault.Delay < 0 || fault.Delay > MaxDelay {
		return fmt.Errorf("delay is %s, expected 0 to %s", fault.Delay, MaxDelay)
	}
	if fault.LossPercent < 0 || fault.LossPercent > 100 {
		return fmt.Errorf("loss is %v%%, expected 0 to 100", fault.LossPercent)
	}
	for _, node := range slices.Concat(fault.SideA, fault.SideB) {
		if !p.hasNode(node) {
			return fmt.Errorf("node ID is %d, expected 1 to %d", node, len(p.listNodes()))
		}
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.faults) == maxFaultCount {
		return fmt.Errorf("%d faults are active, which is the limit: heal first", maxFaultCount)
	}
	p.faults = append(p.faults, fault)
	p.applyConditionsLocked()
	return nil
}

// Heal removes all faults. It closes the connections of the links that were cut, because they have
// lost bytes; their nodes then reconnect.
func (p *Proxy) Heal() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.faults = nil
	p.closeParkedLocked()
	p.applyConditionsLocked()
}

// ListFaults returns the active faults, oldest first.
func (p *Proxy) ListFaults() []Fault {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return slices.Clone(p.faults)
}

func (p *Proxy) applyConditionsLocked() {
	for _, loop := range p.loops {
		loop.updateConditions(p.getConditionsLocked)
	}
}

func (p *Proxy) getConditionsLocked(l link) conditions {
	result := conditions{delay: p.config.GetDelay(l.Source, l.Destination)}
	for i := range p.faults {
		if fault := &p.faults[i]; fault.appliesTo(l) {
			result.delay += fault.Delay
			result.lossPercent = max(result.lossPercent, fault.LossPercent)
			result.isCut = result.isCut || fault.IsCut
		}
	}
	return result
}
