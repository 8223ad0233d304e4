package govern

// Warn tells the front door that another voter, at some site, stands still just now.
func (a *Advice) Warn(site, voter string) {
	if hear := a.onWarning.Load(); hear != nil {
		(*hear)(site, voter)
	}
}

// OnWarning says who hears each Warn. That runs on the replica's loop, so it must not wait.
func (a *Advice) OnWarning(hear func(site, voter string)) { a.onWarning.Store(&hear) }
