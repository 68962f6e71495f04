// Package kubernetes tests the CSI plugin with real mounts (tag fuse), and the Helm chart against a real API server (tag kubernetes).
// Namespaces stand in for containers, and the tests for the kubelet.
package kubernetes
