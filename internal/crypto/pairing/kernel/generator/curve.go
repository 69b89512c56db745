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

// rescale returns X·z² and Y·z³.
func (c coordinateField) rescale(f *formula, p jacobianPoint, z vector) jacobianPoint {
	zSquared := f.reduce(c.square(f, z))
	x := f.reduce(c.multiply(f, p.x, zSquared))
	return jacobianPoint{x: x, y: f.reduce(c.multiply(f, p.y, f.reduce(c.multiply(f, zSquared, z))))}
}

// addScaled sets result to the sum of two points whose X and Y refer to the same Z, which getZ computes.
func (c coordinateField) addScaled(f *formula, result, first, second jacobianPoint, getZ func() vector) {
	run, rise := f.normalize(subtract(second.x, first.x)), f.normalize(subtract(second.y, first.y))
	runSquared := f.reduce(c.square(f, run))
	runCubed, scaledX := f.reduce(c.multiply(f, runSquared, run)), f.reduce(c.multiply(f, runSquared, first.x))
	x3 := f.reduceInto(result.x, subtract(c.square(f, rise), add(runCubed, scale(2, scaledX))))
	f.reduceInto(join(result.y, result.z), join(
		subtract(c.multiply(f, rise, subtract(scaledX, x3)), c.multiply(f, first.y, runCubed)), c.multiply(f, getZ(), run)))
}

func (c coordinateField) defineAddPoint(f *formula) {
	point, other := c.getPoint(f, "point"), c.getPoint(f, "other")
	c.addScaled(f, point, c.rescale(f, point, other.z), c.rescale(f, other, point.z),
		func() vector { return f.reduce(c.multiply(f, point.z, other.z)) })
}

func (c coordinateField) defineAddAffinePoint(f *formula) {
	point, other := c.getPoint(f, "point"), f.getParameter("other", append([]int{2}, c.dimensions...)...)
	affine := jacobianPoint{x: other[:len(other)/2], y: other[len(other)/2:]}
	c.addScaled(f, point, point, c.rescale(f, affine, point.z), func() vector { return point.z })
}

// defineAddProjective is the complete formula of Renes, Costello and Batina for Y²Z = X³ + bZ³ with 3b = 2. That curve
// is isomorphic to the one of G1, whose 3b = 12 would overflow a product. Its order is odd, so no case is exceptional.
func defineAddProjective(f *formula) {
	p, q := f.getParameter("x", 3), f.getParameter("y", 3)
	xx, yy, zz := f.multiply(p[0:1], q[0:1]), f.multiply(p[1:2], q[1:2]), f.multiply(p[2:3], q[2:3])
	multiplySums := func(i, j int) vector {
		return f.call(multiplyPrimitive, nil, join(add(p[i:i+1], p[j:j+1]), add(q[i:i+1], q[j:j+1])))
	}
	xy, yz := f.reduce(subtract(multiplySums(0, 1), add(xx, yy))), f.reduce(subtract(multiplySums(1, 2), add(yy, zz)))
	xz, tripled := f.reduce(subtract(multiplySums(0, 2), add(xx, zz))), f.reduce(scale(3, xx))
	sum, difference := f.reduce(add(yy, scale(2, zz))), f.reduce(subtract(yy, scale(2, zz)))
	f.reduceInto(f.getParameter("z", 3), join(
		subtract(f.multiply(xy, difference), scale(2, f.multiply(yz, xz))),
		add(f.multiply(sum, difference), scale(2, f.multiply(tripled, xz))),
		add(f.multiply(yz, sum), f.multiply(tripled, xy))))
}
