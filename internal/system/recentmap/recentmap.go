// Package recentmap is a bounded map that keeps the entries that were set last.
package recentmap

// Map has two generations, and drops the older one when the newer one is full. It is not safe for concurrent use.
type Map[Key comparable, Value any] struct {
	current, previous map[Key]Value
	generationSize    int
}

// New returns a Map that holds the last generationSize keys, and at most twice as many.
func New[Key comparable, Value any](generationSize int) *Map[Key, Value] {
	return &Map[Key, Value]{current: map[Key]Value{}, generationSize: generationSize}
}

// Lookup returns the value of key, and whether m has one.
func (m *Map[Key, Value]) Lookup(key Key) (Value, bool) {
	value, ok := m.current[key]
	if !ok {
		value, ok = m.previous[key]
	}
	return value, ok
}

// Get returns the value of key, or the zero value.
func (m *Map[Key, Value]) Get(key Key) Value {
	value, _ := m.Lookup(key)
	return value
}

// Delete removes the value of key, if m has one.
func (m *Map[Key, Value]) Delete(key Key) {
	delete(m.current, key)
	delete(m.previous, key)
}

// Set adds or replaces the value of key.
func (m *Map[Key, Value]) Set(key Key, value Value) {
	if len(m.current) >= m.generationSize {
		m.current, m.previous = map[Key]Value{}, m.current
	}
	m.current[key] = value
}
