package govern

// UsualBytes is what any command may take in the log for nothing, since the bounds on the number of commands cover that.
const UsualBytes = 128

// Bulk returns what some commands take beyond that.
func Bulk(bytes, commands int) int { return max(bytes-commands*UsualBytes, 0) }

// Load is what some commands hold until they are released.
type Load struct {
	Commands int
	Bulk     int // to send and to save
	Replaced int // bytes of records, which every replica keeps in order to undo them
}

// Plus returns the sum.
func (l Load) Plus(m Load) Load {
	return Load{l.Commands + m.Commands, l.Bulk + m.Bulk, l.Replaced + m.Replaced}
}

// Minus returns the difference.
func (l Load) Minus(m Load) Load {
	return Load{l.Commands - m.Commands, l.Bulk - m.Bulk, l.Replaced - m.Replaced}
}

// UsualUndo is the bytes that the calls in unreleased batches may replace. It is twice what one batch may.
const UsualUndo = 128 << 20

const (
	// A Width goes by so many of the latest commands, or by fewer if those replaced half of the room.
	// So one wide call among many others hardly counts, and a run of them soon does.
	widthCommands = 512
	// The commands of a batch are to take a part of the room, and those of a parcel, which cannot be cut, a smaller one.
	batchesInRoom, parcelsInRoom = 4, 8
)

// Width estimates how much the next commands will replace, which only running them can tell.
type Width struct {
	// Room is the bytes that unreleased batches may replace. Without it, nothing is bounded.
	Room               int
	commands, replaced float64
}

// Note takes a batch that has been executed.
func (w *Width) Note(batch Load) {
	w.commands, w.replaced = w.commands+float64(batch.Commands), w.replaced+float64(batch.Replaced)
	if over := max(w.commands/widthCommands, 2*w.replaced/float64(w.Room)); over > 1 {
		w.commands, w.replaced = w.commands/over, w.replaced/over
	}
}

// Fit returns how many more commands may be ordered, after those that replaced so many bytes. It rounds up.
func (w *Width) Fit(replaced int) int {
	const plenty = 1 << 30
	switch left := float64(w.Room - replaced); {
	case w.Room > 0 && left <= 0:
		return 0
	case w.Room == 0 || left*w.commands >= plenty*w.replaced:
		return plenty
	default:
		return 1 + int(left*w.commands/w.replaced)
	}
}

// InBatch returns how many commands should close a batch.
func (w *Width) InBatch() int { return 1 + w.Fit(0)/batchesInRoom }

// InParcel returns how many commands may travel together.
func (w *Width) InParcel() int { return 1 + w.Fit(0)/parcelsInRoom }
