package meter

import (
	"encoding/json"
	"fmt"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/tetratelabs/wazero"
	"github.com/tetratelabs/wazero/api"
)

const specPages = 1024

// outsideTheSubset matches the reasons for which a valid module may be refused.
var outsideTheSubset = regexp.MustCompile(`^(unsupported (value type|instruction|type of block|form of)|too many tables|` +
	`a table may only hold|it imports .* only functions|an imported function may not|too many pages)`)

// deviations are the assertions that do not hold, and why.
var deviations = map[string]string{
	"v1/func.json:493":           "several results were invalid in version 1, and are valid in version 2",
	"v1/func.json:497":           "the same",
	"v1/type.json:53":            "the same",
	"v1/type.json:57":            "the same",
	"v2/unreached-valid.json:49": "a br_table's labels must have one type even where it cannot be reached, as in version 1",
}

type specValue struct {
	Type  string
	Value any
}

type specCommand struct {
	Type, Filename, Text string
	Line                 int
	Expected             []specValue
	Action               struct {
		Type, Module, Field string
		Args                []specValue
	}
}

func (v specValue) bits() uint64 {
	s, _ := v.Value.(string)
	n, _ := strconv.ParseUint(s, 10, 64)
	return n
}

func (v specValue) matches(got uint64) bool {
	s, _ := v.Value.(string)
	nan := strings.HasPrefix(s, "nan")
	switch {
	case nan && v.Type == "f32":
		return math.IsNaN(float64(api.DecodeF32(got)))
	case nan:
		return math.IsNaN(api.DecodeF64(got))
	case strings.HasSuffix(v.Type, "32"):
		return uint32(got) == uint32(v.bits())
	}
	return got == v.bits()
}

// specFolder is where the specification's test suite lies, inside wazero's module.
func specFolder(t testing.TB, suite string) string {
	root, err := exec.Command("go", "list", "-m", "-f", "{{.Dir}}", "github.com/tetratelabs/wazero").Output()
	if err != nil {
		t.Fatal(err)
	}
	return filepath.Join(strings.TrimSpace(string(root)), "internal/integration_test/spectest", suite, "testdata")
}

func TestSpecification(t *testing.T) {
	suites := []string{"v1", "v2"}
	if testing.Short() {
		suites = suites[1:]
	}
	for _, suite := range suites {
		for _, engine := range engines {
			t.Run(suite+"/"+engine.name, func(t *testing.T) {
				t.Parallel()
				scripts, _ := filepath.Glob(filepath.Join(specFolder(t, suite), "*.json"))
				count := map[string]int{}
				for _, path := range scripts {
					s := &script{T: t, suite: suite, path: path, count: count, runtime: wazero.NewRuntimeWithConfig(ctx, engine.config)}
					s.run()
					s.runtime.Close(ctx)
				}
				if count["assertions held"] < 10_000 {
					t.Error("too little of the suite ran")
				}
				t.Log(count)
			})
		}
	}
}

type script struct {
	*testing.T
	suite, path, where string
	count              map[string]int
	runtime            wazero.Runtime
	guest              *guest
}

func (s *script) read(name string) []byte {
	b, err := os.ReadFile(filepath.Join(filepath.Dir(s.path), name))
	if err != nil {
		s.Fatal(err)
	}
	return b
}

func (s *script) run() {
	var file struct{ Commands []specCommand }
	if err := json.Unmarshal(s.read(filepath.Base(s.path)), &file); err != nil {
		s.Fatal(err)
	}
	for _, c := range file.Commands {
		s.where = fmt.Sprintf("%s/%s:%d", s.suite, filepath.Base(s.path), c.Line)
		switch {
		case c.Type == "module":
			s.load(c)
		case (c.Type == "assert_invalid" || c.Type == "assert_malformed") && strings.HasSuffix(c.Filename, ".wasm"):
			_, err := Rewrite(s.read(c.Filename), specPages)
			s.judge(err != nil, "bad modules refused", "accepted despite: "+c.Text)
		case c.Action.Type == "invoke" && c.Action.Module == "" && s.guest != nil:
			s.invoke(c)
		}
	}
}

func (s *script) judge(ok bool, success, failure string) {
	_, known := deviations[s.where]
	switch {
	case ok && known:
		s.Errorf("%s is listed as a deviation, but holds", s.where)
	case ok:
		s.count[success]++
	case known:
		s.count["deviations"]++
	default:
		s.Errorf("%s: %s", s.where, failure)
	}
}

func (s *script) load(c specCommand) {
	s.guest = nil
	m, err := Rewrite(s.read(c.Filename), specPages)
	switch {
	case err != nil:
		s.judge(outsideTheSubset.MatchString(err.Error()), "modules outside the subset", "refused: "+err.Error())
	case len(m.Imports) > 0:
		s.count["modules that need linking"]++
	default:
		s.count["modules run"]++
		s.guest = newGuest(s, s.runtime, m)
		if _, ok := m.Exports[ExportStart]; ok {
			_, err := s.guest.call(s, ExportStart, math.MaxInt64)
			s.judge(err == nil, "assertions held", fmt.Sprint("start: ", err))
		}
	}
}

func (s *script) invoke(c specCommand) {
	var args []uint64
	for _, a := range c.Action.Args {
		args = append(args, a.bits())
	}
	got, err := s.guest.call(s, c.Action.Field, math.MaxInt64, args...)
	exhausted := int64(s.guest.counter(ExportStack).Get()) < 0
	ok := (err != nil) == (c.Type == "assert_trap" || exhausted) && exhausted == (c.Type == "assert_exhaustion")
	for i := range got {
		ok = ok && (c.Type != "assert_return" || c.Expected[i].matches(got[i]))
	}
	s.judge(ok, "assertions held", fmt.Sprintf("got %v, %v; want %v %s", got, err, c.Expected, c.Text))
}
