//go:build full

package programs

import (
	"errors"
	"fmt"
	"strconv"
	"testing"

	"github.com/redis/go-redis/v9"
)

func TestAReaderSeesAPipelinesWritesInOrderThroughFaults(t *testing.T) {
	losesNothing(t, func(s *site) program { return flagSetter{plainClient{s, s.database()}} })
}

// A flagSetter counts up some keys in one pipeline, while another connection reads them from the last to the first.
type flagSetter struct{ plainClient }

const keysInOrder = 6

func (c flagSetter) serve(b batch) error {
	return b.each(func(subscriber int) error {
		written := make(chan error, 1)
		go func() {
			_, err := c.store.Pipelined(c.Context(), func(p redis.Pipeliner) error {
				for i := range 2 * keysInOrder {
					p.Incr(c.Context(), fmt.Sprint(imsi(subscriber), ":", i%keysInOrder))
				}
				return nil
			})
			written <- err
		}()
		for {
			counts, err := c.readBackwards(subscriber)
			for i := 1; i < len(counts); i++ {
				if counts[i] < counts[i-1] {
					err = fmt.Errorf("a later write was seen without an earlier: %v", counts)
				}
			}
			if err != nil || len(written) > 0 {
				return errors.Join(err, <-written)
			}
		}
	})
}

func (c flagSetter) readBackwards(subscriber int) (counts []int, err error) {
	gets, _ := c.store.Pipelined(c.Context(), func(p redis.Pipeliner) error {
		for i := range keysInOrder {
			p.Get(c.Context(), fmt.Sprint(imsi(subscriber), ":", keysInOrder-1-i))
		}
		return nil
	})
	for _, get := range gets {
		if get.Err() != nil && !errors.Is(get.Err(), redis.Nil) {
			return nil, get.Err()
		}
		count, _ := strconv.Atoi(get.(*redis.StringCmd).Val())
		counts = append(counts, count)
	}
	return counts, nil
}

func (c flagSetter) verify(b batch) error {
	return b.each(func(subscriber int) error {
		counts, err := c.readBackwards(subscriber)
		if err == nil && fmt.Sprint(counts) != "[2 2 2 2 2 2]" {
			err = fmt.Errorf("the counts are %v", counts)
		}
		return err
	})
}
