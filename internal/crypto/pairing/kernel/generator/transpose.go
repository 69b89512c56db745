package main

import "fmt"

// addTranspositions emits the methods that move elements of Fp12 and Fp6 between lanes and their packed form.
func (p *program) addTranspositions() {
	// Both forms are read as vectors of bit patterns, in square blocks of lanes and limbs.
	cast := func(format string, arguments ...any) string {
		return fmt.Sprintf("(*[%d]%s)(unsafe.Pointer(&%s))", p.laneCount, p.integerType, fmt.Sprintf(format, arguments...))
	}
	locatePacked := func(name string, firstLimb, lane int) string { return cast("%s[%d][i][%d]", name, lane, firstLimb) }
	locateLimb := func(name string, firstLimb, offset int) string {
		if firstLimb+offset > p.topLimb {
			return ""
		}
		return cast("%s[i/2][i%%2][%d]", name, firstLimb+offset)
	}
	p.addFunction("gather", "sets each lane of z to its element of x",
		fmt.Sprintf("(*scratch%s) gather(z *[6][2]element%[1]s, x *packedLanes)", p.name), p.emitTransposition(12, locateLimb, locatePacked))
	p.addFunction("gather6", "is gather for Fp6",
		fmt.Sprintf("(*scratch%s) gather6(z *[3][2]element%[1]s, x *packedLanes6)", p.name), p.emitTransposition(6, locateLimb, locatePacked))
	p.addFunction("scatter", "stores each lane of x in its element of z",
		fmt.Sprintf("(*scratch%s) scatter(z *packedLanes, x *[6][2]element%[1]s)", p.name), p.emitTransposition(12, locatePacked, locateLimb))
	p.addFunction("scatter6", "is scatter for Fp6",
		fmt.Sprintf("(*scratch%s) scatter6(z *packedLanes6, x *[3][2]element%[1]s)", p.name), p.emitTransposition(6, locatePacked, locateLimb))
}

// rowLocator returns the address of one row of a block, or "" if the row lies above the top limb.
type rowLocator func(parameter string, firstLimb, row int) string

func (p *program) emitTransposition(coordinateCount int, locateOutput, locateInput rowLocator) string {
	e := newEmitter(p)
	transpose := map[int]func(rows []string) []string{4: e.transpose4, 8: e.transpose8}[p.laneCount]
	e.printf("for i := range uint(%d) {", coordinateCount)
	for firstLimb := 0; firstLimb < p.limbCount; firstLimb += p.laneCount {
		rows := make([]string, p.laneCount)
		for i := range rows {
			if address := locateInput("x", firstLimb, i); address != "" {
				rows[i] = e.define("archsimd.Load%s(%s)", e.getVectorType(false), address)
			} else {
				rows[i] = e.define("archsimd.%s{}", e.getVectorType(false))
			}
		}
		for i, row := range transpose(rows) {
			if address := locateOutput("z", firstLimb, i); address != "" {
				e.printf("%s.Store(%s)", row, address)
			} else {
				e.printf("_ = %s", row)
			}
		}
	}
	e.printf("}")
	return e.getText()
}

// transpose8 separates the even and the odd entries of the 64, three times.
func (e *emitter) transpose8(rows []string) []string {
	even, odd := e.define("archsimd.LoadUint64x8(&evenIndexes)"), e.define("archsimd.LoadUint64x8(&oddIndexes)")
	for range 3 {
		next := make([]string, len(rows))
		for i := range len(rows) / 2 {
			next[i] = e.define("%s.ConcatPermute(%s, %s)", rows[2*i], rows[2*i+1], even)
			next[len(rows)/2+i] = e.define("%s.ConcatPermute(%s, %s)", rows[2*i], rows[2*i+1], odd)
		}
		rows = next
	}
	return rows
}

// transpose4 transposes the four blocks of 2 by 2, and then exchanges two of them.
func (e *emitter) transpose4(rows []string) []string {
	columns := make([]string, len(rows))
	for i, method := range []string{"InterleaveLoGrouped", "InterleaveHiGrouped"} {
		upper, lower := e.define("%s.%s(%s)", rows[0], method, rows[1]), e.define("%s.%s(%s)", rows[2], method, rows[3])
		columns[i] = e.define("%s.Select128FromPair(0, 2, %s)", upper, lower)
		columns[2+i] = e.define("%s.Select128FromPair(1, 3, %s)", upper, lower)
	}
	return columns
}
