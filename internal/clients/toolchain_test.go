//go:build tools

package clients_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"example.com/rulebook/internal/proof/rig"
	"example.com/rulebook/internal/proof/story"
)

// Debian's Python is the one that has its pip and setuptools.
const python = "/usr/bin/python3"

// scratch holds what the tests share: the rulebook command, the rules, and each language's driver.
var scratch string

func TestMain(m *testing.M) {
	rig.RunSidecar()
	var err error
	if scratch, err = os.MkdirTemp("", "rulebook-clients-"); err != nil {
		panic(err)
	}
	defer os.RemoveAll(scratch)
	story.Main(m)
}

// A toolchain works in a folder that has a generated package in client/. It uses no network.
type toolchain struct {
	name, source string // of the language, and of its driver
	// install builds the package with its language's usual tool, for the programs in the folder.
	install func(dir string) error
	// compile, if there is one, prepares a program in the folder, and run is then its command line.
	compile func(dir, source string) error
	run     func(dir, source string) []string
	// lint checks the types and the style of the installed package's source, and of the programs in the folder.
	lint func(dir string, longLines bool) error
}

var toolchains = []*toolchain{
	{
		name: "python", source: "driver.py",
		install: func(dir string) error {
			return execute(dir, python, "-m", "pip", "install", "--quiet", "--no-index", "--no-build-isolation", "--target", "site", "./client")
		},
		run: func(dir, source string) []string {
			return []string{"env", "PYTHONPATH=" + filepath.Join(dir, "site"), python, "-B", filepath.Join(dir, source)}
		},
		lint: func(dir string, longLines bool) error {
			files, width := append(glob(dir, "*.py"), glob(dir, "client/src/*_client")...), "--max-line-length=120"
			if longLines {
				width = "--max-line-length=9999"
			}
			return executeAll(dir, append([]string{"mypy", "--strict", "--cache-dir", os.DevNull}, files...),
				append([]string{"pyflakes3"}, files...), append([]string{python, "-m", "pycodestyle", width}, files...))
		},
	},
	{
		name: "typescript", source: "driver.mts",
		install: func(dir string) error {
			modules, err := nodeModules()
			if err != nil {
				return err
			}
			// The link stands for `npm install` in the package, which would download the compiler.
			return executeAll(dir, []string{"ln", "-s", modules, "client/node_modules"}, []string{"sh", "-c", `echo {} > package.json &&
				npm pack --silent ./client && npm install --silent --offline --no-audit --no-fund --cache .npm ./*.tgz`})
		},
		compile: func(dir, source string) error {
			return execute(dir, "tsc", "--strict", "--skipLibCheck", "--target", "es2022", "--module", "nodenext", "--outDir", "out",
				"--types", "node", "--typeRoots", "client/node_modules/@types", source)
		},
		run: func(dir, source string) []string {
			return []string{"node", filepath.Join(dir, "out", strings.TrimSuffix(source, ".mts")+".mjs")}
		},
		lint: func(dir string, _ bool) error {
			return execute(dir, "oxlint", append([]string{"--deny-warnings", "client/src"}, glob(dir, "*.mts")...)...)
		},
	},
	{
		name: "java", source: "Driver.java",
		install: func(dir string) error {
			return execute(dir, "mvn", "--quiet", "--batch-mode", "--offline", "-Dmaven.repo.local=/usr/share/maven-repo", "--file", "client",
				"compiler:compile", "jar:jar")
		},
		compile: func(dir, source string) error {
			return execute(dir, "javac", "-encoding", "UTF-8", "-Xlint:all", "-Werror", "-cp", "client/target/*", "-d", "out", source)
		},
		run: func(dir, source string) []string {
			hosts, _ := filepath.Abs("testdata/drivers/hosts")
			return []string{"java", "-ea", "-Djdk.net.hosts.file=" + hosts,
				"-cp", dir + "/out:" + dir + "/client/target/*", strings.TrimSuffix(source, ".java")}
		},
		lint: func(dir string, longLines bool) error {
			files := glob(dir, "client/src/main/java/rulebook/*/*.java")
			err := execute(dir, "javac", append([]string{"-Xlint:all", "-Xdoclint:all,-missing", "-Werror", "-d", "linted"}, files...)...)
			if err != nil || longLines {
				return err
			}
			config, _ := filepath.Abs("testdata/checkstyle.xml")
			return execute(dir, "checkstyle", slices.Concat([]string{"-c", config}, files, glob(dir, "*.java"))...)
		},
	},
}

// nodeModules returns the folder that has the TypeScript compiler, and Node's types beside it.
func nodeModules() (string, error) {
	tsc, err := exec.LookPath("tsc")
	if err == nil {
		tsc, err = filepath.EvalSymlinks(tsc)
	}
	return filepath.Join(tsc, "../../.."), err
}

// add puts a program in a folder where the package is installed, and returns its command line.
func (c *toolchain) add(dir, name string, source []byte) ([]string, error) {
	err := os.WriteFile(filepath.Join(dir, name), source, 0o600)
	if err == nil && c.compile != nil {
		err = c.compile(dir, name)
	}
	return c.run(dir, name), err
}

// built makes the rulebook command and the rules' modules, in scratch.
var built = sync.OnceValue(func() error {
	if err := story.Build(filepath.Join(scratch, "rulebook"), "./cmd/rulebook"); err != nil {
		return err
	}
	build := func(label string) []string {
		return []string{filepath.Join(scratch, "rulebook"), "build", "testdata/till/" + label, "-o", filepath.Join(scratch, label+".wasm")}
	}
	return executeAll(".", build("v1"), build("v2"), build("other"))
})

// drivers has, for each language, what makes its driver and returns the command line.
var drivers = func() map[string]func() ([]string, error) {
	all := map[string]func() ([]string, error){}
	for _, c := range toolchains {
		all[c.name] = sync.OnceValues(c.makeDriver)
	}
	return all
}()

func (c *toolchain) makeDriver() ([]string, error) {
	dir := filepath.Join(scratch, c.name)
	if err := built(); err != nil {
		return nil, err
	}
	if err := execute(scratch, "./rulebook", "client", "v1.wasm", "--lang", c.name, "-o", dir+"/client"); err != nil {
		return nil, err
	}
	if err := c.install(dir); err != nil {
		return nil, err
	}
	source, err := os.ReadFile("testdata/drivers/" + c.source)
	if err != nil {
		return nil, err
	}
	return c.add(dir, c.source, source)
}

// forEachLanguage runs a parallel subtest for each.
func forEachLanguage(t *testing.T, test func(*testing.T, *toolchain)) {
	for _, c := range toolchains {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			test(t, c)
		})
	}
}

func execute(dir, program string, args ...string) error {
	cmd := exec.Command(program, args...)
	cmd.Dir = dir
	if output, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("%.200s: %w\n%.6000s", cmd, err, output)
	}
	return nil
}

func executeAll(dir string, lines ...[]string) error {
	for _, line := range lines {
		if err := execute(dir, line[0], line[1:]...); err != nil {
			return err
		}
	}
	return nil
}

func glob(dir, pattern string) []string {
	names, _ := filepath.Glob(filepath.Join(dir, pattern)) // The patterns are sound.
	return names
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
