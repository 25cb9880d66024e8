package main

import (
	"context"
	"encoding/csv"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/chromedp/cdproto/runtime"
	"github.com/chromedp/chromedp"

	"github.com/gridline/gridline/internal/lab/harness"
	"github.com/gridline/gridline/internal/lab/long"
)

// A browser is one tab of a real Chromium. An uncaught error in its page fails the test.
type browser struct {
	t   *testing.T
	ctx context.Context
}

func openBrowser(t *testing.T) browser {
	t.Helper()
	long.Only(t, "it needs a browser")
	path, err := exec.LookPath("chromium")
	if err != nil {
		t.Skip("the web page is NOT tested: there is no chromium on PATH")
	}
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(path), chromedp.Flag("disable-component-update", true),
		chromedp.Flag("no-sandbox", os.Geteuid() == 0))
	ctx, end := chromedp.NewExecAllocator(context.Background(), options...)
	t.Cleanup(end)
	ctx, end = chromedp.NewContext(ctx, chromedp.WithListener(func(event any) {
		if thrown, ok := event.(*runtime.EventExceptionThrown); ok {
			t.Errorf("the page threw %+v", thrown.ExceptionDetails.Exception)
		}
	}))
	t.Cleanup(end)
	b := browser{t, ctx}
	b.do(chromedp.EmulateViewport(1440, 900))
	return b
}

func (b browser) do(steps ...chromedp.Action[chromedp.Void]) {
	b.t.Helper()
	check(b.t, chromedp.Do(b.ctx, steps...))
}

// run evaluates JavaScript, and returns its value as text.
func (b browser) run(format string, args ...any) string {
	b.t.Helper()
	script := fmt.Sprintf("(async () => String(await ("+format+")))()", args...)
	value, err := chromedp.Run(b.ctx, chromedp.Evaluate[string](script, chromedp.EvalAwaitPromise))
	check(b.t, err)
	return value
}

// sees waits until the visible text of an element matches a regular expression.
func (b browser) sees(selector, pattern string) {
	b.t.Helper()
	const shown = `[...document.querySelectorAll(%q)].filter((e) => e.checkVisibility()).map((e) => e.innerText)`
	defer func() {
		if b.t.Failed() {
			b.t.Logf("%s shows: %s", selector, b.run(shown, selector))
		}
	}()
	harness.Await(b.t, selector+" shows "+pattern, func() bool {
		return b.run(shown+`.some((text) => new RegExp(%q, "s").test(text))`, selector, pattern) == "true"
	})
}

// click moves the mouse as a person would, so an element that is covered is missed.
func (b browser) click(selector string) {
	b.t.Helper()
	b.sees(selector+":not(:disabled)", "")
	b.do(chromedp.Click(chromedp.CSS(selector)))
}

// choose clicks a place in the list by its name, since one that comes to a standstill moves the others down.
func (b browser) choose(name string) {
	b.t.Helper()
	b.sees("#query-list .item", "^"+name)
	b.run(`[...document.querySelectorAll("#query-list .item")].find((e) => e.innerText.startsWith(%q)).click()`, name)
}

func (b browser) fill(selector, value string) {
	b.t.Helper()
	b.run(`["input", "change"].map((type) => Object.assign(document.querySelector(%q), {value: %q}).dispatchEvent(new Event(type, {bubbles: true})))`, selector, value)
}

// download clicks a button, and returns the rows of the CSV file that it saves.
func (b browser) download(selector string) [][]string {
	b.t.Helper()
	return b.savedBy(func() { b.click(selector) })
}

func (b browser) savedBy(act func()) [][]string {
	b.t.Helper()
	b.run(`(window.saved = null, URL.createObjectURL = (blob) => ((window.saved = blob), "data:,"))`)
	act()
	harness.Await(b.t, "a file is saved", func() bool { return b.run("Boolean(saved)") == "true" })
	rows, err := csv.NewReader(strings.NewReader(b.run("saved.text()"))).ReadAll()
	check(b.t, err)
	return rows
}

// paints waits until some canvas within an element has a pixel of a colour, or of any for "".
func (b browser) paints(selector, colour string) {
	b.t.Helper()
	harness.Await(b.t, selector+" is painted "+colour, func() bool { return b.painted(selector, colour) })
}

func (b browser) painted(selector, colour string) bool {
	b.t.Helper()
	return b.run(`[...document.querySelectorAll(%q + " canvas")].some((c) => c.width * c.height > 0 &&
		new Uint32Array(c.getContext("2d").getImageData(0, 0, c.width, c.height).data.buffer).some((abgr) =>
			abgr && ("#" + abgr.toString(16).padStart(8, 0).match(/../g).reverse().join("")).startsWith(%q)))`, selector, colour) == "true"
}
