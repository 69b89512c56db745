// Command generator writes the field arithmetic of package kernel, and proves its limb bounds.
//
// It executes every function on bounds in place of numbers. Given reduced inputs, it shows that no
// 64-bit lane overflows, that each floating-point operation is exact or close enough for its use, and
// that the outputs are reduced again. If a step fails it writes no file for that target. The algebra is
// not proved: the tests of package kernel compare it with gnark-crypto.
package main

import (
	"fmt"
	"log"
	"os"
	"strings"
)

// definition is a generated method of scratch.
type definition struct {
	name       string
	parameters string
	comment    string
	define     func(f *formula)
}

var definitions = []definition{
	{"multiply", "z, x, y *element", "sets z to x·y", func(f *formula) {
		f.reduceInto(f.getParameter("z"), f.multiply(f.getParameter("x"), f.getParameter("y")))
	}},
	{"square", "z, x *element", "sets z to x²", func(f *formula) {
		f.reduceInto(f.getParameter("z"), f.square(f.getParameter("x")))
	}},
	{"multiply2", "z, x, y *[2]element", "sets z to x·y", func(f *formula) {
		f.reduceInto(f.getParameter("z", 2), f.multiply2(f.getParameter("x", 2), f.getParameter("y", 2)))
	}},
	{"multiply12", "z, x, y *[6][2]element", "sets z to x·y", defineMultiply12},
	{"squareMiller", "z *[6][2]element", "sets z to 4z²", defineSquareMiller},
	newSumOfTerms(2), newSumOfTerms(3), newSumOfTerms(4),
	{"multiplyTorus", "z *[6][2]element, b *[3][2]element", "multiplies z by 4·(b + w³), for b in Fp6", defineMultiplyTorus},
	{"startTorusValue", "b *[3][2]element, denominator, radix, one *element", "converts b[0] and b[1] from the limbs of splitWords, and sets b[2]/denominator to b2", defineStartTorusValue},
	{"expandTorusValue", "b, odd *[3][2]element, denominator *element", "takes the inverse of that denominator, and sets b[2], odd to c, 2/m and ξ·d, and denominator to the norm of 2/m", defineExpandTorusValue},
	{"finishTorusValue", "z *[6][2]element, b, odd *[3][2]element, inverse, one *element", "sets z to one·(b + w³)/(b − w³), given one over that denominator", defineFinishTorusValue},
	{"divideConjugate", "z *[6][2]element, denominator *element", "sets z/denominator to z^(p⁶-1)", defineDivideConjugate},
	{"squareCompressed", "z *[6][2]element", "updates coefficients 1, 2, 4 and 5 of the cyclotomic z to those of its square", defineSquareCompressed},
	{"squareRemainder", "z *[6][2]element", "updates coefficients 0 and 3 of the cyclotomic z to those of its square", defineSquareRemainder},
	{"startDecompression", "z *[6][2]element, denominator *element", "recovers coefficient 3 of the cyclotomic z as z[3]/denominator", defineStartDecompression},
	{"finishDecompression", "z *[6][2]element, inverse, one *element", "recovers coefficients 0 and 3, given the inverse of that denominator", defineFinishDecompression},
	{"doublePoint", "point *[3]element, temporary *element", "doubles point", baseField.defineDoublePoint},
	{"addPoint", "point, other *[3]element", "adds other to point. Z becomes zero if the two are equal or opposite", baseField.defineAddPoint},
	{"addProjective", "z, x, y *[3]element", "sets z to x + y, for any points of Y²Z = X³ + 2Z³/3", defineAddProjective},
	{"doublePoint2", "point *[3][2]element, temporary *[2]element", "is doublePoint over Fp2", quadraticField.defineDoublePoint},
	{"addPoint2", "point, other *[3][2]element", "is addPoint over Fp2", quadraticField.defineAddPoint},
	{"addAffinePoint2", "point *[3][2]element, other *[2][2]element", "is addPoint2 for an other with Z = 1", quadraticField.defineAddAffinePoint},
}

// program collects the parts of the generated file.
type program struct {
	*target
	constants  constantTable
	slotCounts map[string]int
	variants   map[string][]string
	functions  []string
}

func (p *program) addFunction(name, comment, signature, body string) {
	if strings.Contains(body, "&k[") {
		body = "k := integerConstants" + p.name + "\n" + body
	}
	if strings.Contains(body, "&f[") {
		body = "f := floatConstants" + p.name + "\n" + body
	}
	p.functions = append(p.functions, fmt.Sprintf("// %s %s.\nfunc %s {\n%s\n}\n", name, comment, signature, body))
}

// addVariant returns the name of the variant of a primitive that has body, and emits it if it is new.
func (p *program) addVariant(baseName, comment, parameters, body string) string {
	bodies := p.variants[baseName]
	index := findOrAppend(&bodies, body)
	name := baseName
	if index > 0 {
		name += fmt.Sprintf("V%d", index+1)
	}
	if index == len(p.variants[baseName]) {
		p.variants[baseName] = bodies
		p.addFunction(name, comment, fmt.Sprintf("%s(%s)", name, parameters), body)
	}
	return name
}

func (p *program) addDefinition(d definition) (err error) {
	defer func() {
		switch cause := recover().(type) {
		case nil:
		case boundError:
			err = fmt.Errorf("prove %s for %s: %w", d.name, p.name, cause)
		default:
			panic(cause)
		}
	}()
	f := &formula{program: p}
	d.define(f)
	parameters := strings.ReplaceAll(d.parameters, "element", "element"+p.name)
	p.addFunction(d.name, d.comment, fmt.Sprintf("(s *scratch%s) %s(%s)", p.name, d.name, parameters), f.assignSlots())
	return nil
}

// addBroadcast emits the method that sets all lanes of an element to the same reduced limbs.
func (p *program) addBroadcast() {
	e := newEmitter(p)
	e.holdsNewConstants = true
	for i, bound := range p.reducedBounds {
		limb := e.defineExact(bound, "archsimd.Broadcast%s(%s(x[%d]))", e.getVectorType(false), p.integerType, i)
		if p.hasFloatElements() {
			limb = e.convertToFloat(limb)
		}
		e.printf("%s.Store(&z[%d])", limb.code, i)
	}
	p.addFunction("broadcast", "sets every lane of z to x", fmt.Sprintf("(*scratch%s) broadcast(z *element%[1]s, x *limbs)", p.name), e.getText())
}

func generateSource(t *target, definitions []definition) ([]byte, error) {
	p := &program{target: t, slotCounts: map[string]int{}, variants: map[string][]string{}}
	for _, d := range definitions {
		if err := p.addDefinition(d); err != nil {
			return nil, err
		}
	}
	p.addBroadcast()
	p.addTranspositions()
	p.addWordConversions()
	return p.formatFile()
}

func main() {
	for _, t := range targets {
		source, err := generateSource(t, definitions)
		if err != nil {
			log.Fatal(err)
		}
		for _, d := range dialects {
			if err := os.WriteFile(d.getFileName(t), d.translate(source), 0o644); err != nil {
				log.Fatal(err)
			}
		}
	}
}
