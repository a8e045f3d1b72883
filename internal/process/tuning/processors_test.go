package tuning

import "testing"

func TestProcessorsFollowTheLoad(t *testing.T) {
	p := processors{least: 4, most: 32, count: 4}
	expect := func(why string, busy float64, reviews, want int) {
		t.Helper()
		for range reviews {
			p.review(busy)
		}
		if p.count != want {
			t.Fatalf("%s: %d processors, want %d", why, p.count, want)
		}
	}
	expect("light work", 1.5, 3*calmReviews, 4)
	expect("all busy", 4, 1, 8)
	expect("all busy again", 8, 1, 16)
	expect("more than the machine has", 30, 1, 32)
	expect("a lull", 5, 1, 32)
	expect("a short rest", 0, calmReviews-2, 32)
	expect("the peak of the calm spell", 0, 1, 10)
	expect("a long rest", 0, calmReviews, 4)
}
