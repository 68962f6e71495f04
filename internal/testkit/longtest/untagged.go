//go:build !long

package longtest

const hasTag = false
