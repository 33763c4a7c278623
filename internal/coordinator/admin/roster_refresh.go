package admin

import (
	"context"
	"os"
	"sync"
	"time"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

// rosterBytesPerSecond of the home's roster let invitations and status reports reuse it for one second. Its refreshes then take about 1% of the time, so
// a series of invitations is linear in their number. A smaller roster, of up to about 700 studios, is always refreshed.
const rosterBytesPerSecond = 128 << 10

const maxRosterReuse = time.Minute

// hasRecentRoster reports whether an invitation or a status report need not refresh the home's roster. A revocation or a removal always does.
func (c *Client) hasRecentRoster() bool {
	file, err := os.Stat(getRosterPath(c.home))
	return err == nil && time.Since(file.ModTime()).Abs() < min(time.Duration(file.Size()/rosterBytesPerSecond)*time.Second, maxRosterReuse)
}

// refreshGroup runs one refresh of the roster at a time. The callers that wait for it share the next one.
type refreshGroup struct {
	mutex sync.Mutex // guards the fields below
	// done is closed at the end of the refresh in progress, and nil without one.
	done       chan struct{}
	startCount uint64
	// roster is the result of the last successful refresh, whose start was number rosterOrdinal.
	roster        *apiv1.Roster
	rosterOrdinal uint64
}

// runRefresh returns the result of a refresh that has started after its call.
func (g *refreshGroup) runRefresh(ctx context.Context, refresh func(context.Context) (*apiv1.Roster, error)) (*apiv1.Roster, error) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	earlierCount := g.startCount
	for g.done != nil && g.rosterOrdinal <= earlierCount {
		if err := ctx.Err(); err != nil {
			return nil, err
		}
		done := g.done
		g.mutex.Unlock()
		select {
		case <-done:
		case <-ctx.Done():
		}
		g.mutex.Lock()
	}
	if g.rosterOrdinal > earlierCount {
		return g.roster, nil
	}
	g.done, g.startCount = make(chan struct{}), g.startCount+1
	g.mutex.Unlock()
	roster, err := refresh(ctx)
	if g.mutex.Lock(); err == nil {
		g.roster, g.rosterOrdinal = roster, g.startCount
	}
	close(g.done)
	g.done = nil
	return roster, err
}
