package main

import "github.com/anishathalye/porcupine"

type network struct {
	name     string
	revision int64
	// How many writes that nobody saw have been used to explain a revision.
	unseen int
	// After the end, what is left of the unknown writes never took effect.
	ended bool
}

// networkModel is a register whose revision rises by one with each write, so a write that is lost
// or applied twice shows even if nobody read it. Every write has a name of its own.
func networkModel(history []operation) porcupine.Model {
	hints := gatherHints(history)
	return model(func(now network, op operation) (bool, network) {
		next := network{op.Value, now.revision + 1, now.unseen, false}
		allowed := op.Kind != "swap" || op.Expected == now.revision
		shows := func(n network) bool { return op.Seen == n.name && op.Revision == n.revision }
		switch {
		case op.Kind == "create":
			return now == network{}, network{op.Seen, op.Revision, 0, false}
		case op.Kind == "end", now.ended:
			return op.Kind == "end" || op.Outcome == "unknown", network{ended: true}
		case op.Kind == "read":
			return op.Outcome == "ok" && shows(now), now
		case op.Outcome == "ok":
			return allowed && shows(next), next
		case op.Outcome == "conflict":
			return !allowed, now
		case op.Outcome == "overwritten":
			return allowed && next.revision < op.Revision && hints.fits(op, next), next
		case op.Outcome != "unknown":
			return false, now
		}
		turn, unseen := hints.turns[op.Value]
		if unseen {
			next.unseen++
		}
		return allowed && hints.fits(op, next) && (!unseen || turn == now.unseen), next
	})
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
