// Package hostile has only tests. In them one namespace's hosts and clients say whatever a fuzzer likes to real
// gateways and leaders, while a neighbour goes about its work. See journal/fuzzing.md.
package hostile
