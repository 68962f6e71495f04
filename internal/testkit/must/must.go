// Package must shortens the steps of a test that are not expected to fail.
package must

// Get returns value, or panics if err is not nil.
func Get[Value any](value Value, err error) Value {
	if err != nil {
		panic(err)
	}
	return value
}
