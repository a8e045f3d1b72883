package inodes

// Select returns the nodes that pass a test, which is made under the table's lock.
func (t *Table[N]) Select(passes func(N) bool) (found []N) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, n := range t.byNumber {
		if passes(n) {
			found = append(found, n)
		}
	}
	return found
}
