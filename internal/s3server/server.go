package s3server

import (
	"context"
	"errors"
	"net"

	"github.com/prometheus/client_golang/prometheus"
)

// Server is an S3 endpoint. It is also a prometheus.Collector.
type Server struct{ config Config }

// New returns a server that is not yet listening.
func New(config Config) *Server { return &Server{config: config} }

// Serve accepts connections on a plain TCP listener until Shutdown or Close, and then returns nil.
func (s *Server) Serve(listener net.Listener) error { return errors.ErrUnsupported }

// Shutdown stops accepting, and waits for the requests in progress. When ctx ends it closes their connections.
func (s *Server) Shutdown(ctx context.Context) error { return nil }

// Close closes every listener and connection, and waits for the handlers to return.
func (s *Server) Close() error { return nil }

// Describe implements prometheus.Collector.
func (s *Server) Describe(chan<- *prometheus.Desc) {}

// Collect implements prometheus.Collector.
func (s *Server) Collect(chan<- prometheus.Metric) {}
