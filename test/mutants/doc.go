// Package mutants shows that Berth's checks can fail. Each file in testdata
// describes one deliberate bug and names the test that must catch it:
//
//	go test ./test/mutants                                          # every edit applies
//	go test -tags mutants ./test/mutants -run Compile               # and compiles
//	go test -tags mutants ./test/mutants -run 'AreCaught/^NAME$' -v # one is caught
//
// A file is a description, three headers, and one or more edits:
//
//	What the bug is, and why someone might write it.
//
//	package: ./internal/shard
//	test: TestAnEarlierBackupDoesNotUndoAnOverwrite
//	says: discarded state is back
//
//	--- internal/shard/home: Home.fill
//	code that occurs exactly once in that declaration
//	+++
//	what replaces it, which may be nothing
//
// An edit names a package's folder, and a function, a method (as Type.Method), a
// type, a constant or a variable in it. Code is compared token by token, so an
// edit survives a move to another file, a new layout and a change of comments.
// The new code may use whatever any file of the package imports. A fourth
// header, "imports:", lists the paths of any other packages.
//
// The test may be a subtest, as Test/name. Its failure must contain the text of
// says, so that a mutant caught for the wrong reason does not count.
// The simulator is told that text, and tries further seeds if its usual ones
// happen to miss the bug.
//
// The bugs exist only in compiler overlays, never in the tree or the binary.
// Nearly all share one overlay, in which each changed function is a copy that the
// original calls if BERTH_MUTANT names its mutant. So each package's tests are
// built once. Each test is also run from that build with no mutant chosen, and
// must pass. A mutant gets a build of its own if it changes anything but a
// function's body, if that function calls recover, or if its test's name has
// "Allocat" in it. A program that a test builds for itself has no mutant, and
// neither has the source that a test reads.
package mutants
