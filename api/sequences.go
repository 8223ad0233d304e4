package api

// MaxSequences is how many others one PositionRequest may name.
const MaxSequences = 1 << 14
