package main

import (
	"fmt"
	"math/big"
	"regexp"
	"slices"
	"strings"
)

// formula builds a function from calls of primitives. Its parameters are reduced elements.
type formula struct {
	program   *program
	steps     []string
	slotCount int
}

// getParameter returns the coordinates of a parameter that is an array with the given dimensions.
func (f *formula) getParameter(name string, dimensions ...int) vector {
	if len(dimensions) == 0 {
		return newVector(&operand{location: name, kind: elementKind, bounds: f.program.reducedBounds})
	}
	var result vector
	for i := range dimensions[0] {
		result = append(result, f.getParameter(fmt.Sprintf("%s[%d]", name, i), dimensions[1:]...)...)
	}
	return result
}

// call emits and proves a call of p, which writes to outputs, or to new temporaries if that is nil.
func (f *formula) call(p *primitive, outputs, inputs vector) (results vector) {
	e := newEmitter(f.program)
	var arguments, parameters []string
	addArgument := func(location string, parameter *operand) {
		if strings.ContainsAny(location, "[<") {
			location = "&" + location
		}
		arguments, parameters = append(arguments, location), append(parameters, fmt.Sprintf("%s *%s%s", parameter.location, parameter.kind, e.name))
	}

	// addOutput adds a parameter that the primitive writes. An empty location means a new temporary.
	addOutput := func(name string, outputKind kind, location string) (parameter, argument *operand) {
		if location == "" {
			f.slotCount++
			location = fmt.Sprintf("<%s %d>", outputKind, f.slotCount) // assignSlots replaces it.
		}
		parameter = &operand{name, outputKind, make([]*big.Int, e.getLimbCount(outputKind)), map[int]uint64{}}
		addArgument(location, parameter)
		return parameter, &operand{location, outputKind, parameter.bounds, parameter.offsets}
	}
	e.addBuffer = func() *operand {
		parameter, _ := addOutput("buffer", wideKind, "")
		return parameter
	}

	var z []*operand
	for i := range p.outputCount {
		location := ""
		if outputs != nil {
			location = outputs[i][0].location
		}
		parameter, argument := addOutput(fmt.Sprintf("z%d", i), p.output, location)
		z, results = append(z, parameter), append(results, newVector(argument)...)
	}
	var readers []limbReader
	var descriptions []any
	for _, input := range scale(1, inputs) {
		input.sort()
		for i, t := range input {
			input[i].operand = &operand{fmt.Sprintf("x%d", len(arguments)-len(z)), t.kind, t.bounds, t.offsets}
			addArgument(t.location, input[i].operand)
		}
		readers = append(readers, e.readFrom(input, p.input))
		descriptions = append(descriptions, strings.TrimSpace(strings.TrimPrefix(input.String(), " +")))
	}

	p.emit(e, z, readers)
	name := f.program.addVariant(p.name+e.name, fmt.Sprintf(p.comment, descriptions...), strings.Join(parameters, ", "), e.getText())
	f.steps = append(f.steps, fmt.Sprintf("%s(%s)", name, strings.Join(arguments, ", ")))
	return results
}

// store evaluates with p each coordinate of x that is not in memory yet.
func (f *formula) store(p *primitive, x vector) vector {
	result := slices.Clone(x)
	for i := range x {
		if !x[i].isInMemory() {
			result[i] = f.call(p, nil, x[i:i+1])[0]
		}
	}
	return result
}

// normalize stores sums of elements with balanced limbs, which keeps the error of a product small.
func (f *formula) normalize(x vector) vector {
	return f.store(normalizePrimitive, x)
}

// materialize stores sums of products, without carries.
func (f *formula) materialize(x vector) vector {
	return f.store(addPrimitive, x)
}

// reduceInto reduces x into outputs. It evaluates all of x before it writes an output, so a formula
// that ends with its only such call may have aliased parameters.
func (f *formula) reduceInto(outputs, x vector) vector {
	return f.reduceFused(outputs, f.materialize(x))
}

// reduceFused evaluates each coordinate of x while it reduces it, which takes a copy of the reduction
// code for each shape of sum. No coordinate may depend on an earlier one of outputs.
func (f *formula) reduceFused(outputs, x vector) (results vector) {
	for i := range x {
		var output vector
		if outputs != nil {
			output = outputs[i : i+1]
		}
		results = append(results, f.call(reducePrimitive, output, x[i:i+1])...)
	}
	return results
}

// reduce reduces x into new temporaries.
func (f *formula) reduce(x vector) vector {
	return f.reduceInto(nil, x)
}

var placeholderPattern = regexp.MustCompile(`<(element|wide) \d+>`)

// assignSlots returns the code, with each temporary in the first scratch slot that is free from the
// step that writes it to the last step that reads it.
func (f *formula) assignSlots() string {
	lastStep := map[string]int{}
	for index, step := range f.steps {
		for _, placeholder := range placeholderPattern.FindAllString(step, -1) {
			lastStep[placeholder] = index
		}
	}
	locations := map[string]string{}
	busyUntil := map[string][]int{}
	for index, step := range f.steps {
		f.steps[index] = placeholderPattern.ReplaceAllStringFunc(step, func(placeholder string) string {
			if locations[placeholder] == "" {
				kind := placeholderPattern.FindStringSubmatch(placeholder)[1]
				slot := slices.IndexFunc(busyUntil[kind], func(last int) bool { return last < index })
				if slot < 0 {
					slot = len(busyUntil[kind])
					busyUntil[kind] = append(busyUntil[kind], 0)
				}
				busyUntil[kind][slot] = lastStep[placeholder]
				locations[placeholder] = fmt.Sprintf("s.%ss[%d]", kind, slot)
				f.program.slotCounts[kind] = max(f.program.slotCounts[kind], slot+1)
			}
			return locations[placeholder]
		})
	}
	return strings.Join(f.steps, "\n")
}
