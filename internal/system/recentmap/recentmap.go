// Package recentmap is a bounded map that keeps the entries that were set last.
package recentmap

// Map has two generations, and drops the older one when the newer one is full. It is not safe for concurrent use.
type Map[Key comparable, Value any] struct {
	// OnEvict, unless it is nil, is called for each entry that m drops. It must not use m.
	OnEvict func(Key, Value)

	current, previous        map[Key]Value
	weight, generationWeight int
	getWeight                func(Value) int
}

// New returns a Map that holds the last generationSize keys, and at most twice as many.
func New[Key comparable, Value any](generationSize int) *Map[Key, Value] {
	return NewWeighted[Key](generationSize, func(Value) int { return 1 })
}

// NewWeighted is New for values that each count as getWeight(value) keys. The weight of a value must not change.
func NewWeighted[Key comparable, Value any](generationWeight int, getWeight func(Value) int) *Map[Key, Value] {
	return &Map[Key, Value]{current: map[Key]Value{}, generationWeight: generationWeight, getWeight: getWeight}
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
	if removed, ok := m.current[key]; ok {
		m.weight -= m.getWeight(removed)
	}
	delete(m.current, key)
	delete(m.previous, key)
}

// Set adds or replaces the value of key.
func (m *Map[Key, Value]) Set(key Key, value Value) {
	if m.weight >= m.generationWeight {
		if m.OnEvict != nil {
			for oldKey, oldValue := range m.previous {
				if _, isCurrent := m.current[oldKey]; !isCurrent && oldKey != key {
					m.OnEvict(oldKey, oldValue)
				}
			}
		}
		m.current, m.previous, m.weight = map[Key]Value{}, m.current, 0
	}
	if replaced, ok := m.current[key]; ok {
		m.weight -= m.getWeight(replaced)
	}
	m.current[key] = value
	m.weight += m.getWeight(value)
}
