package wire

import "time"

const (
	// MaxBundle bounds how many actors are read for a backup, or offered in a restore, at once.
	MaxBundle = 256

	// MaxSave bounds what a home takes in one Save, and so also one entry. It is twice what an SDK sends, and well within
	// what the store takes.
	MaxSave = 8 << 20
	// MaxRestore bounds one request of a restore. It is derived from MaxSave, so that any entry that was saved can be restored.
	MaxRestore = MaxSave + PageBytes
	// MaxDecodedBundle bounds the Footprint of such a request, or of a backup's record. A page of the smallest entries takes an eighth.
	MaxDecodedBundle = 4 * MaxFrame

	// entryOverhead covers what the store adds to each entry's key.
	entryOverhead = 32
)

// RestoreSize is at least what an entry takes up, both in a request and in the batch that writes it.
func (e *Entry) RestoreSize() int { return e.SizeVT() + entryOverhead }

// RestoreSize is the size of a piece, with each entry counted at its RestoreSize.
func (p *Piece) RestoreSize() int { return p.SizeVT() + len(p.Entries)*entryOverhead }

// BundleFull ends a Bundle at half a page, so that the last actor seldom takes it over a whole one.
func BundleFull(actors, bytes int) bool { return actors >= MaxBundle || bytes >= PageBytes/2 }

// BackedUpEntry reports whether an entry of an actor's state belongs in a backup. What concerns sockets
// does not: they closed when the state was lost, and an outbox that went back would number two posts alike.
func BackedUpEntry(key []byte) bool {
	return len(key) > 0 && key[0] > RestorationKey[0] && key[0] != ConnectionPrefix && key[0] != OutboxKey
}

// CheckRestorable says why a shard would refuse to restore these entries of an actor, or returns nil.
// The home, the restore and the check of a file all use it, so that they cannot disagree.
func CheckRestorable(actorKey, id string, entries []*Entry, shard uint32, shards int) *Error {
	namespace, name, key := SplitKey(actorKey)
	switch {
	case !ValidName(namespace) || !ValidName(name) || !ValidKey(key) || !ValidID(id):
		return Errorf(CodeBadRequest, "its key or ID is not valid")
	case shards <= 0 || uint32(ShardOf(actorKey, shards)) != shard:
		return Errorf(CodeBadRequest, "it does not belong to shard %d", shard)
	}
	for _, e := range entries {
		switch {
		case e.Deleted || !BackedUpEntry(e.Key) || len(e.Key) > MaxEntryKey:
			return Errorf(CodeBadRequest, "its entry %.64q is not one that a host can save", e.Key)
		case e.SizeVT() > MaxSave:
			return Errorf(CodeTooLarge, "its entry %.64q has %d bytes, and a home takes at most %d", e.Key, e.SizeVT(), MaxSave)
		}
	}
	return nil
}

// A list of lives has one for each datacenter, and names the losses that were found or declared up to those.
// It may be short, and the missing ones are then 0.

// WithLife returns a copy of a list of lives, in which one datacenter's is at least the given one.
func WithLife(lives []uint32, dc DC, life uint32) []uint32 {
	raised := make([]uint32, max(len(lives), int(dc)+1))
	copy(raised, lives)
	raised[dc] = max(raised[dc], life)
	return raised
}

// OfDC returns a datacenter's entry in a list, which may be too short to have one.
func OfDC[T any](list []T, dc DC) (entry T) {
	if int(dc) < len(list) {
		return list[dc]
	}
	return entry
}

// MergeLives returns the later life of each datacenter. It changes neither list.
func MergeLives(a, b []uint32) []uint32 {
	for dc, life := range b {
		a = WithLife(a, DC(dc), life)
	}
	return a
}

// Releases reports whether a decision on holds, which may be nil, has released the losses that a list of lives names.
func (b *Binding) Releases(lives []uint32) bool { return reaches(b.GetReleasedLives(), lives) }

// StartsAfresh is Releases for only those releases that start actors afresh.
func (b *Binding) StartsAfresh(lives []uint32) bool { return reaches(b.GetAfreshLives(), lives) }

func reaches(released, lives []uint32) bool {
	for dc, life := range lives {
		if life > 0 && (dc >= len(released) || life > released[dc]) {
			return false
		}
	}
	return true
}

// MetBy reports whether a decision on holds, which may be nil, is as m wants it.
func (m *Hold) MetBy(decided *Binding) bool {
	return decided.GetHolds() == m.On && decided.Releases(m.Lives) && (!m.Afresh || decided.StartsAfresh(m.Lives))
}

// Follow takes a leader's answer, and returns what to ask next, or nil if the decision is as wanted.
func (m *Hold) Follow(answer *Held) *Hold {
	next := &Hold{On: m.On, Afresh: m.Afresh, Version: answer.Decided.GetVersion()}
	if !m.On {
		next.Lives = MergeLives(m.Lives, answer.Lives)
	}
	if next.MetBy(answer.Decided) && !answer.AfreshElsewhere {
		return nil
	}
	return next
}

// AwaitsRecovery is why an actor whose state is only in a standby's copy cannot be backed up.
const AwaitsRecovery = "the actor's state has yet to be recovered from its copy, which Berth does by itself; back up again once `berth status` shows no lag"

// AwaitsRestore is why a held actor cannot be called, or backed up.
const AwaitsRestore = "the actor lost its state, and waits for an operator to run `berth restore FILE`, or `berth restore release DATACENTER --afresh` if the datacenter that lost it has no backup"

// NoteDeparture records in a claim that the actor leaves a datacenter, whose backups then cover it for a round.
func (b *Binding) NoteDeparture(dc DC, now time.Time) {
	for len(b.LeftAt) <= int(dc) {
		b.LeftAt = append(b.LeftAt, 0)
	}
	b.LeftAt[dc] = max(1, Millis(now)) // 0 means never
}

// ArchiveOverdue returns the age from which the newest pass of an archive is too old, given how often one is due.
func ArchiveOverdue(every time.Duration) time.Duration { return 3*every + time.Minute }
