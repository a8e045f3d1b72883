package console_test

import (
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"net/http/httptest"
	"os"
	"os/exec"
	"path"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/realmfs/realmfs/internal/lab/labtest"
	"github.com/realmfs/realmfs/internal/local"
)

const (
	show = "/shows/heron"
	long = show + "/sq20/the_one_in_which_the_heron_finally_lands_on_the_frozen_lake/sh990"
)

// A supervisor of one show uses the real command, over HTTPS. No shot has snapshots of its own at first.
func TestASupervisorReviewsHerShow(t *testing.T) {
	t.Parallel()
	labtest.NeedTool(t, "oiiotool")
	s := newStudio(t, local.Options{Metas: 1, TLS: true})
	s.renderShow()
	server := s.newServer()
	address := server.start()
	b := startBrowser(t, "--ignore-certificate-errors")
	b.open(address)

	testEveryShotHasItsVerdict(t, b, s)
	testMissingFramesCanBePasted(b)
	testPictures(b)
	testSettingARange(b)
	testRollbackFromAnAncestor(t, b, s)
	testFocusOutlastsRefreshes(t, b, s)

	b.click(rowOf(show + "/sq10/sh010"))
	b.await("#shot-path", "sh010")
	server.stop()
	b.await("#trouble", "does not answer")
	b.await(rowOf(show+"/sq10/sh010"), "Unknown")
	if again := server.start(); again != address {
		t.Fatalf("the address %s has become %s", address, again)
	}
	b.await("#verdict", "Complete")
	check(t, s.fs.Rmdir(t.Context(), show+"/.snap/dailies"))
	b.reload()
	b.await("#absent", "has been deleted")
}

func rowOf(path string) string { return "#rows a[title='" + path + "']" }

func (s *studio) renderShow() {
	exr := s.t.TempDir() + "/frame.exr"
	check(s.t, exec.CommandContext(s.t.Context(), "oiiotool", "--pattern", "constant:color=0.2", "64x36", "3", "-o", exr).Run())
	data, err := os.ReadFile(exr)
	check(s.t, err)
	for dir, numbers := range map[string][]int{
		show + "/sq10/sh010": {1, 2, 3}, show + "/sq10/sh020": {1, 3, 5, 7, 9, 11}, long: {1, 2, 3}, "/shows/secret": {1},
	} {
		check(s.t, s.fs.MkdirAll(s.t.Context(), dir+"/render", 0o755))
		for _, n := range numbers {
			s.save(fmt.Sprintf("%s/render/beauty.%04d.exr", dir, n), string(data))
		}
	}
	s.save(show+"/sq10/sh020/render/beauty.0012.exr", string(data[:100]))
	s.declare(show, "1-3")
	s.declare(show+"/sq10/sh010", "1-3")
	s.declare(show+"/sq10/sh020", "1-15")
	check(s.t, s.fs.Mkdir(s.t.Context(), show+"/.snap/dailies", 0o755))
	check(s.t, s.fs.Mkdir(s.t.Context(), show+"/sq20/.snap/weekly", 0o755))
	check(s.t, s.fs.Mkdir(s.t.Context(), "/shows/secret/.snap/hidden", 0o755))
}

// server is "realmfs console", as a process.
type server struct {
	t       *testing.T
	args    []string
	urlFile string
	cmd     *exec.Cmd
}

func (s *studio) newServer() *server {
	t, dir := s.t, s.t.TempDir()
	lender := httptest.NewTLSServer(nil) // Of a certificate.
	lender.Close()
	key, err := x509.MarshalPKCS8PrivateKey(lender.TLS.Certificates[0].PrivateKey)
	check(t, err)
	check(t, os.WriteFile(dir+"/pair", slices.Concat(
		pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: lender.Certificate().Raw}),
		pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})), 0o600))
	check(t, exec.CommandContext(t.Context(), labtest.Binary(t),
		"credential", "issue", "ada", "--role", "supervisor", "--subtree", show, "--out", dir+"/ada", "--dir", s.cluster.Dir).Run())
	// The port is the cluster's, so no other test takes it while the console is down.
	listen := strings.Replace(s.cluster.MetaAddresses()[0], "127.0.0.1", consoleHost, 1)
	made := &server{t: t, urlFile: dir + "/url", args: []string{
		"console", "--metas", s.cluster.MetaAddresses()[0], "--credential", dir + "/ada", "--listen", listen,
		"--https-cert", dir + "/pair", "--https-key", dir + "/pair", "--url-file", dir + "/url",
	}}
	t.Cleanup(made.stop)
	return made
}

