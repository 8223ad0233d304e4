package consensus

import "errors"

// ErrFull means that a write failed only for want of room.
var ErrFull = errors.New("the disk is full")
