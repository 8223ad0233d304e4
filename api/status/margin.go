package status

// Margin says how much more the cluster can take, as one serving voter sees it.
type Margin struct {
	// Spare is how many more voters can fail while the rest go on serving.
	Spare int `json:"spare_voters"`
	// PowerCut is true if the cluster would recover by itself after all the voters that are up had lost power.
	PowerCut bool `json:"survives_power_cut"`
	// Restart says, by voter, what restarting its process now would do.
	Restart map[string]Effect `json:"restart"`
	// Reboot says the same of restarting its machine, or of moving it to another.
	Reboot map[string]Effect `json:"reboot"`
}

// Effect is what the restart of one voter does to the cluster.
type Effect string

// The effects.
const (
	Serves Effect = "serves" // the others go on serving
	Pauses Effect = "pauses" // it serves again once that voter is back
	Stops  Effect = "stops"  // it also waits for voters that are away, or for an operator
)
