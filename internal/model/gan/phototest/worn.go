package phototest

import (
	"image"
	"image/color"
	"math"
)

// WornShirt is the shirt of DrawWornShirt.
var WornShirt = Shirt{CenterX: 0.5, CenterY: 0.42, Width: 0.5, Height: 0.36}

// DrawWornShirt returns a square photo of a person in a blue shirt and dark trousers, in front of a pale wall.
func DrawWornShirt(size int) *image.NRGBA {
	photo, shirt := image.NewNRGBA(image.Rect(0, 0, size, size)), WornShirt.DrawMask(size)
	for index, share := range shirt.Values {
		column, row := index%size, index/size
		x, y := math.Abs(float64(column)/float64(size)-0.5), float64(row)/float64(size)
		tint := [3]float64{215, 215, 210}
		switch {
		case share > 0:
			tint = [3]float64{30, 80, 180}
		case math.Hypot(x, y-0.14) < 0.075, x < 0.04 && y > 0.14 && y < 0.3:
			tint = [3]float64{190, 130, 95}
		case x < 0.14 && y > 0.5 && y < 0.93:
			tint = [3]float64{60, 45, 35}
		}
		shading := 1 + 0.06*math.Sin(40*x+9*y) + 0.02*math.Sin(float64(column+row*row))
		photo.SetNRGBA(column, row, color.NRGBA{uint8(shading * tint[0]), uint8(shading * tint[1]), uint8(shading * tint[2]), 0xff})
	}
	return photo
}
