//go:build !unix || aix || solaris

package cluster

// lockFolder does nothing on systems that run only clients.
func lockFolder(string, bool) (unlock func()) { return func() {} }
