// Package monitoring tests the usage metrics, the access log, top and the dashboard on running processes.
package monitoring
