package value

import (
	"fmt"
	"math"
	"strconv"
	"strings"

	"github.com/domicile-db/domicile/internal/base/txn"
)

// lsnsPerMicrosecond is the rate at which LSNs grow.
const lsnsPerMicrosecond = 1 << 10

// LSN is a log sequence number of the replication protocol.
type LSN uint64

// ConvertToLSN returns the lowest LSN of a transaction at time.
func ConvertToLSN(time txn.Time) LSN { return LSN(time) * lsnsPerMicrosecond }

// GetTime is the inverse of ConvertToLSN.
func (l LSN) GetTime() txn.Time { return txn.Time(l / lsnsPerMicrosecond) }

// String returns PostgreSQL's text format.
func (l LSN) String() string { return fmt.Sprintf("%X/%X", uint32(l>>32), uint32(l)) }

// ParseLSN is the inverse of LSN.String.
func ParseLSN(text string) (LSN, error) {
	const maxDigitCount = 8
	highText, lowText, _ := strings.Cut(text, "/")
	high, highErr := strconv.ParseUint(highText, 16, 32)
	low, lowErr := strconv.ParseUint(lowText, 16, 32)
	if highErr != nil || lowErr != nil || max(len(highText), len(lowText)) > maxDigitCount {
		return 0, newSyntaxError(PgLSN, text)
	}
	return LSN(high<<32 | low), nil
}

// NewUnsigned returns a value of kind PgLSN or XID8. Its number is offset by 2^63, so that it has the order of an int64.
func NewUnsigned(kind Kind, number uint64) Value {
	return Value{kind: kind, number: int64(number) ^ math.MinInt64}
}

// GetUnsigned returns a value of kind PgLSN or XID8.
func (v Value) GetUnsigned() uint64 { return uint64(v.number ^ math.MinInt64) }
