package main

import "slices"

// mutation takes one safety rule out of a file under internal/, by editing its text.
type mutation struct {
	name, file string
	// edits are pairs of a text that occurs in the file exactly once, and its replacement.
	edits []string
}

func removeRule(name, file string, edits ...string) mutation { return mutation{name, file, edits} }

var mutations = slices.Concat(membershipMutations, coherenceMutations, strictMutations, routingMutations, partitionMutations, writeMutations, lifetimeMutations,
	relayMutations, outageMutations, handoverMutations, slownessMutations, reopeningMutations, pacingMutations)

var writeMutations = []mutation{
	removeRule("A write syncs before its acknowledgment", "worker/writethrough/machine.go",
		"m.result = result\n", "if m.result = result; result == nil { return Action{Step: StepReply} }\n"),
	removeRule("A rejected write syncs before its reply", "worker/writethrough/machine.go",
		"m.result = result\n", "if m.result = result; result != nil { return Action{Step: StepReply, Err: result} }\n"),
	removeRule("Every mutation is conditional", "worker/writethrough/machine.go",
		"Action{Step: StepSend, Conditions: conditions}", "Action{Step: StepSend, Conditions: m.Conditions}"),
	removeRule("A mutation with an unknown outcome is not resent", "worker/writethrough/machine.go",
		"case isConflict, errors.Is", "case isConflict, errors.Is(err, object.ErrInternal), errors.Is"),
	removeRule("A delete is skipped only on a fresh observation", "worker/writethrough/machine.go",
		"if couldSkipDelete ||", "if couldSkipDelete && isKnown { return m.finish(nil) }\nif couldSkipDelete ||"),
	removeRule("A delete syncs as a removal", "worker/writethrough/machine.go",
		"m.Kind == KindDelete || result != nil", "false"),
	removeRule("A version is copied before it is destroyed", "worker/writethrough/machine.go",
		"case m.mustRetain(found):", "case false:"),
	removeRule("With a trash, a guess of a version is not sent", "worker/writethrough/machine.go",
		" || (m.HasTrash && !guess.ETag.IsZero())", ""),
	removeRule("A failed copy destroys nothing", "worker/writethrough/machine.go",
		"func (m *Machine) HandleRetain(err error) Action {", "func (m *Machine) HandleRetain(err error) Action {\nif !errors.Is(err, object.ErrVersionChanged) { err = nil }"),
	removeRule("A copy of a replaced version does not count", "worker/writethrough/machine.go",
		"case errors.Is(err, object.ErrVersionChanged):\n\t\treturn m.handleRejection()", "case errors.Is(err, object.ErrVersionChanged):"),
	removeRule("A version that is written during a copy is copied too", "worker/writethrough/machine.go",
		"found != m.copied", "m.copied == Version{}"),
	removeRule("The client's If-Match holds for the version that a HEAD finds", "worker/writethrough/machine.go",
		"case !m.matchesClient(found.ETag):", "case false:"),
	removeRule("The client's If-Match holds for a guess", "worker/writethrough/machine.go",
		"!m.matchesClient(guess.ETag) || ", ""),
}
