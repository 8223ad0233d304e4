package tariff_test

import (
	"path/filepath"
	"reflect"
	"testing"
	"time"

	"example.com/rulebook/examples/lanterna/tariff"
	"example.com/rulebook/sdk/sdktest"
)

// A cluster that began on release 1.1.0's modules takes those in release 1.2.0's from110, then release 1.4.0's, and then this release's.

func onRelease110(t *testing.T, version string) *network {
	return networkUnder(t, filepath.Join(lanternaAt(t, "1ae32930cb2b6081f9318a8699a53e54bc217772"), version))
}

func (n *network) comeFrom110(t *testing.T, version string) {
	n.Upgrade(filepath.Join(release120(t), "from110", version))
	n.Upgrade(filepath.Join(release140(t), "tariff/testdata/renumbered", version))
	n.Upgrade("testdata/from110/"+version, sdktest.KeepOld())
}

func TestAClusterThatBeganOnRelease110GoesOnThroughEveryLayout(t *testing.T) {
	if testing.Short() {
		t.Skip("it builds the rules of earlier releases, and runs on one goroutine")
	}
	versions := []string{"v1", "v3", "v5"}
	for first := range versions {
		t.Run(versions[first], func(t *testing.T) {
			n := onRelease110(t, versions[first])
			n.Call("provision", `{"first": 1, "count": 1}`).OK(nil)
			before := statement(n.Book, "1")
			for _, rules := range []string{"v1", "v3", "v5", "then-v3", "then-v5"} {
				if n.Activate("testdata/from110/"+rules) == nil {
					t.Fatalf("%s took the records of release 1.1.0, which it cannot read", rules)
				}
			}
			n.comeFrom110(t, versions[first])
			before.Dated = uint32(start)
			if after := statement(n.Book, "1"); !reflect.DeepEqual(after, before) {
				t.Errorf("%+v became %+v", before, after)
			}

			n.wait(time.Second)
			n.send(inWorld(n.request("initial", 7, 0, seconds(0, 60)))).OK(credit(0, 5_000_000, tariff.Grant{Units: 60}))
			held := ada(n.Book).Reservations[0].Held
			for _, version := range versions[first+1:] {
				n.Upgrade("testdata/from110/then-" + version)
			}
			n.send(n.request("termination", 7, 1, seconds(60, 0))).OK(credit(held, 5_000_000-held, tariff.Grant{}))
			if after := statement(n.Book, "1"); after.Layout != 3 || after.Balance != before.Balance {
				t.Errorf("%+v became %+v", before, after)
			}
		})
	}
}

// That release remembered no event, and its gateway passed on no date.
func TestAnEventThatRelease110ChargedIsNotChargedAgain(t *testing.T) {
	for _, fast := range []uint32{0, 3, 30, 120} {
		n := onRelease110(t, "v1")
		event := n.sendUndated(n.request("event", 1, 0, oneText), fast)
		n.comeFrom110(t, "v1")
		n.wait(time.Second)
		n.send(n.request("event", 3, 0, oneText)).OK(nil)
		n.wait(5 * time.Minute)
		n.send(event).Declined("too_late")
		event.Kept = 3600
		n.send(event).Declined("too_late")
		n.send(n.request("event", 2, 0, oneText)).OK(nil)
	}
}

func TestAReportThatRelease110ChargedAndForgotIsNotChargedAgain(t *testing.T) {
	n := onRelease110(t, "v1")
	for session := range uint64(5) {
		n.send(undated(n.request("initial", session, 0))).OK(nil)
		n.send(undated(n.request("termination", session, 1, seconds(10, 0)))).OK(nil)
	}
	copied := n.request("termination", 0, 1, seconds(10, 0))
	n.comeFrom110(t, "v1")
	n.wait(10 * time.Minute)
	n.send(copied).Declined("too_late")
}
