package main

import "github.com/anishathalye/porcupine"

type network struct {
	name     string
	revision int64
}

// networkModel is a register whose revision rises by one with each write, so a write that is lost
// or applied twice shows even if nobody read it. Every write has a name of its own.
func networkModel(history []operation) porcupine.Model {
	// What answers have shown narrows where a write of unknown outcome can fit. That admits no
	// history that would otherwise fail, and saves trying every subset of such writes.
	nameAt, revisionOf, last := map[int64]string{}, map[string]int64{}, int64(0)
	for _, op := range history {
		if op.Outcome == "ok" {
			nameAt[op.Revision], revisionOf[op.Seen] = op.Seen, op.Revision
			last = max(last, op.Revision)
		}
	}
	step := func(now network, op operation) (bool, network) {
		next := network{op.Value, now.revision + 1}
		allowed := op.Kind != "swap" || op.Expected == now.revision
		switch {
		case op.Kind == "create":
			return now == network{}, network{op.Seen, op.Revision}
		case op.Kind == "read":
			return op.Outcome == "ok" && now == network{op.Seen, op.Revision}, now
		case op.Outcome == "ok":
			return allowed && next == network{op.Seen, op.Revision}, next
		case op.Outcome == "conflict":
			return !allowed, now
		case op.Outcome != "unknown":
			return false, now
		case now.revision >= last:
			return true, now
		default:
			_, taken := nameAt[next.revision]
			at, shown := revisionOf[op.Value]
			return allowed && (at == next.revision || !taken && !shown), next
		}
	}
	return model(step)
}

// addressModel is a public address that can be claimed once. Its state is the owner.
func addressModel() porcupine.Model {
	return model(func(owner string, op operation) (bool, string) {
		switch {
		case op.Kind == "read":
			return op.Outcome == "ok" && op.Seen == owner, owner
		case op.Outcome == "ok":
			return owner == "", op.Value
		case op.Outcome == "conflict":
			return owner != "", owner
		case owner == "":
			return op.Outcome == "unknown", op.Value
		default:
			return op.Outcome == "unknown", owner
		}
	})
}

func model[State comparable](step func(State, operation) (bool, State)) porcupine.Model {
	return porcupine.Model{
		Init: func() any { return *new(State) },
		Step: func(state, input, _ any) (bool, any) { return step(state.(State), input.(operation)) },
	}
}
