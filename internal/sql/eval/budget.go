package eval

import (
	"math/bits"

	"github.com/domicile-db/domicile/internal/base/kv"
	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// Limits of one transaction. Replicas must agree on them, so they are part of the log format.
const (
	// MaxStepCount bounds the work of a sequenced transaction. A step is a statement, a loop iteration, an intermediate
	// row, or the work of an expression that takes about as long.
	MaxStepCount = 20_000_000
	// MaxRowCount bounds the stored rows that a sequenced transaction reads or writes.
	MaxRowCount = 4_000_000
	// MaxWrittenBytes bounds the keys and rows that a transaction writes.
	MaxWrittenBytes = 64 << 20
	// MaxMemoryBytes bounds the rows that sorts, hash tables and results hold at one time.
	MaxMemoryBytes = 512 << 20
	// MaxDefinitionCount bounds the definitions that the DDL of a transaction visits, in tables. Each statement, and each of its edits
	// of the catalog, visits all. Every node repeats that work while later global transactions wait.
	MaxDefinitionCount = 4_000_000
)

// memoryReportBytes is the growth of Budget.MemoryBytes between two calls of kv.Store.ReportMemory.
const memoryReportBytes = 64 << 10

// InterruptInterval is the number of steps between two polls of Context.Interrupt.
const InterruptInterval = 1024

// Budget is what a transaction has used of its limits. In a sequenced transaction every count is a
// function of public data, so all replicas fail at the same step.
type Budget struct {
	StepCount    int
	RowCount     int
	WrittenBytes int
	MemoryBytes  int
	// DefinitionCount is positive once the transaction has run DDL.
	DefinitionCount int
	// These are not limits, but like the counts they carry over from each statement to the next.
	RowIDCount, GatewayCallCount, PersonalDrawCount, SettingChangeCount int
	// HasChangedSlots means that the transaction has created or dropped a replication slot. It is false before cluster version 5.
	HasChangedSlots bool
	Deferral
	// ErasureCount counts the calls of domicile.erase.
	ErasureCount int
	// MayHaveHomedWrites tells DDL that a table of this transaction may have rows.
	MayHaveHomedWrites bool
	// HasSkippedError is set once a reconnaissance has continued where a replay on the same rows would fail.
	HasSkippedError bool
	// ReplayLimitExponent is log2 of the step limit that LimitReplay has set, or else 0.
	ReplayLimitExponent uint8
	// allocatedBytes counts large values since the last measurement of the stack.
	allocatedBytes int
	// Nonce tells the transaction from others with the same start time.
	Nonce uint32
	// DeletedSubjects holds the keys of the data subjects that the transaction has deleted.
	DeletedSubjects KeySet
	RowChanges      RowChanges
	// ReleasedKeyBytes is positive once the transaction has recorded the deletion of a data subject, which WrittenBytes omits.
	// With ReleaseBatchCount, it selects the row of the next such record. MaxBackupStart and LastBackupHash are fields of all.
	ReleasedKeyBytes, ReleaseBatchCount int
	MaxBackupStart                      txn.Time
	LastBackupHash                      int64
}

// SetSeed derives the random state and the Nonce from the seed of the transaction.
func (c *Context) SetSeed(seed uint64) {
	c.Environment.SetSeed(seed)
	c.Nonce = uint32(seed)
}

// minReplayLimitExponent lets every replay take 2^16 steps.
const minReplayLimitExponent = 16

// GetStepExponent returns the lowest n such that b has used fewer than 2^(n-1) steps, or 0 if it has used none.
func (b *Budget) GetStepExponent() uint8 { return uint8(bits.Len(uint(2 * b.StepCount))) }

// LimitReplay takes the GetStepExponent of a reconnaissance. A replay that passes 2^stepExponent steps has met very
// different rows. It then aborts, so that the gateway, and not every replica, finds its real cost.
func (b *Budget) LimitReplay(stepExponent uint8) {
	b.ReplayLimitExponent = max(stepExponent, minReplayLimitExponent)
}

// ChargeStep counts one statement, loop iteration or intermediate row, and polls Interrupt.
func (c *Context) ChargeStep() error {
	if c.StepCount++; c.StepCount%InterruptInterval != 0 {
		return nil
	}
	return c.checkSteps()
}

// ChargeSteps is ChargeStep, count times.
func (c *Context) ChargeSteps(count int) error {
	previousCount := c.StepCount
	c.StepCount += count
	if c.StepCount/InterruptInterval == previousCount/InterruptInterval {
		return nil
	}
	return c.checkSteps()
}

func (c *Context) checkSteps() error {
	if c.ReplayLimitExponent != 0 && c.StepCount>>c.ReplayLimitExponent != 0 {
		return kv.ErrStaleGuess
	}
	if c.StepCount-c.StepCount%InterruptInterval > MaxStepCount && c.Mode != ReadOnly {
		return sqlerr.New(sqlerr.ProgramLimitExceeded, "write transaction exceeds the limit of %d steps", MaxStepCount)
	}
	if c.Interrupt != nil {
		return c.Interrupt()
	}
	return nil
}

// ChargeRow counts one stored row that was read or written, which is also a step.
func (c *Context) ChargeRow() error {
	if c.RowCount++; c.RowCount > MaxRowCount && c.Mode != ReadOnly {
		return sqlerr.New(sqlerr.ProgramLimitExceeded, "write transaction exceeds the limit of %d rows", MaxRowCount)
	}
	return c.ChargeStep()
}

// ChargeWrite counts one written row or index entry of byteCount bytes, its key included.
func (c *Context) ChargeWrite(byteCount int) error {
	if c.WrittenBytes += byteCount; c.WrittenBytes > MaxWrittenBytes {
		return sqlerr.New(sqlerr.ProgramLimitExceeded, "transaction writes more than %d MiB", MaxWrittenBytes>>20).
			WithHint("Divide the rows among several transactions. 'domicile import' does so for a CSV file.")
	}
	return c.ChargeRow()
}

// ReserveMemory counts byteCount bytes as held until ReleaseMemory, even if it fails.
func (c *Context) ReserveMemory(byteCount int) error {
	if c.MemoryBytes += byteCount; c.MemoryBytes > MaxMemoryBytes {
		return sqlerr.New(sqlerr.ProgramLimitExceeded, "statement holds more than %d MiB of rows in memory", MaxMemoryBytes>>20)
	}
	if c.MemoryBytes/memoryReportBytes > (c.MemoryBytes-byteCount)/memoryReportBytes && c.Store != nil {
		return c.Store.ReportMemory(c.MemoryBytes)
	}
	return nil
}

// CheckBufferSize fails if the statement has no memory for a buffer of byteCount bytes that joins several values. One large value
// may be in it many times. A buffer up to the size of one value is free, as is any in the replay of a record before cluster version 5.
func (c *Context) CheckBufferSize(byteCount int) error {
	if byteCount <= value.MaxSize || c.Mode == Replay && c.ClusterVersion < 5 {
		return nil
	}
	defer c.ReleaseMemory(byteCount)
	return c.ReserveMemory(byteCount)
}

// ReleaseMemory undoes ReserveMemory.
func (c *Context) ReleaseMemory(byteCount int) { c.MemoryBytes -= byteCount }
