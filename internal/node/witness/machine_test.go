package witness

import (
	"strings"
	"testing"
)

func TestOnlyAMachineWithAnIDKeepsItsNameAcrossAReboot(t *testing.T) {
	one, other := strings.Repeat("1", 32)+"\n", strings.Repeat("2", 32)+"\n"
	name := func(host, id, boot string) string { return machine(host, []byte(id), []byte(boot)) }
	if name("a", one, "first") != name("a", one, "second") {
		t.Error("a reboot changed the name")
	}
	if name("a", one, "first") == name("a", other, "first") || name("a", one, "first") == name("clone", one, "first") {
		t.Error("two machines have one name")
	}
	for _, none := range []string{"", "\n", "uninitialized\n"} {
		if name("a", none, "first") == name("a", none, "second") {
			t.Errorf("with the id %q, two machines may have one name", none)
		}
	}
}
