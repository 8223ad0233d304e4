// Package bells wakes all of a crew's workers at once, where the system allows it.
//
// Go wakes one thread, and leaves it to that one to wake the next. If the kernel queues any of them behind
// a busy thread, the rest sleep on beside idle cores. See journal/waking-the-workers.md.
package bells
