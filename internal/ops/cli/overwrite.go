package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"berth.dev/berth/internal/wire"
)

// Overwrite gives the actors with these keys the state that a backup has of them, whatever they have now. It touches no others.
func (s *Session) Overwrite(ctx context.Context, path string, keys []string, pace Pace) error {
	file, contents, err := s.openVerified(path)
	if err != nil {
		return fmt.Errorf("nothing was restored: %w", err)
	}
	defer file.Close()
	done := map[string]bool{}
	for _, key := range keys {
		done[key] = false
	}
	contents.Failed = 0 // the other actors do not matter here
	_, err = s.restore(ctx, verified{File: file, contents: contents}, pace, done, map[string]bool{})
	if left := slices.DeleteFunc(slices.Clone(keys), func(key string) bool { return done[key] }); len(left) > 0 {
		err = errors.Join(err, fmt.Errorf("not overwritten: %q. Each must be NAMESPACE/NAME/KEY, be in this file, and not have been destroyed", left))
	}
	return err
}

// keepNamed takes out of a bundle the actors that are not to be overwritten, if any are.
func (r *restorer) keepNamed(bundle *wire.Bundle) {
	if r.overwrite == nil {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	bundle.Actors = slices.DeleteFunc(bundle.Actors, func(a *wire.ActorState) bool {
		_, named := r.overwrite[a.Key]
		return !named
	})
}
