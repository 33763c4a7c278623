package segmentation

import "math"

// directionCount is the number of neighbors of a pixel. Directions d and d^1 are opposite.
const directionCount = 8

var directions = [directionCount][2]int{{1, 0}, {-1, 0}, {0, 1}, {0, -1}, {1, 1}, {-1, -1}, {-1, 1}, {1, -1}}

// The values of node.parent besides the directions.
const terminalParent, noParent = directionCount, directionCount + 1

// The values of node.tree.
const sourceTree, noTree, sinkTree int8 = 1, 0, -1

type node struct {
	// capacities are the residual capacities of the edges to the neighbors. They are 0 toward the outside of the grid.
	capacities [directionCount]int32
	// excess is the residual capacity from the source if it is positive, and to the sink if it is negative.
	excess int32
	// depth is the distance to the terminal, as of the augmentation with the number timestamp.
	depth, timestamp int32
	tree             int8
	parent           uint8
	isActive         bool
}

// gridGraph finds a minimum cut with the two search trees of Boykov and Kolmogorov (2004). It keeps its flow, so a cut after a
// change of the terminal capacities is fast. The grid has a frame of isolated nodes, which spares the bounds checks.
type gridGraph struct {
	nodes           []node
	stride          int
	offsets         [directionCount]int32
	active, orphans []int32
	timestamp       int32
}

func newGridGraph(width, height int) *gridGraph {
	graph := &gridGraph{nodes: make([]node, (width+2)*(height+2)), stride: width + 2}
	for direction, offset := range directions {
		graph.offsets[direction] = int32(offset[1]*graph.stride + offset[0])
	}
	return graph
}

func (g *gridGraph) getNode(x, y int) *node { return &g.nodes[(y+1)*g.stride+x+1] }

// getCapacity returns the residual capacity by which tree can grow from the node index in direction.
func (g *gridGraph) getCapacity(tree int8, index int32, direction uint8) *int32 {
	if tree == sourceTree {
		return &g.nodes[index].capacities[direction]
	}
	return &g.nodes[index+g.offsets[direction]].capacities[direction^1]
}

func (g *gridGraph) activateNode(index int32) {
	if !g.nodes[index].isActive {
		g.nodes[index].isActive, g.active = true, append(g.active, index)
	}
}

// maximizeFlow leaves exactly the nodes on the source's side of a minimum cut in sourceTree.
func (g *gridGraph) maximizeFlow() {
	for index := range g.nodes {
		current := &g.nodes[index]
		current.tree, current.parent, current.depth, current.timestamp = int8(min(max(current.excess, -1), 1)), noParent, 1, 0
		if current.tree != noTree {
			current.parent = terminalParent
			g.activateNode(int32(index))
		}
	}
	for g.timestamp = 0; len(g.active) > 0; {
		index := g.active[0]
		direction, hasPath := g.growTree(index)
		if !hasPath {
			g.nodes[index].isActive, g.active = false, g.active[1:]
			continue
		}
		g.timestamp++
		g.augmentPath(index, direction)
		for next := 0; next < len(g.orphans); next++ {
			g.adoptOrphan(g.orphans[next])
		}
		g.orphans = g.orphans[:0]
	}
}

// growTree adds the free neighbors of the node index to its tree, until it finds the other tree in some direction.
func (g *gridGraph) growTree(index int32) (direction uint8, hasPath bool) {
	current := &g.nodes[index]
	for ; direction < directionCount && current.tree != noTree; direction++ {
		neighbor := &g.nodes[index+g.offsets[direction]]
		if neighbor.tree == current.tree || *g.getCapacity(current.tree, index, direction) == 0 {
			continue
		}
		if neighbor.tree != noTree {
			return direction, true
		}
		neighbor.tree, neighbor.parent, neighbor.depth, neighbor.timestamp = current.tree, direction^1, current.depth+1, current.timestamp
		g.activateNode(index + g.offsets[direction])
	}
	return 0, false
}

// augmentPath saturates the path between the terminals through the edge from the node index in direction.
func (g *gridGraph) augmentPath(index int32, direction uint8) {
	ends, tree := [2]int32{index, index + g.offsets[direction]}, g.nodes[index].tree
	flow := *g.getCapacity(tree, index, direction)
	for _, end := range ends {
		for ; g.nodes[end].parent != terminalParent; end += g.offsets[g.nodes[end].parent] {
			flow = min(flow, *g.getCapacity(-g.nodes[end].tree, end, g.nodes[end].parent))
		}
		flow = min(flow, int32(g.nodes[end].tree)*g.nodes[end].excess)
	}
	*g.getCapacity(tree, index, direction) -= flow
	*g.getCapacity(-tree, index, direction) += flow
	for _, end := range ends {
		for isRoot := false; !isRoot; {
			current, next := &g.nodes[end], end
			var residual int32
			if isRoot = current.parent == terminalParent; isRoot {
				current.excess -= int32(current.tree) * flow
				residual = current.excess
			} else {
				*g.getCapacity(current.tree, end, current.parent) += flow
				capacity := g.getCapacity(-current.tree, end, current.parent)
				*capacity -= flow
				residual, next = *capacity, end+g.offsets[current.parent]
			}
			if residual == 0 {
				current.parent, g.orphans = noParent, append(g.orphans, end)
			}
			end = next
		}
	}
}

// measureDepth returns the distance of the node start from its terminal, or math.MaxInt32 if it descends from an orphan.
func (g *gridGraph) measureDepth(start int32) int32 {
	index, depth := start, int32(0)
	for ; g.nodes[index].timestamp != g.timestamp; depth++ {
		switch current := &g.nodes[index]; current.parent {
		case noParent:
			return math.MaxInt32
		case terminalParent:
			current.depth, current.timestamp = 1, g.timestamp
			depth--
		default:
			index += g.offsets[current.parent]
		}
	}
	depth += g.nodes[index].depth
	for remaining := depth; start != index; remaining-- {
		current := &g.nodes[start]
		current.depth, current.timestamp, start = remaining, g.timestamp, start+g.offsets[current.parent]
	}
	return depth
}

// adoptOrphan gives the node index the parent that is nearest to its terminal, or else removes it from its tree.
func (g *gridGraph) adoptOrphan(index int32) {
	orphan, minDepth := &g.nodes[index], int32(math.MaxInt32)
	parent := uint8(noParent)
	for direction := range uint8(directionCount) {
		if neighbor := index + g.offsets[direction]; g.nodes[neighbor].tree == orphan.tree && *g.getCapacity(-orphan.tree, index, direction) > 0 {
			if depth := g.measureDepth(neighbor); depth < minDepth {
				parent, minDepth = direction, depth
			}
		}
	}
	if parent != noParent {
		orphan.parent, orphan.depth, orphan.timestamp = parent, minDepth+1, g.timestamp
		return
	}
	for direction := range uint8(directionCount) {
		neighbor := index + g.offsets[direction]
		if g.nodes[neighbor].tree != orphan.tree {
			continue
		}
		if *g.getCapacity(-orphan.tree, index, direction) > 0 {
			g.activateNode(neighbor)
		}
		if g.nodes[neighbor].parent == direction^1 {
			g.nodes[neighbor].parent, g.orphans = noParent, append(g.orphans, neighbor)
		}
	}
	orphan.tree = noTree
}
