package sandbox

// programRules is what a Program knows of the module interface.
type programRules struct{}

// instanceRules is what an Instance keeps for the module interface.
type instanceRules struct{}

// rulebookCalls are the functions of the import module "rulebook".
var rulebookCalls = map[string]hostFunc{}

// prepare runs once the module has started, just before its image is taken.
func (in *Instance) prepare() error { return nil }
