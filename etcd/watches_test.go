package main

import "testing"

func TestEtcdStillHasThePeriodThatWeShorten(t *testing.T) {
	if stockResyncPeriod <= watchResyncPeriod {
		t.Errorf("etcd's watchResyncPeriod is %v; has it been renamed?", stockResyncPeriod)
	}
}
