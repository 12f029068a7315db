// Package mutants shows that Berth's checks can fail. Each file in testdata
// describes one deliberate bug and names the test that must catch it:
//
//	go test -tags mutants ./test/mutants
//
// The bug exists only in a compiler overlay, never in the tree or the binary.
// A file is a description, three headers, and one or more edits:
//
//	What the bug is, and why someone might write it.
//
//	package: ./internal/shard/consensus
//	test: TestEveryStateIsSafe
//	says: agreement:
//
//	--- internal/shard/consensus/canvass.go
//	text that occurs exactly once in that file
//	+++
//	what replaces it, which may be nothing
//
// The test may be a subtest, as Test/name. Its failure must contain the text of
// says, so that a mutant caught for the wrong reason does not count.
// The simulator is told that text, and tries further seeds if its usual ones
// happen to miss the bug.
package mutants
