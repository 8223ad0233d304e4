//go:build tools

package main

import (
	"context"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"testing"

	"github.com/chromedp/cdproto/emulation"
	"github.com/chromedp/cdproto/log"
	"github.com/chromedp/cdproto/page"
	"github.com/chromedp/cdproto/runtime"
	"github.com/chromedp/chromedp"
	"github.com/rogpeppe/go-internal/testscript"

	"example.com/rulebook/internal/proof/story"
)

var screenshots = flag.String("screenshots", "", "a folder in which to keep pictures of the console")

// TestTools runs the stories that need more than Go. .ci/run installs what they need.
func TestTools(t *testing.T) {
	browsing := map[string]func(*testscript.TestScript, bool, []string){
		"browse": browse, "sees": sees, "uncut": uncut, "click": click, "type": typeIn, "screenshot": screenshot, "withhold": withhold, "hide": hide,
		"freeze": freeze, "record": record, "recorded": recorded, "holds": holds,
	}
	story.Run(t, testscript.Params{Dir: "testdata/tools", Cmds: browsing, Setup: func(env *testscript.Env) error {
		env.Values[browserKey{}] = new(browser)
		return nil
	}})
}

type browserKey struct{}

// browser is a script's headless Chromium.
type browser struct {
	tab context.Context

	mu     sync.Mutex
	faults []string
}

func browserOf(ts *testscript.TestScript) *browser { return ts.Value(browserKey{}).(*browser) }

// browse URL opens a page.
func browse(ts *testscript.TestScript, _ bool, args []string) {
	b := browserOf(ts)
	if b.tab == nil {
		options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.DisableGPU, chromedp.WSURLReadTimeout(story.Patience),
			chromedp.Flag("disable-quic", true), chromedp.Flag("disable-component-update", true), chromedp.Flag("no-sandbox", os.Geteuid() == 0))
		allocator, end := chromedp.NewExecAllocator(context.Background(), options...)
		ts.Defer(end)
		b.tab, end = chromedp.NewContext(allocator)
		ts.Defer(end)
		ts.Check(chromedp.Listen(b.tab, b.note))
	}
	ts.Check(chromedp.Do(b.tab, chromedp.EmulateViewport(1280, 720), chromedp.Navigate(args[0])))
}

// note keeps exceptions, and breaches of the page's policy, such as loading from elsewhere.
func (b *browser) note(event any) {
	b.mu.Lock()
	defer b.mu.Unlock()
	switch e := event.(type) {
	case *runtime.EventExceptionThrown:
		b.faults = append(b.faults, fmt.Sprint(e.ExceptionDetails.Text, e.ExceptionDetails.Exception.Description))
	case *log.EventEntryAdded:
		if e.Entry.Source == "security" {
			b.faults = append(b.faults, e.Entry.Text)
		}
	}
}

var nonsense = regexp.MustCompile(`\b(NaN|undefined|null|Infinity|object Object)\b`)

// text returns the words in an element. It fails if anything has gone wrong on the page.
func (b *browser) text(ts *testscript.TestScript, selector string) string {
	found, err := chromedp.Run(b.tab, chromedp.Evaluate[[]string](
		fmt.Sprintf(`[document.body.innerHTML, [...document.querySelectorAll(%q)].map((e) => e.innerText ?? e.textContent).join(" ")]`, selector)))
	ts.Check(err)
	b.mu.Lock()
	defer b.mu.Unlock()
	if len(b.faults) > 0 || nonsense.MatchString(found[0]) {
		ts.Fatalf("the page has gone wrong: %q\n%s", b.faults, found[0])
	}
	return strings.Join(strings.Fields(found[1]), " ") + "\n"
}

// sees SELECTOR PATTERN waits until the words in some elements match.
func sees(ts *testscript.TestScript, _ bool, args []string) {
	story.Eventually(ts, args[1], func() string { return browserOf(ts).text(ts, args[0]) })
}

// uncut SELECTOR fails if some element is too narrow for its contents.
func uncut(ts *testscript.TestScript, _ bool, args []string) {
	cut, err := chromedp.Run(browserOf(ts).tab, chromedp.Evaluate[[]string](
		fmt.Sprintf(`[...document.querySelectorAll(%q)].filter((e) => e.scrollWidth > e.clientWidth).map((e) => e.innerText)`, args[0])))
	ts.Check(err)
	if len(cut) > 0 {
		ts.Fatalf("the page cuts off %q", cut)
	}
}

// withhold PATTERN leaves the page's requests for such paths unanswered for ever.
func withhold(ts *testscript.TestScript, _ bool, args []string) {
	_, err := chromedp.Run(browserOf(ts).tab, chromedp.Evaluate[bool](
		fmt.Sprintf(`{ const ask = fetch; fetch = (path, options) => RegExp(%q).test(path) ? new Promise(() => {}) : ask(path, options); true }`, args[0])))
	ts.Check(err)
}

