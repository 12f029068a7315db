package state

// With cgo, Pebble takes its cache's blocks from malloc. glibc gives threads separate arenas, and reuses freed memory only
// within each. A goroutine that reads a lot wanders among threads, and would leave several times the cache's size resident.
// An init function would be too late, since the runtime's first threads have their arenas by then.
// See journal/bugs/cache-left-memory-in-every-arena.md.

/*
#include <stdlib.h>
#ifdef __GLIBC__
#include <malloc.h>
__attribute__((constructor)) static void useOneArena(void) {
	if (!getenv("MALLOC_ARENA_MAX")) mallopt(M_ARENA_MAX, 1);
}
#endif
*/
import "C"
