package admin

import (
	"bufio"
	"context"
	"net/http"
	"strconv"
	"strings"
	"sync"
)

// NodeMetrics holds a node's metrics that have no labels, by name.
type NodeMetrics map[string]float64

// ReadNodeMetrics returns the metrics of each node that answers within 5 seconds, by node name.
func (c *Client) ReadNodeMetrics(ctx context.Context) map[string]NodeMetrics {
	ctx, cancel := context.WithTimeout(ctx, nodeStatusTimeout)
	defer cancel()
	results := map[string]NodeMetrics{}
	var mutex sync.Mutex
	var group sync.WaitGroup
	for _, node := range c.credentials.GetProfile().Nodes {
		group.Go(func() {
			if metrics, err := c.readMetrics(ctx, node.ClientAddress); err == nil {
				mutex.Lock()
				defer mutex.Unlock()
				results[node.Name] = metrics
			}
		})
	}
	group.Wait()
	return results
}

func (c *Client) readMetrics(ctx context.Context, address string) (NodeMetrics, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+address+"/metrics", nil)
	if err != nil {
		return nil, err
	}
	response, err := c.pool.HTTPClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	metrics, lines := NodeMetrics{}, bufio.NewScanner(response.Body)
	for lines.Scan() {
		name, text, _ := strings.Cut(lines.Text(), " ")
		if value, err := strconv.ParseFloat(text, 64); err == nil && !strings.Contains(name, "{") {
			metrics[name] = value
		}
	}
	return metrics, lines.Err()
}
