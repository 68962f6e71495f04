//go:build long

package longtest

const hasTag = true
