package main

// Points of y² = x³ + b are in Jacobian coordinates (X, Y, Z), with x = X/Z² and y = Y/Z³.

// coordinateField is Fp for the points of G1, and Fp2 for those of G2.
type coordinateField struct {
	dimensions []int
	square     func(f *formula, x vector) vector
	multiply   func(f *formula, x, y vector) vector
}

var (
	baseField      = coordinateField{nil, (*formula).square, (*formula).multiply}
	quadraticField = coordinateField{[]int{2}, (*formula).square2, (*formula).multiply2}
)

type jacobianPoint struct{ x, y, z vector }

func (c coordinateField) getPoint(f *formula, name string) jacobianPoint {
	point := f.getParameter(name, append([]int{3}, c.dimensions...)...)
	degree := len(point) / 3
	return jacobianPoint{point[:degree], point[degree : 2*degree], point[2*degree:]}
}

func (c coordinateField) defineDoublePoint(f *formula) {
	p := c.getPoint(f, "point")
	degree := len(p.x)
	first := f.reduce(join(scale(3, c.square(f, p.x)), scale(2, c.square(f, p.y))))
	slope, ySquared := first[:degree], first[degree:] // 3X² and 2Y²
	scaledX, slopeSquared := scale(2, c.multiply(f, p.x, ySquared)), c.square(f, slope)
	second := f.reduceInto(join(p.x, p.z, f.getParameter("temporary", c.dimensions...)), join(
		subtract(slopeSquared, scale(2, scaledX)), scale(2, c.multiply(f, p.y, p.z)), subtract(scale(3, scaledX), slopeSquared)))
	f.reduceInto(p.y, subtract(c.multiply(f, slope, second[2*degree:]), scale(2, c.square(f, ySquared))))
}

func (c coordinateField) defineAddPoint(f *formula) {
	point, other := c.getPoint(f, "point"), c.getPoint(f, "other")
	multiply := func(x, y vector) vector { return f.reduce(c.multiply(f, x, y)) }
	// rescale returns X·Z² and Y·Z³ for the X and Y of p and the Z of q.
	rescale := func(p, q jacobianPoint) (x, y vector) {
		zSquared := f.reduce(c.square(f, q.z))
		return multiply(p.x, zSquared), multiply(p.y, multiply(zSquared, q.z))
	}
	x1, y1 := rescale(point, other)
	x2, y2 := rescale(other, point)
	run, rise := f.normalize(subtract(x2, x1)), f.normalize(subtract(y2, y1))
	runSquared := f.reduce(c.square(f, run))
	runCubed, scaledX := multiply(runSquared, run), multiply(runSquared, x1)
	x3 := f.reduceInto(point.x, subtract(c.square(f, rise), add(runCubed, scale(2, scaledX))))
	f.reduceInto(join(point.y, point.z), join(
		subtract(c.multiply(f, rise, subtract(scaledX, x3)), c.multiply(f, y1, runCubed)),
		c.multiply(f, multiply(point.z, other.z), run)))
}
