package status

import "fmt"

// Levels is the range of format levels that a binary supports.
type Levels struct {
	Lowest  int `json:"lowest"`
	Highest int `json:"highest"`
}

func (l Levels) String() string {
	if l.Lowest == l.Highest {
		return fmt.Sprint("level ", l.Lowest)
	}
	return fmt.Sprintf("levels %d to %d", l.Lowest, l.Highest)
}
