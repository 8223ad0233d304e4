//go:build drills

package drill

import "testing"

// The upgrade outlasts the load. The drill must let it finish, since the operator destroys the cluster only then.
func TestALateUpgradeDoesNotHangTheRestore(t *testing.T) { destroyAndRestore(t, 8.99) }
