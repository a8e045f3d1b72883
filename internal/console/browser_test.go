package console_test

import (
	"bufio"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/realmfs/realmfs/internal/lab/labtest"
)

// patience bounds whatever should take a moment, on a machine that may be busy.
const patience = time.Minute

// browser is one page of a headless Chromium, driven through its DevTools pipe.
type browser struct {
	t       *testing.T
	in, out *os.File
	replies *bufio.Reader
	calls   int
	session string
}

func startBrowser(t *testing.T, flags ...string) *browser {
	labtest.NeedTool(t, "chromium")
	cmd := exec.Command("chromium", "--headless", "--disable-gpu", "--disable-quic", "--no-first-run", "--disable-sync",
		"--disable-background-networking", "--disable-component-update", "--remote-debugging-pipe", "--user-data-dir="+labtest.Dir(t))
	if cmd.Args = append(cmd.Args, flags...); os.Geteuid() == 0 {
		cmd.Args = append(cmd.Args, "--no-sandbox") // It refuses to start as root otherwise.
	}
	theirIn, in, err := os.Pipe()
	check(t, err)
	out, theirOut, err := os.Pipe()
	check(t, err)
	cmd.ExtraFiles, cmd.SysProcAttr = []*os.File{theirIn, theirOut}, &syscall.SysProcAttr{Setpgid: true}
	check(t, cmd.Start())
	theirIn.Close()
	theirOut.Close()
	t.Cleanup(func() {
		syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL)
		cmd.Wait()
		in.Close()
		out.Close()
	})
	b := &browser{t: t, in: in, out: out, replies: bufio.NewReader(out)}
	target := b.call("Target.createTarget", args{"url": "about:blank"}).TargetID
	b.session = b.call("Target.attachToTarget", args{"targetId": target, "flatten": true}).SessionID
	b.call("Runtime.enable", nil)
	b.call("Emulation.setDeviceMetricsOverride", args{"width": 1280, "height": 800, "deviceScaleFactor": 1, "mobile": false})
	return b
}

type args map[string]any

// result has the fields of all the replies that these tests need.
type result struct {
	TargetID, SessionID string
	Data                []byte
	Result              struct{ Value any }
	ExceptionDetails    json.RawMessage
}

// call also fails the test if the page throws an exception meanwhile.
func (b *browser) call(method string, params args) result {
	b.t.Helper()
	b.calls++
	request := args{"id": b.calls, "method": method}
	if params != nil {
		request["params"] = params
	}
	if b.session != "" {
		request["sessionId"] = b.session
	}
	text, _ := json.Marshal(request)
	_, err := b.in.Write(append(text, 0))
	check(b.t, err)
	for b.out.SetReadDeadline(time.Now().Add(patience)); ; {
		text, err := b.replies.ReadBytes(0)
		check(b.t, err)
		var reply struct {
			ID     int
			Method string
			Error  json.RawMessage
			Result result
		}
		check(b.t, json.Unmarshal(text[:len(text)-1], &reply))
		if reply.Error != nil || reply.Result.ExceptionDetails != nil || reply.Method == "Runtime.exceptionThrown" {
			b.t.Fatalf("%s %v: %s", method, params, text)
		} else if reply.ID == b.calls {
			return reply.Result
		}
	}
}

// on evaluates an expression about e, the first element that a selector finds, or null.
func (b *browser) on(selector, expression string) any {
	b.t.Helper()
	quoted, _ := json.Marshal(selector)
	script := "(e => " + expression + ")(document.querySelector(" + string(quoted) + "))"
	return b.call("Runtime.evaluate", args{"expression": script, "returnByValue": true, "awaitPromise": true}).Result.Value
}

// aim brings e into view, and gives its rectangle.
const aim = "(e.scrollIntoView({block: 'nearest'}), e.getBoundingClientRect().toJSON())"

// guard swallows the next click unless it is on e, and notes whether it was.
const guard = `(window.hit = false, window.onguard?.abort(), window.onguard = new AbortController(),
	addEventListener('click', event => (hit = e.contains(event.target)) || (event.preventDefault(), event.stopPropagation()),
		{capture: true, once: true, signal: onguard.signal}))`

