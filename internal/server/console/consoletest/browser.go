// Package consoletest drives the console in headless Chromium.
package consoletest

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"
)

// timeout bounds each wait. It is generous because the tests may share two cores.
const timeout = 2 * time.Minute

// Page is one browser tab, whose methods fail the test on an error.
type Page struct {
	t   *testing.T
	ctx context.Context
}

// OpenPage starts the chromium on PATH and loads url, accepting any certificate.
func OpenPage(t *testing.T, url string) Page {
	t.Helper()
	executable, err := exec.LookPath("chromium")
	require.NoError(t, err, "install Debian's package chromium")
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(executable), chromedp.DisableGPU, chromedp.IgnoreCertErrors,
		chromedp.WindowSize(1280, 900), chromedp.WSURLReadTimeout(timeout),
		chromedp.Flag("disable-quic", true), chromedp.Flag("disable-component-update", true), chromedp.Flag("no-sandbox", os.Geteuid() == 0))
	ctx, stopBrowser := chromedp.NewExecAllocator(context.Background(), options...)
	t.Cleanup(stopBrowser)
	ctx, closeTab := chromedp.NewContext(ctx)
	t.Cleanup(closeTab)
	require.NoError(t, chromedp.Do(ctx, chromedp.Navigate(url)))
	return Page{t, ctx}
}

// Reload loads the page again.
func (p Page) Reload() {
	p.t.Helper()
	require.NoError(p.t, chromedp.Do(p.ctx, chromedp.Reload()))
}

// Resize sets the size of the viewport, in pixels.
func (p Page) Resize(width, height int64) {
	p.t.Helper()
	require.NoError(p.t, chromedp.Do(p.ctx, chromedp.EmulateViewport(width, height)))
}

// Evaluate returns the value of a JavaScript expression, as text.
func (p Page) Evaluate(expression string) string {
	p.t.Helper()
	text, err := chromedp.Run(p.ctx, chromedp.Evaluate[string]("String("+expression+")"))
	require.NoError(p.t, err, expression)
	return text
}

// WaitForText returns once the visible text of the first element for selector matches pattern.
func (p Page) WaitForText(selector, pattern string) {
	p.t.Helper()
	for deadline := time.Now().Add(timeout); ; time.Sleep(100 * time.Millisecond) {
		text := p.Evaluate(fmt.Sprintf("document.querySelector(%q)?.innerText", selector))
		if regexp.MustCompile(pattern).MatchString(text) {
			return
		}
		require.True(p.t, time.Now().Before(deadline), "%s has the text %q, expected a match of %s", selector, text, pattern)
	}
}
