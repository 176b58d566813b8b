package main

import (
	"testing"

	"github.com/anishathalye/porcupine"
)

// Each history runs one operation after another.
func TestAnomaliesAreCaught(t *testing.T) {
	create := operation{Kind: "create", Outcome: "ok", Seen: "new", Revision: 1}
	write := func(value, outcome string, revision int64) operation {
		return operation{Kind: "write", Value: value, Outcome: outcome, Seen: value, Revision: revision}
	}
	read := func(seen string, revision int64) operation {
		return operation{Kind: "read", Outcome: "ok", Seen: seen, Revision: revision}
	}
	swap := func(expected int64, outcome string) operation {
		return operation{Kind: "swap", Expected: expected, Value: "s", Outcome: outcome, Seen: "s", Revision: 2}
	}
	answer := func(replayed bool, revision int64) operation {
		return operation{Kind: "write", Value: "a", Outcome: "ok", Replayed: replayed, Seen: "b", Revision: revision}
	}
	claim := func(project, outcome string) operation {
		return operation{Object: "address/a", Kind: "claim", Value: project, Outcome: outcome}
	}
	for _, c := range []struct {
		name    string
		legal   bool
		history []operation
	}{
		{"saved and read", true, []operation{create, write("a", "ok", 2), read("a", 2)}},
		{"unknown, never applied", true, []operation{create, write("a", "unknown", 0), write("b", "ok", 2)}},
		{"unknown, applied unseen", true, []operation{create, write("a", "unknown", 0), write("b", "ok", 3)}},
		{"unknown, applied late", true, []operation{create, write("a", "unknown", 0), read("new", 1), read("a", 2)}},
		{"lost write", false, []operation{create, write("a", "ok", 2), write("b", "ok", 2)}},
		{"stale read", false, []operation{create, write("a", "ok", 2), read("new", 1)}},
		{"applied twice", false, []operation{create, write("a", "ok", 3)}},
		{"refused, yet applied", false, []operation{create, write("a", "refused", 0), write("b", "ok", 3)}},
		{"If-Match ignored", false, []operation{create, swap(7, "ok")}},
		{"If-Match wrongly failed", false, []operation{create, swap(1, "conflict")}},
		{"unexpected status", false, []operation{create, write("a", "error", 0)}},
		{"replayed", true, []operation{create, write("b", "unknown", 0), answer(true, 3)}},
		{"another's name, not replayed", false, []operation{create, write("b", "unknown", 0), answer(false, 3)}},
		{"replayed, never applied", false, []operation{create, write("b", "ok", 2), answer(true, 2)}},
		{"replayed, applied twice", false, []operation{create, write("b", "unknown", 0), answer(true, 4)}},
		{"one winner", true, []operation{claim("p", "unknown"), claim("q", "conflict"), read("p", 0)}},
		{"two winners", false, []operation{claim("p", "ok"), claim("q", "ok")}},
		{"lost claim", false, []operation{claim("p", "ok"), read("", 0)}},
	} {
		for i := range c.history {
			c.history[i].Called, c.history[i].Returned = int64(2*i), int64(2*i+1)
		}
		if legal := porcupine.CheckOperations(prepare(c.history)); legal != c.legal {
			t.Errorf("%s: legal is %v", c.name, legal)
		}
	}
}
