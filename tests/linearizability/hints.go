package main

import (
	"cmp"
	"slices"
)

// hints narrow where a write can fit if its own answer does not say. They only take choices away,
// so they admit no history that would otherwise fail. Without them the search tries every subset.
type hints struct {
	nameAt     map[int64]string
	revisionOf map[string]int64
	last       int64
	// Plain writes of unknown outcome that nobody saw are all alike, so the oldest goes first.
	turns map[string]int
	// A swap of unknown outcome can explain only one revision, so it comes before those.
	swapFor map[int64]string
}

func gatherHints(history []operation) hints {
	h := hints{map[int64]string{}, map[string]int64{}, 0, map[string]int{}, map[int64]string{}}
	for _, op := range history {
		if op.Outcome == "ok" {
			h.nameAt[op.Revision], h.revisionOf[op.Seen] = op.Seen, op.Revision
			h.last = max(h.last, op.Revision)
		}
	}
	byCall := func(a, b operation) int { return cmp.Compare(a.Called, b.Called) }
	for _, op := range slices.SortedFunc(slices.Values(history), byCall) {
		_, seen := h.revisionOf[op.Value]
		switch {
		case seen || op.Outcome != "unknown":
		case op.Kind == "write":
			h.turns[op.Value] = len(h.turns)
		case op.Kind == "swap" && h.swapFor[op.Expected+1] == "" && !tooLate(op, history):
			h.swapFor[op.Expected+1] = op.Value
		}
	}
	return h
}

// tooLate says whether the revision that a swap expects was known to be gone when it was called.
func tooLate(swap operation, history []operation) bool {
	return slices.ContainsFunc(history, func(op operation) bool {
		later := op.Outcome == "ok" && op.Revision > swap.Expected
		gone := op.Outcome == "conflict" && op.Expected == swap.Expected
		return (later || gone) && op.Returned < swap.Called
	})
}

func (h hints) fits(op operation, next network) bool {
	if at, seen := h.revisionOf[op.Value]; seen {
		return at == next.revision
	}
	_, taken := h.nameAt[next.revision]
	swap, reserved := h.swapFor[next.revision]
	return !taken && next.revision <= h.last && (!reserved || swap == op.Value || op.Outcome == "overwritten")
}
