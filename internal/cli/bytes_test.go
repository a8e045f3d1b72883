package cli

import "testing"

func TestSizesInFlags(t *testing.T) {
	const refused = -1
	for text, want := range map[string]byteCount{
		"0": 0, "512": 512, "2k": 2 << 10, "8MiB": 8 << 20, "1.5G": 3 << 29, "3 TB": 3 << 40,
		"": refused, "M": refused, "-1": refused, "5X": refused, "NaN": refused, "9999P": refused,
	} {
		got := byteCount(refused)
		if err := got.Set(text); got != want || (err != nil) != (want == refused) {
			t.Errorf("%q is %d, with error %v", text, got, err)
		}
	}
}
