package metacache

// Of a directory that is too large for the cache, a holding keeps a window: the entries that follow a name, with
// their inodes. The window moves along with a program that goes through the directory in order, as ls -l does.

// risingPerPage is how many missed names in ascending order show such a program. Random ones seldom are.
const risingPerPage = 8

// window is the zero value while a holding's listing begins with the directory's first entry.
type window struct {
	after      string // The listed entries follow this name.
	lastMissed string
	rising     int // How many missed names in a row have each come after the one before.
}

// moveWindow precedes a page that follows a name. It empties the holding if that is too full for the page, or
// is a window that lies elsewhere. The holding may be nil.
func (c *Cache) moveWindow(h *holding, after string) {
	if h == nil {
		return
	}
	isFull := h.bytes > c.limit/2 && !h.complete && after == h.lastListed()
	isElsewhere := h.window.after != "" && (after < h.window.after || after > h.lastListed())
	if !isFull && !isElsewhere {
		return
	}
	for ino := range h.files {
		c.forgetFile(ID{h.key.tree.snapshot, ino})
	}
	h.names, h.listed, h.complete, h.window = nil, nil, false, window{after: after}
	c.charge(h, holdingBytes-int(h.bytes))
}

// nextPage is NextPage for a window.
func (w *window) nextPage(missed string) (after string, worthIt bool) {
	if w.rising++; missed <= w.lastMissed {
		w.rising = 0
	}
	after, w.lastMissed = w.lastMissed, missed
	if w.rising < risingPerPage {
		return "", false
	}
	w.rising = 0
	return after, true
}
