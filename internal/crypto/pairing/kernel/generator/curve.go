package main

// Points of y² = x³ + b are in Jacobian coordinates (X, Y, Z), with x = X/Z² and y = Y/Z³.

func defineDoublePoint(f *formula) {
	point := f.getParameter("point", 3)
	x, y, z := point[0:1], point[1:2], point[2:3]
	first := f.reduce(join(scale(3, f.square(x)), scale(2, f.square(y))))
	slope, ySquared := first[:1], first[1:] // 3X² and 2Y²
	scaledX, slopeSquared := scale(2, f.multiply(x, ySquared)), f.square(slope)
	second := f.reduceInto(join(x, z, f.getParameter("temporary")), join(
		subtract(slopeSquared, scale(2, scaledX)), scale(2, f.multiply(y, z)), subtract(scale(3, scaledX), slopeSquared)))
	f.reduceInto(y, subtract(f.multiply(slope, second[2:]), scale(2, f.square(ySquared))))
}

func defineAddPoint(f *formula) {
	point, other := f.getParameter("point", 3), f.getParameter("other", 3)
	multiply := func(x, y vector) vector { return f.reduce(f.multiply(x, y)) }
	// rescale returns X·Z² and Y·Z³ for the X and Y of p and the Z of q.
	rescale := func(p, q vector) (x, y vector) {
		zSquared := f.reduce(f.square(q[2:]))
		return multiply(p[0:1], zSquared), multiply(p[1:2], multiply(zSquared, q[2:]))
	}
	x1, y1 := rescale(point, other)
	x2, y2 := rescale(other, point)
	run, rise := f.normalize(subtract(x2, x1)), f.normalize(subtract(y2, y1))
	runSquared := f.reduce(f.square(run))
	runCubed, scaledX := multiply(runSquared, run), multiply(runSquared, x1)
	x3 := f.reduceInto(point[0:1], subtract(f.square(rise), add(runCubed, scale(2, scaledX))))
	f.reduceInto(point[1:], join(
		subtract(f.multiply(rise, subtract(scaledX, x3)), f.multiply(y1, runCubed)),
		f.multiply(multiply(point[2:], other[2:]), run)))
}
