package engine
import "os"
func Knob(n string) bool { _, err := os.Stat("/tmp/erasure/knobs/"+n); return err == nil }