// click uses the mouse, so it misses what is hidden or covered. The page may move
// the element between aiming and clicking, so it aims again after a miss.
func (b *browser) click(selector string) {
	b.t.Helper()
	labtest.Eventually(b.t, patience, func() error {
		at, found := b.on(selector, "e && ("+guard+", "+aim+")").(map[string]any)
		if !found {
			return fmt.Errorf("there is no %s", selector)
		}
		b.mouse("mousePressed", at)
		b.mouse("mouseReleased", at)
		if b.on("body", "hit") != true {
			return fmt.Errorf("%s cannot be clicked", selector)
		}
		return nil
	})
}

// survivesPress reports whether an element that is being pressed outlasts a script.
func (b *browser) survivesPress(selector, script string) bool {
	b.t.Helper()
	away := map[string]any{"x": 0.0, "y": 0.0, "width": 0.0, "height": 0.0}
	defer b.mouse("mouseReleased", away)
	labtest.Eventually(b.t, patience, func() error {
		b.mouse("mouseReleased", away)
		b.mouse("mousePressed", b.on(selector, aim).(map[string]any))
		if b.on(selector, "e.matches(':active')") != true {
			return fmt.Errorf("%s cannot be pressed", selector)
		}
		return nil
	})
	return b.on(selector, script+".then(() => e.isConnected)") == true
}

// mouse acts on the middle of a rectangle.
func (b *browser) mouse(kind string, at map[string]any) {
	b.t.Helper()
	middle := func(start, length string) float64 { return at[start].(float64) + at[length].(float64)/2 }
	b.call("Input.dispatchMouseEvent", args{"type": kind, "x": middle("x", "width"), "y": middle("y", "height"), "button": "left", "clickCount": 1})
}

func (b *browser) write(selector, text string) {
	b.t.Helper()
	b.on(selector, "(e.focus(), e.select())")
	b.call("Input.insertText", args{"text": text})
}

func (b *browser) press(key string) {
	b.t.Helper()
	code := map[string]int{"Tab": 9, "Enter": 13, "Escape": 27, "ArrowRight": 39}[key]
	text := map[string]string{"Enter": "\r"}[key]
	b.call("Input.dispatchKeyEvent", args{"type": "keyDown", "key": key, "windowsVirtualKeyCode": code, "text": text})
	b.call("Input.dispatchKeyEvent", args{"type": "keyUp", "key": key, "windowsVirtualKeyCode": code})
}

// open loads the page afresh, even if only the fragment of its address differs.
func (b *browser) open(url string) {
	b.t.Helper()
	b.call("Page.navigate", args{"url": "about:blank"})
	b.call("Page.navigate", args{"url": url})
}

func (b *browser) reload() {
	b.t.Helper()
	b.open(b.on("body", "location.href").(string))
}

// until waits until there is an element of which an expression is true.
func (b *browser) until(selector, expression string) {
	b.t.Helper()
	labtest.Eventually(b.t, patience, func() error {
		if b.on(selector, "e && (e => "+expression+")(e)") != true {
			return fmt.Errorf("%s is not true of %s: %.500v", expression, selector, b.on(selector, "e?.outerHTML"))
		}
		return nil
	})
}

// await waits until an element is visible and says something.
func (b *browser) await(selector, want string) {
	b.t.Helper()
	for deadline := time.Now().Add(patience); ; time.Sleep(20 * time.Millisecond) {
		got, _ := b.on(selector, "e?.checkVisibility() && e.innerText").(string)
		if strings.Contains(got, want) {
			return
		} else if time.Now().After(deadline) {
			b.t.Fatalf("%s says %.500q, want %q, at %s", selector, got, want, b.on("body", "location.href"))
		}
	}
}

// photograph leaves a picture in the directory $SCREENSHOTS, if that is set.
func (b *browser) photograph(name string) {
	if dir := os.Getenv("SCREENSHOTS"); dir != "" {
		check(b.t, os.WriteFile(filepath.Join(dir, name+".png"), b.call("Page.captureScreenshot", nil).Data, 0o644))
	}
}
