//go:build cgo

package tuning

// Pebble takes its caches from malloc. Glibc gives threads arenas of their own and
// goroutines wander between threads, so in time each arena keeps its own share of
// freed memory, and the caches take several times their size. The limit has to be
// set before Go starts its threads.

/*
#include <malloc.h>
#include <stdlib.h>

__attribute__((constructor)) static void limit_arenas(void) {
#ifdef M_ARENA_MAX
	if (getenv("MALLOC_ARENA_MAX") == NULL) mallopt(M_ARENA_MAX, 1);
#endif
}
*/
import "C"
