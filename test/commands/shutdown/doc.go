// Package shutdown tests drains and stops of worker processes.
package shutdown
