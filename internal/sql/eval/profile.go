package eval

import (
	"encoding/binary"
	"time"

	"github.com/domicile-db/domicile/internal/sql/value"
)

// MeasurementFunction names the GatewayCall whose result is its Measurement.
const MeasurementFunction = "EXPLAIN ANALYZE"

// Profile is what EXPLAIN ANALYZE measures. Each slice has an element for each operator.
type Profile struct {
	LoopCounts, RowCounts []int64
	// StartupTimes is the time until the first row. Neither time includes that of the operator's consumer.
	StartupTimes, TotalTimes []time.Duration
}

// AdoptGatewayTimes replaces times, which the running node has measured, by those of the gateway. All replicas then give the same result.
func (c *Context) AdoptGatewayTimes(times []time.Duration) error {
	encoded, err := binary.Append(nil, binary.BigEndian, times)
	if err != nil {
		return err
	}
	count := value.NewInt(int64(len(times)))
	adopted, err := c.CallGateway(GatewayCall{Function: MeasurementFunction, Arguments: []value.Value{count}, Measurement: value.NewBytea(encoded)})
	if err == nil {
		_, err = binary.Decode(adopted.GetBytes(), binary.BigEndian, times)
	}
	return err
}
