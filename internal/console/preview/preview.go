// Package preview turns a frame into pictures that a browser can show, with OpenImageIO's
// oiiotool. A frame is untrusted input. So the tool gets a copy under a name of ours, may use
// only the reader of the format that the contents announce, and runs with limits on its time,
// memory and output. The package keeps nothing.
package preview

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"time"
)

const (
	maxFrameBytes = 1 << 30
	// The shell sets the limits, and takes the arguments without looking at them. It counts
	// memory in KiB, and the size of a file in blocks of 512 bytes.
	limitAndRun = `ulimit -v %d && ulimit -f 16384 && ulimit -c 0 && exec nice "$@"`
	maxMessage  = 300
)

// ErrUnsupported means that a frame may be sound, but that no picture is made of its kind.
var ErrUnsupported = errors.New("no preview")

// ErrTooSlow means that the tool was stopped. It may do better when the machine is less busy.
var ErrTooSlow = errors.New("no preview in time")

// ErrUndecodable means that the tool failed on a frame, perhaps for lack of memory.
var ErrUndecodable = errors.New("cannot be decoded")

// format is a kind of frame. The tool reads many more, and some of those can name other files.
type format struct {
	start, extension string
	linear           bool // Its values are light, and need a display's curve.
}

var formats = []format{
	{"\x76\x2f\x31\x01", "exr", true}, {"#?RADIANCE", "hdr", true},
	{"\x89PNG", "png", false}, {"\xff\xd8\xff", "jpg", false},
	{"II*\x00", "tif", false}, {"MM\x00*", "tif", false}, {"SDPX", "dpx", false}, {"XPDS", "dpx", false},
}

// Pictures are two JPEG files.
type Pictures struct{ View, Thumbnail []byte }

// Tool is oiiotool, with its limits for one frame.
type Tool struct {
	Path        string
	Time        time.Duration
	MemoryBytes int64 // Of address space.
}

// Find returns the installed tool, or nil.
func Find() *Tool {
	path, err := exec.LookPath("oiiotool")
	if err != nil {
		return nil
	}
	return &Tool{Path: path, Time: 30 * time.Second, MemoryBytes: 4 << 30}
}

// Make returns the pictures of a frame.
func (t *Tool) Make(ctx context.Context, frame io.ReaderAt, size int64) (Pictures, error) {
	if size > maxFrameBytes {
		return Pictures{}, fmt.Errorf("%w of a frame above %d MiB", ErrUnsupported, maxFrameBytes>>20)
	}
	kind, err := recognise(frame)
	if err != nil {
		return Pictures{}, err
	}
	dir, err := os.MkdirTemp("", "realmfs-preview-")
	if err != nil {
		return Pictures{}, err
	}
	defer os.RemoveAll(dir)
	input := "frame." + kind.extension
	if err := save(filepath.Join(dir, input), io.NewSectionReader(frame, 0, size)); err != nil {
		return Pictures{}, err
	}
	arguments := []string{
		"--threads", "1", "--oiioattrib", "try_all_readers", "0", "--nosoftwareattrib",
		input, "--flatten", "--croptofull", "--fit:filter=triangle", "960x540", "--eraseattrib", ".*",
	}
	if kind.linear {
		arguments = append(arguments, "--colorconvert", "linear", "sRGB")
	}
	arguments = append(arguments, "--compression", "jpeg:85", "-o", "view.jpg", "--fit:filter=triangle", "192x108", "-o", "thumbnail.jpg")
	if err := t.run(ctx, dir, arguments); err != nil {
		return Pictures{}, err
	}
	view, noView := os.ReadFile(filepath.Join(dir, "view.jpg"))
	thumbnail, noThumbnail := os.ReadFile(filepath.Join(dir, "thumbnail.jpg"))
	if noView != nil || noThumbnail != nil {
		return Pictures{}, ErrUndecodable
	}
	return Pictures{view, thumbnail}, nil
}

func recognise(frame io.ReaderAt) (format, error) {
	start := make([]byte, 16)
	if _, err := frame.ReadAt(start, 0); err != nil && !errors.Is(err, io.EOF) {
		return format{}, err
	}
	for _, f := range formats {
		if strings.HasPrefix(string(start), f.start) {
			return f, nil
		}
	}
	return format{}, fmt.Errorf("%w of this format", ErrUnsupported)
}

func save(path string, contents io.Reader) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	_, err = io.CopyBuffer(struct{ io.Writer }{file}, contents, make([]byte, 1<<20)) // The wrapper makes it use the buffer.
	return errors.Join(err, file.Close())
}

func (t *Tool) run(ctx context.Context, dir string, arguments []string) error {
	limited, cancel := context.WithTimeout(ctx, t.Time)
	defer cancel()
	// What it prints goes to a file, so that the limit on files bounds that too.
	output, err := os.Create(filepath.Join(dir, "output"))
	if err != nil {
		return err
	}
	defer output.Close()
	cmd := exec.CommandContext(limited, "/bin/sh", append([]string{"-c", fmt.Sprintf(limitAndRun, t.MemoryBytes>>10), "sh", t.Path}, arguments...)...)
	cmd.Dir, cmd.Stderr = dir, output
	cmd.Env = []string{"PATH=" + os.Getenv("PATH"), "LD_LIBRARY_PATH=" + os.Getenv("LD_LIBRARY_PATH"), "OPENIMAGEIO_THREADS=1"}
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true} // The tool may be a script that starts the real one.
	cmd.Cancel = func() error { return syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL) }
	err = cmd.Run()
	_, ran := errors.AsType[*exec.ExitError](err)
	switch {
	case !ran || ctx.Err() != nil:
		return cmp.Or(ctx.Err(), err)
	case limited.Err() != nil:
		return fmt.Errorf("%w: the limit is %v", ErrTooSlow, t.Time)
	}
	message := make([]byte, maxMessage)
	n, _ := output.ReadAt(message, 0)
	firstLine, _, _ := strings.Cut(string(message[:n]), "\n")
	return fmt.Errorf("%w: %s", ErrUndecodable, cmp.Or(firstLine, err.Error()))
}