// hide has the page take itself for a tab in the background.
func hide(ts *testscript.TestScript, _ bool, _ []string) {
	_, err := chromedp.Run(browserOf(ts).tab, chromedp.Evaluate[bool](`Object.defineProperty(document, "hidden", { value: true }).hidden`))
	ts.Check(err)
}

// freeze stops the page's timers, as a browser does in a tab that has long been hidden. "! freeze" wakes it, and puts its clock an hour ahead.
func freeze(ts *testscript.TestScript, wake bool, _ []string) {
	tab, state := browserOf(ts).tab, page.SetWebLifecycleStateStateFrozen
	if wake {
		_, err := chromedp.Run(tab, chromedp.Evaluate[bool](`{ const now = Date.now; Date.now = () => now() + 3600e3; true }`))
		ts.Check(err)
		state = page.SetWebLifecycleStateStateActive
	}
	_, err := chromedp.Call(tab, page.SetWebLifecycleState, page.SetWebLifecycleStateParams{State: state})
	ts.Check(err)
}

// record SELECTOR notes all the words that an element has from now on, however briefly.
func record(ts *testscript.TestScript, _ bool, args []string) {
	_, err := chromedp.Run(browserOf(ts).tab, chromedp.Evaluate[bool](fmt.Sprintf(`{
		const element = document.querySelector(%q), seen = globalThis.seen = [];
		new MutationObserver(() => seen.push(element.textContent)).observe(element, { childList: true, subtree: true });
		true
	}`, args[0])))
	ts.Check(err)
}

// recorded prints those, one a line.
func recorded(ts *testscript.TestScript, _ bool, _ []string) {
	seen, err := chromedp.Run(browserOf(ts).tab, chromedp.Evaluate[[]string](`seen`))
	ts.Check(err)
	fmt.Fprintln(ts.Stdout(), strings.Join(seen, "\n"))
}

// holds SELECTOR TEXT fails unless an element is drawn with exactly that text, space for space.
func holds(ts *testscript.TestScript, _ bool, args []string) {
	text, err := chromedp.Run(browserOf(ts).tab, chromedp.Evaluate[string](fmt.Sprintf(`document.querySelector(%q).innerText`, args[0])))
	if ts.Check(err); text != args[1] {
		ts.Fatalf("it holds %q", text)
	}
}

// click SELECTOR clicks.
func click(ts *testscript.TestScript, _ bool, args []string) {
	ts.Check(chromedp.Do(browserOf(ts).tab, chromedp.Click(args[0])))
}

// type SELECTOR TEXT replaces what a field holds, and presses Enter. The text may have JavaScript's escapes, such as \u202e.
func typeIn(ts *testscript.TestScript, _ bool, args []string) {
	tab := browserOf(ts).tab
	_, err := chromedp.Run(tab, chromedp.Evaluate[string](fmt.Sprintf(`document.querySelector(%q).value = "%s"`, args[0], args[1])))
	ts.Check(err)
	ts.Check(chromedp.Do(tab, chromedp.SendKeys(args[0], "\r")))
}

// screenshot NAME draws the page in light and in dark, and at a phone's width, where it must fit too.
func screenshot(ts *testscript.TestScript, _ bool, args []string) {
	tab, folder := browserOf(ts).tab, *screenshots
	if folder == "" {
		folder = ts.MkAbs(".")
	}
	for _, look := range []struct {
		name, scheme string
		width        int64
	}{{"light", "light", 1280}, {"dark", "dark", 1280}, {"narrow", "light", 400}} {
		_, err := chromedp.Call(tab, emulation.SetEmulatedMedia, emulation.SetEmulatedMediaParams{
			Features: []*emulation.MediaFeature{{Name: "prefers-color-scheme", Value: look.scheme}},
		})
		ts.Check(err)
		ts.Check(chromedp.Do(tab, chromedp.EmulateViewport(look.width, 720)))
		picture, err := chromedp.Run(tab, chromedp.FullScreenshot(100))
		ts.Check(err)
		ts.Check(os.WriteFile(filepath.Join(folder, args[0]+"-"+look.name+".png"), picture, 0o644))
		if fits, err := chromedp.Run(tab, chromedp.Evaluate[bool](`document.documentElement.scrollWidth <= innerWidth`)); !fits {
			ts.Fatalf("the page is wider than %d pixels (%v)", look.width, err)
		}
		uncut(ts, false, []string{"#figures dd"})
	}
	ts.Check(chromedp.Do(tab, chromedp.EmulateViewport(1280, 720)))
}
