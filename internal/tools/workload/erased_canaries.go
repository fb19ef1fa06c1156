package workload

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"
	"sync"
)

// RiderCanaries holds the personal text values that this driver's riders had before a run. It is indexed
// by home and then by rider ID, and has each value as the number after its FormatCanaryPrefix.
type RiderCanaries struct {
	data   dataset
	values []map[int64][]uint64
}

// ReadRiderCanaries reads the values of the riders and of their trips, at the gateways of their homes.
func ReadRiderCanaries(ctx context.Context, unchecked Target) (*RiderCanaries, error) {
	target, err := unchecked.normalize()
	if err != nil {
		return nil, err
	}
	data, err := readDataset(ctx, target)
	if err != nil {
		return nil, err
	}
	c := &RiderCanaries{data: data}
	for _, home := range data {
		var mutex sync.Mutex
		var tasks []sessionTask
		values := map[int64][]uint64{}
		splitIDs(home.riderCount, func(low, high int64) {
			tasks = append(tasks, func(ctx context.Context, s *session) error {
				riders, ridersError := s.query(ctx, "SELECT id, name, phone, card_token FROM riders WHERE home = $1 AND id >= $2 AND id <= $3", home.name, low, high)
				trips, tripsError := s.query(ctx, "SELECT rider_id, dropoff FROM trips WHERE home = $1 AND rider_id >= $2 AND rider_id <= $3", home.name, low, high)
				mutex.Lock()
				defer mutex.Unlock()
				for _, row := range append(riders, trips...) {
					for column, id := 1, row.getInt(0); column < len(row) && isOwnedBy(id, target.DriverIndex, target.DriverCount); column++ {
						if number, err := strconv.ParseUint(strings.TrimPrefix(row.getText(column), FormatCanaryPrefix(home.name)), 16, 64); err == nil {
							values[id] = append(values[id], number)
						}
					}
				}
				return errors.Join(ridersError, tripsError)
			})
		})
		if err := runTasks(ctx, target, home.index, scanSessionsPerRegion, "", tasks); err != nil {
			return nil, err
		}
		c.values = append(c.values, values)
	}
	return c, nil
}

// WriteErased writes to path, one on each line, the values that the acknowledged erasures of history have
// erased: those of c, and the dropoffs of the trips that the run requested before the erasure.
func (c *RiderCanaries) WriteErased(path string, history *History) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	writer := bufio.NewWriter(file)
	for _, home := range c.data {
		erasures := history.Homes[home.index].Erasures
		for riderID, tripBound := range erasures {
			for _, number := range c.values[home.index][riderID] {
				if tripBound > 0 {
					fmt.Fprintln(writer, formatCanary(home.name, number))
				}
			}
		}
		for id, trip := range history.Homes[home.index].Trips {
			if id < erasures[trip.RiderID] && trip.Dropoff != "" {
				fmt.Fprintln(writer, trip.Dropoff)
			}
		}
	}
	return errors.Join(writer.Flush(), file.Close())
}
