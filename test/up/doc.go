// Package up tests `ringcache up` as a process.
package up
