package main

import (
	"fmt"
	"math/big"
	"slices"
)

// These three steps evaluate the formulas in torus.go of package pairing. An inversion in Fp lies between two steps.

// multiplyByXiConjugate multiplies x by 1 − u, which is 2/ξ.
func multiplyByXiConjugate(x vector) vector { return subtract(x, multiplyByU(x)) }

// multiplyEach multiplies each coordinate of x by the element y.
func (f *formula) multiplyEach(x, y vector) (products vector) {
	for i := range x {
		products = append(products, f.multiply(x[i:i+1], y)...)
	}
	return products
}

func defineStartTorusValue(f *formula) {
	b, one := f.getParameter("b", 3, 2), f.getParameter("one")
	var coordinates vector
	for _, coordinate := range b.get(0, 1) {
		// These are the bounds that splitWords leaves for a number below p.
		bounds := append(slices.Repeat([]*big.Int{powerOfTwo(f.program.limbBits)}, f.program.topLimb), shiftUp(modulus, -f.program.topLimb*f.program.limbBits))
		coordinates = append(coordinates, f.call(normalizePrimitive, nil, newVector(&operand{location: coordinate[0].location, kind: elementKind, bounds: bounds}))...)
	}
	f.reduceInto(b.get(0, 1), f.multiplyEach(coordinates, f.getParameter("radix")))
	numerator := f.reduce(add(scale(3, f.square2(b.get(0))), join(one, one)))
	f.reduceInto(join(b.get(2), f.getParameter("denominator")),
		join(f.multiply2(numerator, multiplyByXiConjugate(conjugate2(b.get(1)))), scale(6, f.getNorm2(b.get(1)))))
}

func defineExpandTorusValue(f *formula) {
	b, odd, denominator := f.getParameter("b", 3, 2), f.getParameter("odd", 3, 2), f.getParameter("denominator")
	f.reduceInto(b.get(2), f.multiplyEach(b.get(2), denominator))
	p := f.multiply2(b.get(0, 0), b.get(2, 1))
	f.reduceInto(odd.get(0, 2), subtract(join(f.square2(b.get(1)), multiplyByXi(f.square2(b.get(2)))), p))
	p = f.multiply2(b.get(1, 2), odd.get(0, 2))
	f.reduceInto(odd.get(1), add(scale(3, add(p.get(0), p.get(1))), scale(8, b.get(0))))
	f.reduceInto(denominator, f.getNorm2(odd.get(1)))
}

func defineFinishTorusValue(f *formula) {
	z, b, odd := f.getParameter("z", 6, 2), f.getParameter("b", 3, 2), f.getParameter("odd", 3, 2)
	half := conjugate2(f.multiplyEach(odd.get(1), f.getParameter("inverse"))) // m/2
	f.reduceInto(z.get(3), scale(4, half))
	factor := f.reduce(scale(3, half))
	p := f.multiply2(join(b, odd.get(0)), f.normalize(scale(2, factor)).get(0, 0, 0, 0))
	last := f.multiply2(multiplyByXiConjugate(odd.get(2)), factor)
	f.reduceInto(z.get(0, 2, 4, 1, 5), join(subtract(join(f.getParameter("one"), make(vector, 1)), scale(2, p.get(0))), p.get(1, 2, 3), last))
}

const wordCount, wordBits = 6, 64

// wordEmitter computes on unsigned lanes, modulo 2^64. It proves no bounds.
type wordEmitter struct{ *emitter }

func (e wordEmitter) getType() string { return fmt.Sprintf("Uint64x%d", e.laneCount) }

// cast converts the integer vector x of the target to an unsigned one.
func (e wordEmitter) cast(x string) string {
	if e.integerType == "uint64" {
		return x
	}
	return x + ".As" + e.getType() + "()"
}

// apply returns x.method(constant).
func (e wordEmitter) apply(x, method string, constant int64) string {
	return e.define("%s.%s(%s)", x, method, e.cast(e.loadInteger(constant)))
}

