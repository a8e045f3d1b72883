package history

// An ACL area has a directory with one file in it. Its owner changes their ACLs, one call at a
// time, and between those calls an ordinary user tries to read the file through every mount.

// The kinds that only ACL areas have.
const (
	// SetACL lets the user through Path if Data is Admitted, and shuts the user out otherwise.
	SetACL Kind = "set-acl"
	// Enter is the user's attempt to read the file, in snapshot Name or else live.
	Enter Kind = "enter"
)

// ACLs is the promise that a call by path obeys the latest ACL, and in a snapshot the old one.
const ACLs = "ACLs"

// CheckedACLs is what Report.Checked counts of ACL areas.
const CheckedACLs = "attempts to pass an ACL"

// judgeACLs relies on the area's being left after the first change that fails.
func (j *judge) judgeACLs(events []*Event) {
	shut := map[string]*Event{}   // By path: the call that shut the user out.
	denied := map[string]*Event{} // By snapshot, and "" for the live tree: one such call, or nil.
	for _, e := range events {
		if e.Kind == Enter && (e.Err == "" || e.Err == "EACCES") {
			j.report.Checked[CheckedACLs]++
			if by := denied[e.Name]; by != nil && e.Err == "" {
				j.violated(ACLs, e.Start, "%v read the file despite %v", e, by)
			} else if by == nil && e.Err != "" {
				j.violated(ACLs, e.Start, "%v was refused, though every ACL admitted the user", e)
			}
			j.judgeDelay(e)
			continue
		}
		j.judgeOutcome(e)
		switch e.Kind {
		case Snapshot:
			denied[e.Name] = denied[""]
		case SetACL:
			shut[e.Path], denied[""] = e, nil
			if e.Data == Admitted {
				delete(shut, e.Path)
			}
			for _, by := range shut {
				denied[""] = by
			}
		default:
		}
	}
}
