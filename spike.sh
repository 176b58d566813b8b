#!/bin/bash
ulimit -n $(ulimit -Hn)
one() { n=$1; shift; SPIKE=$n bin/meshgate bench "$@" --out /tmp/run >/tmp/log 2>&1
  echo "[$n]" $(grep -E '^ *(time to effect|boot |move |route |write time|first try  |cores |PASSED|FAILED|INVALID)' /tmp/log | sed -E 's/\(of [0-9]+\)| ms|,|time to |api.*gateway [0-9.]+|: none.*//g' | tr -s ' ' | cut -c1-50); }
c="workloads/corvale.toml --set traffic.connections_per_s=20000 --set duration_s=15 --set warmup_s=3 --set event.0.at_s=1 --set event.0.vms=700 --set event.0.over_s=14 $(echo --set=event.{1,2}.{at_s=1,count=16,over_s=14} --set=event.3.{at_s=8,vms=300,over_s=3})"
if [ -e spike.sh ]; then
  for v in - m mp mr mf; do one $v $c; done; one mr workloads/boot-storm.toml
else
  [ -e /tmp/floor ] || { rustc -O --edition 2024 -C target-feature=+crt-static -o /tmp/floor ../candidate/crates/services/channel/examples/wake_floor.rs; grep -m1 'model name' /proc/cpuinfo; /tmp/floor 4000; }
  one - $c; one - workloads/boot-storm.toml
fi