func (e wordEmitter) locateWord(name string, index int) string {
	return fmt.Sprintf("(*[%d]uint64)(%s[%d][:])", e.laneCount, name, index)
}

// extractBits returns the bits from offset on of the number that has digits of digitBits bits. Those above the first count are arbitrary.
func (e wordEmitter) extractBits(digits []string, digitBits, offset, count int) string {
	first := offset / digitBits
	result := e.apply(digits[first], "ShiftRight", int64(offset%digitBits))
	for i := first + 1; i < len(digits) && i*digitBits < offset+count; i++ {
		result = e.define("%s.Or(%s)", e.apply(digits[i], "ShiftLeft", int64(i*digitBits-offset)), result)
	}
	return result
}

// addWordConversions emits the methods that convert between limbs and 64-bit words.
func (p *program) addWordConversions() {
	p.addFunction("splitWords", "sets z to the unsigned limbs of x, which are not reduced",
		fmt.Sprintf("(*scratch%s) splitWords(z *element%[1]s, x *laneWords)", p.name), wordEmitter{newEmitter(p)}.emitSplit())
	p.addFunction("joinWords", "sets z to the residue from 0 to p − 1 of the number that has the limbs x",
		fmt.Sprintf("(*scratch%s) joinWords(z *laneWords, x *element%[1]s)", p.name), wordEmitter{newEmitter(p)}.emitJoin())
}

func (e wordEmitter) emitSplit() string {
	var words []string
	for i := range wordCount {
		words = append(words, e.define("archsimd.Load%s(%s)", e.getType(), e.locateWord("x", i)))
	}
	for i := range e.limbCount {
		limb := exact{code: e.apply(e.extractBits(words, wordBits, i*e.limbBits, e.limbBits), "And", 1<<e.limbBits-1), bound: powerOfTwo(e.limbBits)}
		if e.hasFloatElements() {
			limb = e.convertToFloat(limb)
		} else {
			limb.code += ".As" + e.getVectorType(false) + "()"
		}
		e.printf("%s.Store(&z[%d])", limb.code, i)
	}
	return e.getText()
}

func (e wordEmitter) emitJoin() string {
	limbs, mask := make([]string, e.limbCount), int64(1)<<e.limbBits-1
	// propagateCarries sets limbs to the sum of getLimb's. All but the top one must not be negative.
	propagateCarries := func(getLimb func(index int) string) {
		var carry string
		for i := range limbs {
			if limbs[i] = getLimb(i); i > 0 {
				limbs[i] = e.define("%s.Add(%s)", limbs[i], carry)
			}
			if i < e.topLimb {
				carry, limbs[i] = e.apply(limbs[i], "ShiftRight", int64(e.limbBits)), e.apply(limbs[i], "And", mask)
			}
		}
	}
	propagateCarries(func(i int) string {
		limb := e.loadLimb(&operand{location: "x", kind: elementKind, bounds: e.reducedBounds}, i)
		if limb.isFloat {
			limb = e.convertToInteger(limb, 0)
		}
		// Each limb borrows one unit from the next.
		var bias int64
		if i < e.topLimb {
			bias = mask + 1
		}
		return e.apply(e.cast(limb.code), "Add", bias-int64(min(i, 1))-int64(limb.offset))
	})
	isNegative := e.define("archsimd.%s{}.Sub(%s)", e.getType(), e.apply(limbs[e.topLimb], "ShiftRight", wordBits-1))
	propagateCarries(func(i int) string {
		modulusLimb := new(big.Int).Rsh(modulus, uint(i*e.limbBits))
		return e.define("%s.Add(%s)", e.apply(isNegative, "And", modulusLimb.And(modulusLimb, big.NewInt(mask)).Int64()), limbs[i])
	})
	for i := range wordCount {
		e.printf("%s.Store(%s)", e.extractBits(limbs, e.limbBits, i*wordBits, wordBits), e.locateWord("z", i))
	}
	return e.getText()
}
