package recentmap

import "testing"

func TestMapKeepsOneToTwoGenerations(t *testing.T) {
	const generationSize = 4
	m := New[int, int](generationSize)
	for last := range 30 {
		m.Set(last, -last)
		for key := range last + 1 {
			value, ok := m.Lookup(key)
			if age := last - key; (ok && (value != -key || age >= 2*generationSize)) || (!ok && age < generationSize) {
				t.Fatalf("after setting key %d, Lookup(%d) returned %d and %t", last, key, value, ok)
			}
		}
	}
}
