package freehand

import (
	"math"

	"github.com/sketchmix/sketchmix/internal/model/gan/plane"
)

// patternStyles have marks that neither the photo nor the layout determines, or that are faint. The models lose some of them,
// so they test the quality verdict.
var patternStyles = map[string]func(s site) float32{
	"stripes": func(s site) float32 { return max(s.drawOutline(3), 0.8*s.fillWhere(s.y%50 < 20)) },
	"bands":   func(s site) float32 { return max(s.drawOutline(3), 0.8*s.fillWhere((s.x+s.y)%120 < 45)) },
	"dots": func(s site) float32 {
		return max(s.drawOutline(3), s.fillWhere(math.Hypot(float64(s.x%58-29), float64(s.y%58-29)) < 9))
	},
	"folds": func(s site) float32 {
		return max(s.drawOutline(2.5), 0.15*s.fillWhere(true), 0.3*s.fillWhere(s.isFold))
	},
	"drape": func(s site) float32 { return max(s.drawOutline(2.5), s.fillWhere(true)*(0.25+0.1*s.drift)) },
	"dashed": func(s site) float32 {
		return max(s.drawOutline(3)*plane.ConvertBool((s.x/14+s.y/14)%2 == 0), 0.7*s.drawEdges(1.2))
	},
	"contours":   func(s site) float32 { return max(s.drawOutline(3), s.fillWhere(isNear(s.drift, 0, 0.07))) },
	"plaid":      func(s site) float32 { return s.drawFlat(0.7 * s.fillWhere(s.x%61 < 4 || s.y%61 < 4)) },
	"pinstripes": func(s site) float32 { return s.drawFlat(0.7 * s.fillWhere(s.x%14 < 3)) },
	"blots":      func(s site) float32 { return max(s.drawOutline(4), 0.7*s.fillWhere(s.drift > 0.8)) },
	"waves": func(s site) float32 {
		return max(s.drawOutline(3), 0.8*s.fillWhere((s.y+int(8+8*math.Sin(float64(s.x)/9)))%37 < 4))
	},
	"charcoal": func(s site) float32 {
		return max(s.drawOutline(6+2*s.drift), s.fillWhere(true)*s.shade*s.shade) * plane.Clamp(0.8+0.25*s.grain, 0, 1)
	},
	"negative": func(s site) float32 { return 0.9 * s.fillWhere(s.edgeDistance > 2) },
	"vignette": func(s site) float32 { return s.drawFlat(0.6 * s.fillWhere(true) * (1 - s.depth/60)) },
	"halftone": func(s site) float32 {
		return max(s.drawOutline(3), s.fillWhere(math.Hypot(float64(s.x%14)-6.5, float64(s.y%14)-6.5) < float64(7*s.shade)))
	},
}
