// Command linearizability checks histories that meshgate-histories recorded, with Porcupine.
//
//	go run . HISTORY.jsonl...
//
// For an object that fails, it writes a page beside the history that shows how far it got.
package main

import (
	"encoding/json"
	"fmt"
	"math"
	"os"
	"strings"
	"time"

	"github.com/anishathalye/porcupine"
)

const searchLimit = 30 * time.Second

const never = math.MaxInt64 / 2

// An operation is one line of a history. crates/lab/histories describes the fields.
type operation struct {
	Client   int
	Object   string
	Kind     string
	Value    string
	Expected int64
	Outcome  string
	Seen     string
	Revision int64
	Replayed bool
	Called   int64 `json:"called_ns"`
	Returned int64 `json:"returned_ns"`
}

func main() {
	if len(os.Args) < 2 {
		fmt.Fprintln(os.Stderr, "usage: linearizability HISTORY.jsonl...")
		os.Exit(2)
	}
	status := 0
	for _, path := range os.Args[1:] {
		if err := checkFile(path); err != nil {
			fmt.Fprintf(os.Stderr, "%s: %v\n", path, err)
			status = 1
		}
	}
	os.Exit(status)
}

func checkFile(path string) error {
	objects, err := read(path)
	if err != nil {
		return err
	}
	operations, failed := 0, 0
	for name, history := range objects {
		operations += len(history)
		model, checked := prepare(history)
		if result := porcupine.CheckOperationsTimeout(model, checked, searchLimit); result != porcupine.Ok {
			failed++
			page := fmt.Sprintf("%s.%s.html", path, strings.ReplaceAll(name, "/", "-"))
			fmt.Printf("%s: %s, see %s\n", name, result, page)
			_, info := porcupine.CheckOperationsVerbose(model, checked, searchLimit)
			if err := porcupine.VisualizePath(model, info, page); err != nil {
				return err
			}
		}
	}
	if failed > 0 || operations == 0 {
		return fmt.Errorf("%d of %d objects are not shown to be linearizable", failed, len(objects))
	}
	fmt.Printf("%s: %d operations on %d objects are linearizable\n", path, operations, len(objects))
	return nil
}

func read(path string) (map[string][]operation, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	objects := map[string][]operation{}
	for lines := json.NewDecoder(file); lines.More(); {
		var op operation
		if err := lines.Decode(&op); err != nil {
			return nil, err
		}
		objects[op.Object] = append(objects[op.Object], op)
	}
	return objects, nil
}

// prepare leaves out refused operations, so any trace of one is an anomaly. An operation of
// unknown outcome never returns, so it may take effect at any later time, or after all the rest.
func prepare(history []operation) (porcupine.Model, []porcupine.Operation) {
	var checked []porcupine.Operation
	for _, op := range splitReplays(history) {
		switch {
		case op.Outcome == "refused", op.Outcome == "unknown" && op.Kind == "read":
			continue
		case op.Outcome == "unknown":
			op.Returned = never
		}
		checked = append(checked, porcupine.Operation{
			ClientId: op.Client, Input: op, Call: op.Called, Return: op.Returned,
		})
	}
	if strings.HasPrefix(history[0].Object, "address/") {
		return addressModel(), checked
	}
	end := porcupine.Operation{Input: operation{Kind: "end"}, Call: never - 1, Return: never - 1}
	return networkModel(history), append(checked, end)
}

// A replayed answer shows the network as it is now. If that is no longer what the request wrote,
// the answer stands for two things in the same span of time: the write, once, and a read.
func splitReplays(history []operation) (split []operation) {
	for _, op := range history {
		if op.Replayed && op.Kind != "claim" && op.Seen != op.Value {
			write := op
			write.Outcome, op.Kind = "overwritten", "read"
			split = append(split, write)
		}
		split = append(split, op)
	}
	return split
}