const consoleHost = "127.0.0.2"

func (s *server) start() (address string) {
	before, _ := os.Stat(s.urlFile)
	s.cmd = exec.Command(labtest.Binary(s.t), s.args...)
	check(s.t, s.cmd.Start())
	labtest.Eventually(s.t, patience, func() error {
		now, err := os.Stat(s.urlFile)
		text, _ := os.ReadFile(s.urlFile)
		if err != nil || before != nil && now.ModTime().Equal(before.ModTime()) || !strings.HasSuffix(string(text), "\n") {
			return fmt.Errorf("the console has not written %s", s.urlFile)
		}
		address = "https://" + consoleHost + strings.TrimSpace(string(text[strings.LastIndexByte(string(text), ':'):]))
		return nil
	})
	return address
}

func (s *server) stop() {
	s.cmd.Process.Signal(syscall.SIGTERM)
	s.cmd.Wait()
}

func testEveryShotHasItsVerdict(t *testing.T, b *browser, s *studio) {
	b.await(rowOf(show+"/sq10/sh010"), "\nComplete")
	b.await(rowOf(show+"/sq10/sh020"), "Not ready")
	b.await(rowOf(show), "Not ready")
	b.await(rowOf(long), "\nComplete")
	if rows := b.on("#rows", "e.innerText").(string); strings.Contains(rows, "secret") || strings.Contains(rows, "render") {
		t.Errorf("the list has %q", rows)
	}
	b.until(rowOf(long)+" bdi", `{
		const [text, room] = [e, e.parentNode].map(e => e.getBoundingClientRect());
		return text.left < room.left && text.right <= room.right + 1;
	}`)
	b.await("#space-brief", "B free")

	// The snapshot inherits this range from above, so both verdicts must follow it.
	b.click(rowOf(long))
	b.await("#shot-path", "sh990")
	b.await("#verdict", "Complete")
	s.declare(show, "1-4")
	b.await(rowOf(long), "Not ready")
	b.await("#verdict", "Not ready")
}

func testMissingFramesCanBePasted(b *browser) {
	b.click(rowOf(show + "/sq10/sh020"))
	b.until("[aria-label=Missing]", `e.value == "2,4,6,8,10,13-15"`)
	b.until("[aria-label='All to render']", `e.value == "2,4,6,8,10,12-15"`)
	b.click(".copyable button")
	b.click("#filter")
	b.call("Input.dispatchKeyEvent", args{"type": "keyDown", "commands": []string{"paste"}})
	b.until("#filter", `e.value == "2,4,6,8,10,13-15"`)
	b.write("#filter", "heron")
}

// A fifth of full light is 124 on a display.
const isMidGrey = `{
	const canvas = new OffscreenCanvas(1, 1).getContext("2d");
	canvas.drawImage(e, 0, 0, 1, 1);
	return Math.abs(canvas.getImageData(0, 0, 1, 1).data[1] - 124) < 4;
}`

