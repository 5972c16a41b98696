// Package rand has those functions of math/rand/v2 that the check uses, over one source that can be given a seed.
//
// A seed fixes the sequence of numbers. Which story or client gets which of them still depends on real time.
package rand

import (
	"math/rand/v2"
	"sync"
)

type lockedSource struct {
	sync.Mutex
	pcg rand.PCG
}

func (s *lockedSource) Uint64() uint64 {
	s.Lock()
	defer s.Unlock()
	return s.pcg.Uint64()
}

var (
	source lockedSource
	shared = rand.New(&source)

	Perm       = shared.Perm
	Uint64     = shared.Uint64
	NewChaCha8 = rand.NewChaCha8
)

// Seed must be called before anything is drawn.
func Seed(seed uint64) { source.pcg.Seed(seed, 0) }

// N draws a number from zero up to n, which is left out.
func N[Int ~int | ~int64 | ~uint8 | ~uint64](n Int) Int {
	if n <= 0 {
		panic("there is no number to draw")
	}
	return Int(shared.Uint64N(uint64(n)))
}
