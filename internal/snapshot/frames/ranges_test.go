package frames

import "testing"

func TestRangesAsFarmsWriteThem(t *testing.T) {
	for text, want := range map[string]string{
		"1001-1096": "1001-1096", "7": "7", "0010-0012": "10-12", " 1001 - 1096\r\n": "1001-1096", "1–3": "1-3", "1:3": "1-3",
		"1-6x2": "1, 3, 5", "1-5 X 2": "1, 3, 5", "1-5step2": "1, 3, 5", "1-5 by 2": "1, 3, 5", "1-5/2": "1, 3, 5", "1:5:2": "1, 3, 5", "1-5x1": "1-5",
		"9, 1-3,2-5": "1-5, 9", "1 3 5-6": "1, 3, 5-6", "1-5x2,2-4x2": "1-5", "-5--1": "-5--1", "-2-2x2,7": "-2, 0, 2, 7",
		"0-9223372036854775807": "0-9223372036854775807", // Earlier releases stored any such range.
	} {
		set, err := ParseSet(text)
		if err != nil || set.runs.String() != want {
			t.Errorf("%q: got %v, %v, want %s", text, set, err, want)
		} else if again, err := ParseSet(set.String()); err != nil || again.runs.String() != want {
			t.Errorf("%q is stored as %q, which gives %v, %v", text, set, again, err)
		}
	}
	for _, text := range []string{"", " ", ",", "9-1", "1-", "1-5x0", "1-5x", "5x2", "1-2-3", "1.5", "1-9:2", "a", "1-999999999x2", "99999999999999999999"} {
		if set, err := ParseSet(text); err == nil {
			t.Errorf("%q was taken for %v", text, set)
		}
	}
}
