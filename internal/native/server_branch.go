package native

import (
	"sync"

	"github.com/loxbridge/ringcache/internal/native/rpc"
	"github.com/loxbridge/ringcache/internal/ring"
)

// branchSet holds the identity of each branch that the worker has had under its latest cluster ID.
type branchSet struct {
	mutex      sync.Mutex
	clusterID  string
	isAccepted map[rpc.ClusterIdentity]bool
}

// AcceptBranch lets callers connect whose ring has the BranchID of document, until a call with another ClusterID.
func (s *Server) AcceptBranch(document *ring.Document) {
	s.branches.mutex.Lock()
	defer s.branches.mutex.Unlock()
	if s.branches.isAccepted == nil || s.branches.clusterID != document.ClusterID {
		s.branches.clusterID, s.branches.isAccepted = document.ClusterID, map[rpc.ClusterIdentity]bool{}
	}
	s.branches.isAccepted[s.config.Cluster.Narrow(document.BranchID)] = true
}

func (s *Server) acceptsCluster(expected rpc.ClusterIdentity) bool {
	s.branches.mutex.Lock()
	defer s.branches.mutex.Unlock()
	return s.branches.isAccepted[expected]
}
