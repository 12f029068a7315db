// Package archive keeps the history of a cluster's actors in a folder or a bucket, and finds their states as of any time in it.
// It reads states as a backup does, and gives them back as backups' files. journal/archive.md has the reasons.
//
// # What is stored
//
// Each datacenter has a series of its own, and another for what restores have overwritten there. A series is a log-structured
// index of records, each of which says how one key stood at one moment (proto/berth/v1/archive.proto):
//
//	dc-NAME/head-SEQ.age                            all that the series has, as of one commit (series.go)
//	dc-NAME/ns-NAME/index-SEQ-0-NONCE.age           a pack of blocks of records (index.go)
//	dc-NAME/ns-NAME/states-SEQ-BORN-NONCE.age       a pack of chunks of entries (content.go)
//	dc-NAME/passes/index-SEQ-0-NONCE.age            a record for each whole pass
//
// Every object is an age file, and is never changed. Each reference has the hash of what it refers to (pack.go).
//
// # A pass
//
// It asks each shard what has changed (shard/changes), reads those actors (pass.go, fetch.go), and adds a run to the index of each
// of their namespaces. It then creates the next head, which fails if that exists. That is the only commit. So a pass that is killed,
// or loses to a rival, leaves only objects that nothing refers to.
//
// Runs of like size are then folded into one, and now and then all are, without what has expired (fold.go). An object is removed
// only once no recent head needs it (sweep.go), so readers take no lock.
//
// # Reading
//
// A series' records of one key are in the order of its passes. Between series they are ordered by the version of the key's binding,
// and then by revision (reader.go). A clock says only which records are early enough.
package archive
