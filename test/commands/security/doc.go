// Package security tests TLS, certificates and credentials on worker and gateway processes.
package security
