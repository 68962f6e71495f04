package bench

import (
	"os/exec"
	"strings"
	"testing"
)

func TestFaultSparesAProcessThatIsNoWorker(t *testing.T) {
	unrelated := exec.CommandContext(t.Context(), "sleep", "60")
	if err := unrelated.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = unrelated.Wait() })
	r := new(run)
	r.Fault, r.WorkerPIDs = FaultKill, []int{unrelated.Process.Pid}
	if _, err := r.injectFault(t.Context()); err == nil || !strings.Contains(err.Error(), "is no worker") {
		t.Errorf("injectFault returned %v, expected a refusal", err)
	}
}