func testPictures(b *browser) {
	b.until("[aria-label='Frame 1'] img", isMidGrey)
	b.await("[aria-label='Frame 15']", "missing")
	b.photograph("thumbnails")
	b.on("#screen", `void (window.seen = {}, new MutationObserver(() => {
		seen[document.querySelector("#frame-number").innerText] = e.querySelector("img") ? "picture" : e.innerText;
	}).observe(e, {attributes: true}))`)
	b.click(".play")
	b.until("#screen", `Object.keys(seen).length == 15 && seen[11] == "picture" && seen[12].includes("damaged") && seen[13] == "missing"`)
	b.press("Escape")
	b.until("#viewer", `!location.hash.includes("play=")`)

	b.click("[aria-label='Frame 3']")
	b.await("#frame-number", "3")
	b.press("ArrowRight")
	b.press("ArrowRight")
	b.reload()
	b.until("#frame-number", `e.innerText == "5"`)
	b.until("#screen img", isMidGrey)
	b.click("#close-viewer")
}

func testSettingARange(b *browser) {
	b.click("#range")
	b.write("[name=range]", "soon")
	b.press("Enter")
	b.await("dialog form > .error", "not a frame range")
	b.write("[name=range]", " 1 - 11 X 2 ")
	b.press("Enter")
	b.await("#frames", "1-11x2")
	b.await("#verdict", "Complete")
	b.await(rowOf(show+"/sq10/sh020"), "\nComplete")
}

// The address changes at once, but the page hears of that only after it has got the answer about the old view.
const clickAsHistoryArrives = `import('./history.js').then(history => {
	const real = fetch;
	window.fetch = async (...request) => {
		window.fetch = real;
		const response = await fetch(...request), answer = await response.json();
		return Object.assign(response, {json: async () => (e.click(), answer)});
	};
	return history.refreshHistory();
})`

func testRollbackFromAnAncestor(t *testing.T, b *browser, s *studio) {
	for _, dir := range []string{"sh010", "sh020"} {
		s.save(show+"/sq10/"+dir+"/notes", "new")
	}
	b.click(rowOf(show + "/sq10/sh010"))
	b.await("#origin", "Taken of "+show)
	b.click("#rollback")
	b.await("dialog .preview", "remove\nnotes")
	b.click("[type=submit]")
	b.await("#outcome", "sh010 was rolled back to dailies. What")
	s.wantFile(show+"/sq10/sh010/notes", "")
	s.wantFile(show+"/sq10/sh020/notes", "new")

	check(t, s.fs.Rename(t.Context(), long, show+"/trash", 0))
	b.on(rowOf(show+"/sq20"), clickAsHistoryArrives)
	b.click("#diff button")
	b.await("dialog h2", long)
	b.await("dialog .preview", "restore")
	b.click("[type=submit]")
	b.await("#outcome", path.Base(long)+" was rolled back to weekly. What")
	_, err := s.fs.Stat(t.Context(), long+"/render/beauty.0003.exr")
	check(t, err)
}

func testFocusOutlastsRefreshes(t *testing.T, b *browser, s *studio) {
	const shot = show + "/sq10/sh020"
	for i, selector := range []string{rowOf(shot), "#snapshots [title=dailies]"} {
		b.until(selector, "(e.focus(), true)")
		b.press("Enter")
		check(t, s.fs.Mkdir(t.Context(), fmt.Sprint(shot, "/.snap/take-", i), 0o755))
		b.await("#snapshots", fmt.Sprint("take-", i))
		b.until(selector, "e == document.activeElement")
	}
	b.click("#tab-cluster")
	const store = "#stores a"
	// No refresh can come between the change of the view and the use of the link.
	if hash := b.on(store, "import('./route.js').then(route => (route.amend({hours: 24}), e.click(), location.hash))").(string); !strings.Contains(hash, "hours=24") {
		t.Errorf("a store's link has gone back to an earlier view: %s", hash)
	}
	b.on(store, "import('./route.js').then(route => route.amend({store: ''}))")
	b.until(store, "(e.focus(), e == document.activeElement)")
	b.press("Enter")
	b.until(store, "import('./cluster.js').then(cluster => cluster.refreshHealth()).then(() => e == document.activeElement)")
	b.reload()
	b.await("#store", "is up")
	b.await("#space", "free of")
	b.click("#tab-shots")
	b.await("#name", "dailies")
	b.until("#filter", `e.value == "heron"`)
}
