package curve

import (
	"image"
	"math"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

var testOptions = FitOptions{Tolerance: 0.4, SmoothingCount: 2, CornerCount: 4}

func computeDistance(point Point, line Polyline) float64 {
	distance := math.Inf(1)
	for _, other := range line.Resample(0.05) {
		distance = min(distance, other.Subtract(point).GetLength())
	}
	return distance
}

func buildPolygon(vertices ...Point) (path Path) {
	for i, vertex := range vertices {
		path = append(path, newLine(vertex, vertices[(i+1)%len(vertices)]))
	}
	return path
}

func TestCircleBecomesFewSmoothSegments(t *testing.T) {
	t.Parallel()
	for _, radius := range []float64{2, 4, 10, 80} {
		var circle Polyline
		for degrees := range 360 {
			sine, cosine := math.Sincos(float64(degrees) * math.Pi / 180)
			circle = append(circle, Point{radius * cosine, radius * sine})
		}
		path := FitPath(append(circle, circle[0]).Resample(0.7), testOptions)
		require.True(t, path.IsClosed())
		require.LessOrEqual(t, len(path), 6)
		for i := range path {
			next := &path[(i+1)%len(path)]
			require.InDelta(t, 1, path[i].computeVelocity(1).Normalize().Dot(next.computeVelocity(0).Normalize()), 1e-6, "radius %g", radius)
			require.InDelta(t, radius, path[i].computePoint(0.5).GetLength(), 0.5)
		}
	}
}

func TestRoundedRectangleBecomesFourLines(t *testing.T) {
	t.Parallel()
	rectangle := buildPolygon(Point{0, 0}, Point{30, 0}, Point{30, 20}, Point{0, 20})
	path := FitPath(blurPolyline(rectangle.Flatten(0.1).Resample(0.7), 1).Resample(0.7), testOptions)
	require.True(t, path.IsClosed())
	require.Len(t, path, len(rectangle))
	for i := range path {
		require.True(t, path[i].IsLine())
		require.Less(t, path[i][0].Subtract(rectangle[i][0]).GetLength(), 0.2)
	}
}

func TestAnyPolylineGivesAConnectedPathNearIt(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		points := Polyline(rapid.SliceOfN(rapid.Custom(func(t *rapid.T) Point {
			return Point{float64(rapid.IntRange(0, 30).Draw(t, "x")), float64(rapid.IntRange(0, 30).Draw(t, "y"))}
		}), 1, 6).Draw(t, "points"))
		if rapid.Bool().Draw(t, "isClosed") {
			points = append(points, points[0])
		}
		path := FitPath(points.Resample(0.7), testOptions)
		for i := range path {
			require.Less(t, computeDistance(path[i].computePoint(0.5), points), 2.5)
			require.True(t, i == 0 || path[i][0] == path[i-1][3])
		}
	})
}

func sumInk(ink *image.Alpha) (sum float64) {
	for _, value := range ink.Pix {
		sum += float64(value) / math.MaxUint8
	}
	return sum
}

func TestRasterizedShapesCoverTheirArea(t *testing.T) {
	t.Parallel()
	square, hole := buildPolygon(Point{-10, 10.5}, Point{90, 10.5}, Point{90, 300}, Point{-10, 300}),
		buildPolygon(Point{20, 40}, Point{20, 140}, Point{50, 140})
	for name, test := range map[string]struct {
		shape        Shape
		expectedArea float64
	}{
		"stroke":       {Shape{[]Path{{newLine(Point{20, 20}, Point{80, 100})}}, 6, 255}, 100*6 + 9*math.Pi},
		"hairline":     {Shape{[]Path{{newLine(Point{-20, 20.5}, Point{200, 20.5})}}, 0.5, 255}, 100 * 0.5},
		"gray dot":     {Shape{[]Path{{newLine(Point{50, 50}, Point{50, 50})}}, 20, 51}, 0.2 * 100 * math.Pi},
		"clipped fill": {Shape{[]Path{square, hole}, 0, 255}, 90*139.5 - 100*30/2},
	} {
		ink := Drawing{{Shapes: []Shape{test.shape}}}.Rasterize(image.Pt(100, 150))
		require.InEpsilon(t, test.expectedArea, sumInk(ink), 0.01, name)
	}
}

func TestWarpedPathFollowsTheWarpedPoints(t *testing.T) {
	t.Parallel()
	mapPoint := func(point Point) Point { return Point{point.X * (1 + 0.3*math.Sin(point.Y/20)), point.Y} }
	path := buildPolygon(Point{0, 0}, Point{60, 0}, Point{60, 200})
	warped := Drawing{{Shapes: []Shape{{Paths: []Path{path}, Width: 3}}}}.Warp(mapPoint, 0.1)[0].Shapes[0]
	require.EqualValues(t, 3, warped.Width)
	require.True(t, warped.Paths[0].IsClosed())
	for _, point := range path.Flatten(1).Resample(10) {
		require.Less(t, computeDistance(mapPoint(point), warped.Paths[0].Flatten(0.01)), 0.15)
	}
}

func blurPolyline(points Polyline, sigma float64) Polyline {
	weights := listGaussianWeights(sigma)
	points.blur(points, make(Polyline, len(points)+2*len(weights)), weights)
	return points
}
